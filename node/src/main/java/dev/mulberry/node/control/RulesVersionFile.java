package dev.mulberry.node.control;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FormatHeader;
import java.io.IOException;

/** The record of the rules version that a node has found to be in force. Every method blocks. */
public final class RulesVersionFile {
    public static final String PATH = "rules-version";

    /** Stands for the version in a bootstrapped directory, until the node knows whether its cluster is new. */
    public static final int BOOTSTRAPPED = 0;

    private static final FormatHeader FORMAT = new FormatHeader(PATH, 0x4C55524D, 1, Integer.BYTES);

    private RulesVersionFile() {}

    public static void writeVersion(FileSystem fileSystem, int rulesVersion) throws IOException {
        FORMAT.replaceFile(fileSystem, PATH, fields -> fields.putInt(rulesVersion));
    }

    /**
     * Returns the oldest version if the file is missing or damaged. The node then learns the version from its peers.
     */
    static int loadVersion(FileSystem fileSystem) throws IOException {
        try {
            int rulesVersion = fileSystem.exists(PATH)
                    ? FORMAT.readFile(fileSystem, PATH).getInt()
                    : EntryWriter.MIN_RULES_VERSION;
            if (rulesVersion > EntryWriter.MAX_RULES_VERSION) {
                throw new IOException("the data directory has rules version " + rulesVersion
                        + ", but this release applies up to " + EntryWriter.MAX_RULES_VERSION);
            }
            return rulesVersion;
        } catch (CorruptDataException _) {
            return EntryWriter.MIN_RULES_VERSION;
        }
    }
}
