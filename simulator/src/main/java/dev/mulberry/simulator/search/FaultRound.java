package dev.mulberry.simulator.search;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.workload.RandomWorkload;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some seconds of random faults under load, followed by the heal and the final verification. */
record FaultRound(
        Simulation simulation,
        RandomWorkload workload,
        BackupWorkload backups,
        CounterpartyWorkload counterparties,
        RiskWorkload risks,
        RandomChoices choices) {
    private static final int ROUNDS_PER_CONTROL_OUTAGE = 10;
    private static final int ROUNDS_PER_SCHEDULE = 5;
    private static final int MAX_BURST_REQUEST_COUNT = 300;

    void runRound() {
        RandomGenerator random = choices.getRandom();
        // The long rounds outlast the delay before replicas are moved.
        Duration phaseDuration = Duration.ofSeconds(random.nextInt(8) == 0 ? 10 : random.nextInt(2, 5));
        DiskFaults diskFaults = new DiskFaults(simulation, choices);
        OperatorFaults operatorFaults = new OperatorFaults(simulation, choices);
        RestoreFaults restoreFaults = new RestoreFaults(simulation, choices, diskFaults);
        workload.start();
        restoreFaults.startFormerMembers();
        if (random.nextBoolean()) {
            operatorFaults.changePolicy();
        }
        simulation.runFor(choices.chooseDuration(1000));
        boolean losesSite = simulation.getLiveSiteNames().size() == NodeId.MAX_SITE_COUNT && random.nextInt(3) == 0;
        SiteLoss siteLoss = losesSite ? new SiteLoss(simulation, choices, diskFaults, restoreFaults) : null;
        List<FaultKind> kinds = Stream.of(
                        diskFaults.listKinds(),
                        restoreFaults.listKinds(),
                        new ProcessFaults(simulation, choices).listKinds(),
                        new NetworkFaults(simulation, choices).listKinds(),
                        new ClockFaults(simulation, choices).listKinds(),
                        operatorFaults.listKinds(),
                        losesSite ? List.<FaultKind>of() : operatorFaults.listRestrictionKinds(),
                        losesSite
                                ? List.<FaultKind>of()
                                : List.of(new FaultKind("block_by_default", counterparties::blockByDefault)),
                        List.of(
                                new FaultKind("request_burst", this::sendBurst),
                                new FaultKind("mass_cancel_flood", this::sendMassCancelFlood)))
                .flatMap(List::stream)
                .map(this::addResend)
                .toList();
        if (!losesSite && random.nextInt(ROUNDS_PER_SCHEDULE) == 0) {
            operatorFaults.loadSchedule();
        }
        FaultGenerator faults = new FaultGenerator(simulation.getCluster(), choices, kinds);
        faults.start();
        simulation.runFor(phaseDuration);
        backups.tryBackup(choices);
        if (siteLoss != null) {
            retireSite(siteLoss, diskFaults);
        } else if (random.nextInt(ROUNDS_PER_CONTROL_OUTAGE) == 0) {
            new ControlOutage(simulation, choices).runOutage();
        }
        simulation.runFor(phaseDuration);
        backups.tryBackup(choices);
        faults.stop();
        restoreFaults.endRestores();
        workload.stop();
        risks.endRound();
        simulation.healAndVerify();
    }

    private void retireSite(SiteLoss siteLoss, DiskFaults diskFaults) {
        int choice = choices.getRandom().nextInt(6);
        if (choice == 0) {
            new RetirementFaults(simulation, choices).sendOppositeCommands();
            diskFaults.discardBackups();
            return;
        }
        if (choice == 1) {
            new RetirementFaults(simulation, choices).sendFailingCommands();
        }
        siteLoss.loseSite();
    }

    /** Follows the end of each fault, and so every kind of restart, with resent requests. */
    private FaultKind addResend(FaultKind kind) {
        return new FaultKind(kind.name(), () -> {
            Fault fault = kind.injector().get();
            return fault == null
                    ? null
                    : () -> {
                        fault.heal();
                        workload.resendRequests();
                    };
        });
    }

    private @Nullable Fault sendMassCancelFlood() {
        if (choices.getRandom().nextInt(3) > 0) {
            return null;
        }
        workload.sendMassCancelFlood();
        return FaultKind.INSTANTANEOUS;
    }

    private Fault sendBurst() {
        workload.sendBurst(MAX_BURST_REQUEST_COUNT >> choices.getRandom().nextInt(8));
        return FaultKind.INSTANTANEOUS;
    }
}
