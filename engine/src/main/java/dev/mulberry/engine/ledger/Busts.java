package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import org.jspecify.annotations.Nullable;

/**
 * The shard's busted fills, one row each, for good. A bust changes no balance. Sites that do not reach each other can
 * each bust one fill, and all keep the bust that comes first in the history. See journal/decisions/trade-busts.md.
 */
public final class Busts extends KeyedRows {
    public static final int FIRST_RULES_VERSION = 6;

    /** The event that busted a fill. */
    public record Bust(int origin, long index) {}

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int ORIGIN = LAYOUT.addInt();
    private static final int INDEX = LAYOUT.addLong();
    private static final int TIMESTAMP = LAYOUT.addLong();

    Busts(StateStore store) {
        super(store, "busts", LAYOUT);
    }

    public @Nullable Bust findBust(int fillOrigin, long fillPosition) {
        int row = findRow(fillPosition, fillOrigin);
        return row == NO_ROW ? null : new Bust(table.getInt(row, ORIGIN), table.get(row, INDEX));
    }

    void applyBust(int origin, long index, Event bust) {
        long fillPosition = bust.get(EventField.FILL_POSITION);
        int row = findRow(fillPosition, bust.get(EventField.SITE));
        if (row == NO_ROW) {
            row = insertRow(fillPosition, bust.get(EventField.SITE));
        } else if (bust.getTimestamp() > table.get(row, TIMESTAMP)
                || (bust.getTimestamp() == table.get(row, TIMESTAMP) && origin > table.getInt(row, ORIGIN))) {
            return;
        }
        table.setInt(row, ORIGIN, origin);
        table.set(row, INDEX, index);
        table.set(row, TIMESTAMP, bust.getTimestamp());
    }
}
