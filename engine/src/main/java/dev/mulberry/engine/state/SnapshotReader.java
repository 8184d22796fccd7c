package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.StateSnapshot.END_OF_TABLE;
import static dev.mulberry.engine.state.StateSnapshot.FORMAT_VERSION;

import dev.mulberry.engine.legacy.PositionalLayout;
import dev.mulberry.engine.legacy.PositionalLayout.Part;
import dev.mulberry.engine.state.StateStore.ColumnRange;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads a snapshot of any format into the parts of a {@link StateStore} that have the same names. */
final class SnapshotReader {
    private static final int MAX_BLOCK_INDEX = Integer.MAX_VALUE / Table.MAX_BLOCK_LONGS;

    private final StateStore store;
    private final DataInputStream data;
    private final ByteBuffer blockBytes =
            ByteBuffer.allocate(Table.MAX_BLOCK_LONGS * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final long[] block = new long[Table.MAX_BLOCK_LONGS];
    private final BlockPacker packer = new BlockPacker();
    private boolean hasPackedBlocks;

    private interface CellSource {
        long readCell() throws IOException;
    }

    SnapshotReader(StateStore store, InputStream input) {
        this.store = store;
        data = new DataInputStream(input);
    }

    /** Returns the format version. */
    int readSnapshot() throws IOException {
        int version = data.readInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IOException("engine snapshot has format version " + version + ", but this release reads 1 to "
                    + FORMAT_VERSION);
        }
        if (version <= PositionalLayout.LAST_FORMAT_VERSION) {
            readPositionalParts(PositionalLayout.load(version));
        } else {
            hasPackedBlocks = true;
            readNamedParts();
        }
        return version;
    }

    private void readNamedParts() throws IOException {
        for (int count = readPartCount(); count > 0; count--) {
            readScalar(data.readUTF(), data::readLong);
        }
        for (int count = readPartCount(); count > 0; count--) {
            readSmallTable(data.readUTF(), data.readInt(), data.readInt(), data::readLong);
        }
        for (int count = readPartCount(); count > 0; count--) {
            readTable(data.readUTF(), data.readInt());
        }
    }

    private int readPartCount() throws IOException {
        int count = data.readInt();
        if (count < 0) {
            throw new IOException("engine snapshot has part count " + count);
        }
        return count;
    }

    private void readPositionalParts(PositionalLayout layout) throws IOException {
        int layoutHash = data.readInt();
        if (layoutHash != layout.computeHash()) {
            throw new IOException("engine snapshot has layout %08x, but this release reads %08x for its format version"
                    .formatted(layoutHash, layout.computeHash()));
        }
        Table cells = store.createUnnamedTable(1);
        readBlocks(cells, 0, 1);
        Scalar readCellCount = new Scalar();
        CellSource source = () -> cells.get((int) readCellCount.add(1) - 1, 0);
        for (Part part : layout.parts()) {
            switch (part.kind()) {
                case SCALAR -> readScalar(part.name(), source);
                case UNUSED_SCALAR -> source.readCell();
                case SMALL_TABLE -> readSmallTable(part.name(), part.width(), part.rowCount(), source);
                case TABLE -> readTable(part.name(), part.width());
            }
        }
        cells.discardAllPages();
    }

    private void readScalar(String name, CellSource source) throws IOException {
        requirePart(store.findScalar(name), name).setter().accept(source.readCell());
    }

    private void readSmallTable(String name, int width, int rowCount, CellSource source) throws IOException {
        SmallTable table = requirePart(store.findSmallTable(name), name);
        checkSize(name, "columns", width, table.getWidth());
        checkSize(name, "rows", rowCount, table.getRowCount());
        for (int cell = 0; cell < rowCount * width; cell++) {
            table.set(cell / width, cell % width, source.readCell());
        }
    }

    private void readTable(String name, int width) throws IOException {
        ColumnRange columns = requirePart(store.findColumns(name), name);
        checkSize(name, "columns", width, columns.width());
        readBlocks(columns.table(), columns.firstColumn(), width);
    }

    /** Reads rows of {@code storedWidth} into the columns of {@code table} from {@code firstColumn}. */
    private void readBlocks(Table table, int firstColumn, int storedWidth) throws IOException {
        int rowsPerBlock = Table.computeRowsPerBlock(storedWidth);
        for (int index = data.readInt(); index != END_OF_TABLE; index = data.readInt()) {
            if (index < 0 || index > MAX_BLOCK_INDEX) {
                throw new IOException("engine snapshot has block index " + index + ", outside 0.." + MAX_BLOCK_INDEX);
            }
            readBlock(rowsPerBlock * storedWidth, storedWidth);
            for (int rowInBlock = 0; rowInBlock < rowsPerBlock; rowInBlock++) {
                long address = table.getWritableAddress(index * rowsPerBlock + rowInBlock);
                for (int column = 0; column < storedWidth; column++) {
                    Cells.set(address, firstColumn + column, block[rowInBlock * storedWidth + column]);
                }
            }
        }
    }

    private void readBlock(int cellCount, int width) throws IOException {
        if (hasPackedBlocks) {
            packer.readBlock(data, block, cellCount, width);
        } else {
            data.readFully(blockBytes.array(), blockBytes.arrayOffset(), cellCount * Long.BYTES);
            blockBytes.asLongBuffer().get(block, 0, cellCount);
        }
    }

    private static <T> T requirePart(@Nullable T part, String name) throws IOException {
        if (part == null) {
            throw new IOException("engine snapshot has the part " + name + ", which this release does not have");
        }
        return part;
    }

    private static void checkSize(String name, String unit, int size, int maxSize) throws IOException {
        if (size < 1 || size > maxSize) {
            throw new IOException("engine snapshot has %d %s in %s, but this release reads 1 to %d"
                    .formatted(size, unit, name, maxSize));
        }
    }
}
