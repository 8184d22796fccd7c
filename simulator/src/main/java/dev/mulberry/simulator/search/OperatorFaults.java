package dev.mulberry.simulator.search;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.Operator;
import dev.mulberry.simulator.workload.ShortNight;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Operator commands that disturb trading or move replicas while other faults go on. */
record OperatorFaults(Simulation simulation, RandomChoices choices) {
    private static final long MAX_STEP_DELAY_MILLIS = 1200;
    private static final long MAX_EVENT_DELAY_MILLIS = 3000;

    /** A close or disable, and the command that ends it. */
    private record Change(String command, String argument, String undoCommand, String undoArgument) {}

    /** Kinds that the cluster may refuse or leave in effect, and still has to work. */
    List<FaultKind> listKinds() {
        return List.of(
                new FaultKind("node_drain", () -> changeNode("node.drain", "node.undrain")),
                new FaultKind("node_removal", () -> changeNode("node.remove", "node.add")),
                new FaultKind("policy_change", this::changePolicy));
    }

    /** Kinds that must be undone, which needs the site where they were ordered to survive. */
    List<FaultKind> listRestrictionKinds() {
        return List.of(
                new FaultKind(
                        "halt",
                        () -> restrictTrading(
                                "halt",
                                "resume",
                                choices.chooseElement(List.of(
                                        "",
                                        simulation.getInstruments().getFirst().symbol())))),
                new FaultKind("pre_open", this::startPreOpen),
                new FaultKind("schedule", this::loadSchedule),
                new FaultKind("close", () -> giveChange(choices.chooseSiteName(), chooseClose(), chooseId())),
                new FaultKind(
                        "account_disabled", () -> giveChange(choices.chooseSiteName(), chooseDisable(), chooseId())),
                new FaultKind("close_on_both_sides", () -> giveChangeOnBothSides(chooseClose())),
                new FaultKind("disable_on_both_sides", () -> giveChangeOnBothSides(chooseDisable())));
    }

    Fault changePolicy() {
        List<PolicyKind> policies = Stream.of(PolicyKind.values())
                .filter(kind -> kind != PolicyKind.NULL_VAL && kind != PolicyKind.SBE_UNKNOWN)
                .toList();
        simulation
                .getOperator(choices.chooseSiteName())
                .tryCommand(
                        "policy.set",
                        List.of(
                                List.of(
                                        "policy",
                                        choices.chooseElement(policies).name()),
                                List.of("park_percent", choices.chooseElement(List.of("0", "50", "90", "100"))),
                                List.of("park_idle_ms", choices.chooseElement(List.of("50", "200", "1000")))));
        return FaultKind.INSTANTANEOUS;
    }

    private Fault changeNode(String command, String undoCommand) {
        SimulatedNode node = choices.chooseNode();
        Operator operator = simulation.getOperator(NodeId.formatSiteName(node.getSite()));
        List<List<String>> rows = List.of(List.of(node.getName()));
        operator.tryCommand(command, rows);
        return choices.getRandom().nextBoolean()
                ? () -> operator.tryCommand(undoCommand, rows)
                : FaultKind.INSTANTANEOUS;
    }

    private Fault restrictTrading(String command, String undoCommand, String target) {
        Operator operator = simulation.getOperator(choices.chooseSiteName());
        return createUndo(operator, operator.runCommand(command, target), undoCommand, target);
    }

    private Fault startPreOpen() {
        Operator operator = simulation.getOperator(choices.chooseSiteName());
        return createUndo(operator, operator.runCommand("pre-open"), "resume", "");
    }

    /** Loads a schedule whose night begins within seconds, or has just begun. It ends by itself, with an open. */
    Fault loadSchedule() {
        RandomGenerator random = choices.getRandom();
        ShortNight night = ShortNight.startingIn(
                simulation.getCluster().getScheduler().getWallNanos(),
                random.nextInt(-2, 4),
                random.nextInt(1, 5),
                random.nextInt(5),
                random.nextBoolean());
        var _ = simulation
                .getOperator(choices.chooseSiteName())
                .runCommand("schedule.load", night.createSchedule().encodeRows());
        return FaultKind.INSTANTANEOUS;
    }

    private Fault giveChange(String siteName, Change change, String id) {
        Operator operator = simulation.getOperator(siteName);
        return createUndo(
                operator,
                operator.runChange(change.command(), change.argument(), id),
                change.undoCommand(),
                change.undoArgument());
    }

    /**
     * Partitions one site, and gives and ends {@code change} there and at any site, with one id or two. The heal skips
     * later steps, and lets the changes arrive before the shards' events.
     */
    private Fault giveChangeOnBothSides(Change change) {
        String partitionedSite = choices.chooseSiteName();
        String firstId = chooseId();
        Fault partition = simulation.getNetwork().dropMessages(Links.around(partitionedSite));
        Fault shardPartition = simulation
                .getNetwork()
                .dropMessages(Links.around(partitionedSite)
                        .and(message -> Address.getRole(message.destination()) == LoopRole.SHARD));
        List<Fault> sides = List.of(
                scheduleChange(partitionedSite, change, firstId),
                scheduleChange(
                        choices.chooseSiteName(), change, choices.getRandom().nextInt(3) == 0 ? chooseId() : firstId));
        return () -> {
            partition.heal();
            simulation
                    .getCluster()
                    .getScheduler()
                    .schedule(choices.chooseDuration(MAX_EVENT_DELAY_MILLIS), shardPartition::heal);
            sides.forEach(Fault::heal);
        };
    }

    /**
     * Gives {@code change} after a delay and ends it after another. The result ends it at once, or keeps it from being
     * given.
     */
    private Fault scheduleChange(String siteName, Change change, String id) {
        Scheduler scheduler = simulation.getCluster().getScheduler();
        CompletableFuture<Void> end = new CompletableFuture<>();
        scheduler.schedule(choices.chooseDuration(MAX_STEP_DELAY_MILLIS), () -> {
            if (!end.isDone()) {
                var _ = end.thenRun(giveChange(siteName, change, id)::heal);
                scheduler.schedule(choices.chooseDuration(MAX_STEP_DELAY_MILLIS), () -> end.complete(null));
            }
        });
        return () -> end.complete(null);
    }

    private Change chooseClose() {
        return new Change("close", choices.chooseElement(List.of("", "cancel-postings")), "resume", "");
    }

    private Change chooseDisable() {
        String accountName =
                Operator.formatAccountName(choices.chooseElement(List.of(AccountRole.DEALER, AccountRole.TRADER)), 1);
        return new Change("accounts.disable", accountName, "accounts.enable", accountName);
    }

    /** Returns no id, one that other faults use too, or a new one. */
    private String chooseId() {
        String newId = "id-" + choices.getRandom().nextInt(Integer.MAX_VALUE);
        return choices.chooseElement(List.of("", "day-1", newId, newId));
    }

    private static Fault createUndo(
            Operator operator, CompletableFuture<String> restriction, String command, String argument) {
        return () -> {
            var _ = restriction.thenCompose(_ -> operator.runCommand(command, argument));
        };
    }
}
