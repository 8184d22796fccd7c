package dev.mulberry.engine.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.engine.state.Table;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/**
 * The parts of snapshot formats 1 and 2, which identify them by position. Such a snapshot starts with a layout hash and
 * a table of one column that holds the scalars and the cells of the small tables. The other tables follow.
 */
public record PositionalLayout(List<Part> parts) {
    public static final int LAST_FORMAT_VERSION = 2;

    public enum Kind {
        SCALAR,
        UNUSED_SCALAR,
        SMALL_TABLE,
        TABLE
    }

    public record Part(Kind kind, String name, int width, int rowCount) {}

    public static PositionalLayout load(int formatVersion) throws IOException {
        try (InputStream input = PositionalLayout.class.getResourceAsStream("positional-layout.txt")) {
            return new PositionalLayout(new String(Objects.requireNonNull(input).readAllBytes(), UTF_8)
                    .lines()
                    .map(line -> List.of(line.split(" ")))
                    .filter(fields -> fields.getFirst().contains(Integer.toString(formatVersion)))
                    .map(fields -> new Part(
                            Kind.valueOf(fields.get(1)), fields.get(2), parseSize(fields, 3), parseSize(fields, 4)))
                    .toList());
        }
    }

    /** Scalars that follow the small tables do not count, because release 0.4.0 added them without a new format. */
    public int computeHash() {
        int hash = (int) parts.stream()
                .takeWhile(part -> part.kind() != Kind.SMALL_TABLE)
                .count();
        for (Part part : selectParts(Kind.SMALL_TABLE)) {
            hash = 31 * hash + part.rowCount() * part.width();
        }
        hash = 31 * hash + Table.MAX_BLOCK_LONGS;
        for (Part part : selectParts(Kind.TABLE)) {
            hash = 31 * hash + Table.computeRowsPerBlock(part.width()) * part.width();
        }
        return hash;
    }

    private List<Part> selectParts(Kind kind) {
        return parts.stream().filter(part -> part.kind() == kind).toList();
    }

    private static int parseSize(List<String> fields, int index) {
        return index < fields.size() ? Integer.parseInt(fields.get(index)) : 0;
    }
}
