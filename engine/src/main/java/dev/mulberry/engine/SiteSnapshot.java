package dev.mulberry.engine;

import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.command.SiteSnapshotCommandEncoder;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.settings.EngineSettings;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The state of a surviving site's shard, the <em>donor</em>, converted for a replacement site. It stands for the import
 * of every event up to {@code lastIndexes}. See journal/decisions/snapshot-first-recovery.md.
 *
 * @param lastTimestamp the highest timestamp of those events
 * @param controlVersion the version of the donor's reference data that the shard had applied
 */
public record SiteSnapshot(DirectBuffer contents, List<Long> lastIndexes, long lastTimestamp, long controlVersion) {
    /**
     * Converts a snapshot of {@code donorSite} for {@code incarnation} of the site of {@code settings}. The result is
     * empty if that site must import the history instead. Any thread may call it.
     */
    public static Optional<SiteSnapshot> convertSnapshot(
            EngineSettings settings, int incarnation, int donorSite, InputStream input) throws IOException {
        ShardEngine engine = ShardEngine.readSnapshot(settings, new EngineListener() {}, input);
        try {
            return engine.getSiteSnapshots().convertDonorState(donorSite, incarnation);
        } finally {
            engine.releaseMemory();
        }
    }

    /**
     * Writes the command for {@code length} bytes from {@code offset}, which is a multiple of 8, and returns its
     * length.
     */
    public int writeCommand(MutableDirectBuffer buffer, int offset, int length) {
        return new SiteSnapshotCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .totalBytes(contents.capacity())
                .byteOffset(offset)
                .lastIndexA(lastIndexes.get(0))
                .lastIndexB(lastIndexes.get(1))
                .lastIndexC(lastIndexes.get(2))
                .putBytes(contents, offset, length)
                .limit();
    }
}
