package dev.mulberry.engine.site;

import static dev.mulberry.engine.site.ImportArrivals.INTERVAL_NANOS;
import static dev.mulberry.engine.site.ImportArrivals.MAX_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.state.StateStore;
import org.junit.jupiter.api.Test;

class ImportArrivalsTest {
    private static final int ORIGIN = 1;

    private final StateStore store = new StateStore();
    private final OriginLogs logs = new OriginLogs(store, 0);
    private final ImportArrivals arrivals = new ImportArrivals(store, logs, 0);

    @Test
    void importsCountFromTheEndOfTheirIntervalAndLaterEntriesKeepThatTime() {
        importEventAt(INTERVAL_NANOS + 1);
        importEventAt(2 * INTERVAL_NANOS);
        arrivals.recordImports(9 * INTERVAL_NANOS);

        assertThat(arrivals.findImportedIndex(ORIGIN, 2 * INTERVAL_NANOS - 1)).isZero();
        assertThat(arrivals.findImportedIndex(ORIGIN, 2 * INTERVAL_NANOS)).isEqualTo(2);
    }

    @Test
    void importAfterReferenceTimeWasSetBackReplacesLaterRows() {
        importEventAt(INTERVAL_NANOS);
        importEventAt(100 * INTERVAL_NANOS);
        importEventAt(3 * INTERVAL_NANOS);

        assertThat(arrivals.findImportedIndex(ORIGIN, 2 * INTERVAL_NANOS)).isOne();
        assertThat(arrivals.findImportedIndex(ORIGIN, 100 * INTERVAL_NANOS)).isEqualTo(3);
    }

    @Test
    void fullTableKeepsItsNewerHalfAndNeverCountsAnImportAsEarlier() {
        long importCount = 2L * MAX_ROW_COUNT;
        for (long index = 1; index <= importCount; index++) {
            importEventAt(index * INTERVAL_NANOS);
        }

        for (long index = 1; index <= importCount; index += 61) {
            long maxError = index > importCount - MAX_ROW_COUNT / 2 ? 0 : 15;
            assertThat(arrivals.findImportedIndex(ORIGIN, index * INTERVAL_NANOS))
                    .isBetween(index - maxError, index);
        }
    }

    private void importEventAt(long timeNanos) {
        logs.append(ORIGIN, new Event().reset(EventType.ROLLOVER), 0);
        arrivals.recordImports(timeNanos);
    }
}
