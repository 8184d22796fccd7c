package dev.mulberry.cli.export;

import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.agrona.IoUtil;

/** Creates an export so that it appears only when it is complete and synced. */
final class NewFiles {
    interface ContentWriter {
        /** Creates {@code file}, whose directory is empty and may take other temporary files. */
        void writeContent(Path file) throws IOException, InterruptedException;
    }

    private NewFiles() {}

    /** It never replaces a file, which may be the only copy of archived events. */
    static void writeFile(Path outputFile, ContentWriter writer) throws IOException, InterruptedException {
        if (Files.exists(outputFile)) {
            throw new IllegalArgumentException(outputFile + " already exists; name a new file");
        }
        Path parent = DurableFiles.createDirectories(
                Objects.requireNonNull(outputFile.toAbsolutePath().getParent()));
        Path workDirectory = Files.createTempDirectory(parent, ".export-");
        try {
            Path file = workDirectory.resolve("export");
            writer.writeContent(file);
            DurableFiles.syncPath(file);
            DurableFiles.syncDirectoryEntry(Files.move(file, outputFile));
        } finally {
            IoUtil.delete(workDirectory.toFile(), true);
        }
    }
}
