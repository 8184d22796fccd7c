package dev.mulberry.engine.state;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An immutable capture of a {@link StateStore}, for one use on any thread. {@link #writeTo}, {@link #computeHash} and
 * {@link #close} each end it; until then the engine copies each unread block that it changes.
 *
 * <p>docs/internals/formats.md describes the format. The snapshot store adds the checksum.
 */
public final class StateSnapshot implements AutoCloseable {
    static final int FORMAT_VERSION = 3;
    static final int END_OF_TABLE = -1;

    private final List<Named<Long>> scalars;
    private final List<Named<SmallTable>> smallTables;
    private final List<Named<TableCapture>> tables;
    private final AtomicBoolean consumed = new AtomicBoolean();

    private record Named<T>(String name, T content) {}

    StateSnapshot(
            SortedMap<String, StateStore.ScalarAccessor> scalars,
            SortedMap<String, SmallTable> smallTables,
            SortedMap<String, Table> tables,
            Predicate<String> nameFilter) {
        this.scalars =
                captureParts(scalars, nameFilter, scalar -> scalar.getter().getAsLong());
        this.smallTables = captureParts(smallTables, nameFilter, SmallTable::copy);
        this.tables = captureParts(tables, nameFilter, Table::capture);
    }

    /** Writes the state and leaves {@code output} open. */
    public void writeTo(OutputStream output) throws IOException {
        markConsumed();
        try {
            DataOutputStream data = new DataOutputStream(output);
            data.writeInt(FORMAT_VERSION);
            writeScalars(data);
            writeSmallTables(data);
            writeTables(data);
        } finally {
            closeTables();
        }
    }

    /** Returns a hash that is equal on replicas that have applied the same entries. */
    public long computeHash() {
        markConsumed();
        long hash = scalars.stream().mapToLong(Named::content).reduce(0, KeyHash::combine);
        for (Named<SmallTable> table : smallTables) {
            hash = Arrays.stream(table.content().getCells()).reduce(hash, KeyHash::combine);
        }
        long[] block = new long[Table.MAX_BLOCK_LONGS];
        for (Named<TableCapture> table : tables) {
            for (int index = 0; index < table.content().getBlockCount(); index++) {
                if (table.content().readBlock(index, block)) {
                    hash = Arrays.stream(block, 0, table.content().getBlockLongs())
                            .reduce(KeyHash.combine(hash, index), KeyHash::combine);
                }
            }
            hash = KeyHash.combine(hash, END_OF_TABLE);
        }
        closeTables();
        return hash;
    }

    /** Discards a snapshot that was not used. */
    @Override
    public void close() {
        if (!consumed.getAndSet(true)) {
            closeTables();
        }
    }

    private static <T, C> List<Named<C>> captureParts(
            SortedMap<String, T> parts, Predicate<String> nameFilter, Function<T, C> capture) {
        return parts.entrySet().stream()
                .filter(part -> nameFilter.test(part.getKey()))
                .map(part -> new Named<>(part.getKey(), capture.apply(part.getValue())))
                .toList();
    }

    private void writeScalars(DataOutputStream data) throws IOException {
        data.writeInt(scalars.size());
        for (Named<Long> scalar : scalars) {
            data.writeUTF(scalar.name());
            data.writeLong(scalar.content());
        }
    }

    private void writeSmallTables(DataOutputStream data) throws IOException {
        data.writeInt(smallTables.size());
        for (Named<SmallTable> table : smallTables) {
            data.writeUTF(table.name());
            data.writeInt(table.content().getWidth());
            data.writeInt(table.content().getRowCount());
            for (long cell : table.content().getCells()) {
                data.writeLong(cell);
            }
        }
    }

    private void writeTables(DataOutputStream data) throws IOException {
        BlockPacker packer = new BlockPacker();
        long[] block = new long[Table.MAX_BLOCK_LONGS];
        data.writeInt(tables.size());
        for (Named<TableCapture> namedTable : tables) {
            TableCapture table = namedTable.content();
            data.writeUTF(namedTable.name());
            data.writeInt(table.getWidth());
            for (int index = 0; index < table.getBlockCount(); index++) {
                if (table.readBlock(index, block)) {
                    data.writeInt(index);
                    packer.writeBlock(block, table.getBlockLongs(), table.getWidth(), data);
                }
            }
            table.close();
            data.writeInt(END_OF_TABLE);
        }
    }

    private void closeTables() {
        tables.forEach(table -> table.content().close());
    }

    private void markConsumed() {
        if (consumed.getAndSet(true)) {
            throw new IllegalStateException("a snapshot can be used once; capture another");
        }
    }
}
