package dev.mulberry.server.network;

import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.runtime.NodeId;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;

/** The wire format of a {@link GenerationTable}: the row count (1), the sender's time (8) and the rows. */
final class GenerationTableCodec {
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int ROW_BYTES = Short.BYTES + 2 * Long.BYTES;

    private GenerationTableCodec() {}

    static ByteBuf encodeTable(GenerationTable table, ByteBuf output) {
        output.writeByte(table.rows().size()).writeLongLE(table.nowNanos());
        for (GenerationTable.Row row : table.rows()) {
            output.writeShortLE(row.nodeId()).writeLongLE(row.generation()).writeLongLE(row.startNanos());
        }
        return output;
    }

    /** Returns whether {@code input} holds a whole table {@code offset} bytes after its reader index. */
    static boolean isReadable(ByteBuf input, int offset) {
        return input.isReadable(offset + HEADER_BYTES)
                && input.isReadable(
                        offset + HEADER_BYTES + ROW_BYTES * input.getUnsignedByte(input.readerIndex() + offset));
    }

    static GenerationTable decodeTable(ByteBuf input) throws ProtocolException {
        if (!isReadable(input, 0)) {
            throw new ProtocolException("the generation table is truncated to " + input.readableBytes() + " bytes");
        }
        int rowCount = input.readUnsignedByte();
        long nowNanos = input.readLongLE();
        List<GenerationTable.Row> rows = new ArrayList<>(rowCount);
        for (int index = 0; index < rowCount; index++) {
            int nodeId = input.readUnsignedShortLE();
            if (nodeId >= NodeId.LIMIT) {
                throw new ProtocolException("the generation table has the invalid node id " + nodeId);
            }
            rows.add(new GenerationTable.Row(nodeId, input.readLongLE(), input.readLongLE()));
        }
        return new GenerationTable(nowNanos, rows);
    }
}
