package dev.mulberry.simulator.search;

import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Injects overlapping faults at random times. Each seed enables only a subset of the kinds: with all of them on, the
 * cluster is rarely up for long enough to reach deep states.
 */
final class FaultGenerator {
    private static final long MAX_FAULT_MILLIS = 5000;

    private record ActiveFault(int number, String name, Fault fault) {}

    private final List<ActiveFault> activeFaults = new ArrayList<>();
    private final List<FaultKind> enabledKinds;
    private final Scheduler scheduler;
    private final Recorder recorder;
    private final RandomChoices choices;
    private final long maxGapMillis;
    private int faultCount;
    private boolean isStopped;

    FaultGenerator(Cluster cluster, RandomChoices choices, List<FaultKind> kinds) {
        this.choices = choices;
        scheduler = cluster.getScheduler();
        recorder = cluster.getRecorder();
        int kindCount = 2 << choices.getRandom().nextInt(4);
        enabledKinds = Stream.generate(() -> choices.chooseElement(kinds))
                .limit(kindCount)
                .toList();
        maxGapMillis = 1000L << choices.getRandom().nextInt(3);
    }

    void start() {
        scheduler.schedule(choices.chooseDuration(maxGapMillis), this::injectFault);
    }

    /** Heals every active fault and injects no more. */
    void stop() {
        isStopped = true;
        List.copyOf(activeFaults).forEach(this::healFault);
    }

    private void injectFault() {
        if (isStopped) {
            return;
        }
        FaultKind kind = choices.chooseElement(enabledKinds);
        Fault fault = kind.injector().get();
        if (fault != null) {
            ActiveFault active = new ActiveFault(++faultCount, kind.name(), fault);
            recorder.recordOccurrence("fault." + active.name, active.number);
            activeFaults.add(active);
            scheduler.schedule(choices.chooseDuration(MAX_FAULT_MILLIS), () -> healFault(active));
        }
        start();
    }

    private void healFault(ActiveFault active) {
        if (activeFaults.remove(active)) {
            recorder.recordOccurrence("fault.healed", active.number, active.name);
            active.fault.heal();
        }
    }
}
