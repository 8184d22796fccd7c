package dev.mulberry.fix.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Joins and compresses the messages that a session sent during one database batch, which saves the database thread most
 * of its inserts and bytes. A row of the table {@code messages} holds one or more messages, under the key of its last
 * one.
 */
public final class MessageBlocks {
    /** Outside ISO 8859-1, so no message contains it. */
    private static final String SEPARATOR = "␞";

    private static final int COMPRESSION_LEVEL = 1;
    private static final int TARGET_BLOCK_LENGTH = 16_000;

    private static final class Block {
        private final StringJoiner text = new StringJoiner(SEPARATOR);
        private Object lastKey = 0L;
    }

    /** The messages of one session between two resets. A key's upper half counts the resets. */
    private record Series(Object session, long resetCount) {}

    private final Map<Series, Block> blocksBySeries = new HashMap<>();
    private final Database database;

    MessageBlocks(Database database) {
        this.database = database;
    }

    /** Returns the messages of a row: a compressed block, or the text of one message. */
    public static List<String> splitBlock(Object row) {
        String block = row instanceof byte[] bytes ? new String(Zstd.decompress(bytes), UTF_8) : (String) row;
        return List.of(block.split(SEPARATOR, -1));
    }

    /** Takes the {@code PUT_MESSAGE} writes of each session in key order. */
    void addMessage(Write write) {
        Series series =
                new Series(write.parameters().get(0), (Long) write.parameters().get(1) >>> Integer.SIZE);
        Block block = blocksBySeries.computeIfAbsent(series, _ -> new Block());
        block.lastKey = write.parameters().get(1);
        if (block.text.add((String) write.parameters().get(2)).length() >= TARGET_BLOCK_LENGTH) {
            blocksBySeries.remove(series);
            insertBlock(series, block);
        }
    }

    void insertRemainingBlocks() {
        blocksBySeries.forEach(this::insertBlock);
    }

    private void insertBlock(Series series, Block block) {
        database.update(
                Statement.PUT_MESSAGE.getSql(),
                series.session(),
                block.lastKey,
                Zstd.compress(block.text.toString().getBytes(UTF_8), COMPRESSION_LEVEL));
    }
}
