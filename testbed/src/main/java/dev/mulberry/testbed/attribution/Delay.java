package dev.mulberry.testbed.attribution;

import dev.mulberry.server.trace.EventKind;
import dev.mulberry.testbed.record.TraceEvent;

/** A stall or a slow log write. Two delays are equal only if they are the same object. */
final class Delay {
    private final TraceEvent event;
    private final String state;

    Delay(TraceEvent event) {
        this.event = event;
        state = event.kind() == EventKind.LOG_WRITE ? "log_write" : findState(event);
    }

    TraceEvent getEvent() {
        return event;
    }

    /** Returns what the thread did for most of the time. */
    String getState() {
        return state;
    }

    private static String findState(TraceEvent stall) {
        // A collector's pause is also time off the CPU.
        long asleepMicros = stall.durationUs() - stall.cpuUs() - stall.runQueueUs();
        if (stall.runQueueUs() >= Math.max(stall.cpuUs(), asleepMicros)) {
            return "run_queue";
        } else if (2 * stall.gcPauseUs() >= stall.durationUs()) {
            return "gc_pause";
        } else if (stall.faultCount() > 0 && (stall.cpuUs() >= asleepMicros || stall.blockCount() == 0)) {
            return "page_fault";
        } else if (stall.cpuUs() >= asleepMicros) {
            return "computing";
        }
        return stall.blockCount() > 0 ? "blocked" : "host";
    }
}
