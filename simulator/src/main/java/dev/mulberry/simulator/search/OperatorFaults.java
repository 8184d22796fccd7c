package dev.mulberry.simulator.search;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.Operator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Operator commands that disturb trading or move replicas while other faults go on. */
record OperatorFaults(Simulation simulation, RandomChoices choices) {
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
                new FaultKind(
                        "close",
                        () -> restrictTrading(
                                "close", choices.chooseElement(List.of("", "cancel-postings")), "resume", "")),
                new FaultKind(
                        "account_disabled",
                        () -> restrictTrading(
                                "accounts.disable",
                                "accounts.enable",
                                Operator.formatAccountName(
                                        choices.chooseElement(List.of(AccountRole.DEALER, AccountRole.TRADER)), 1))));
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
        return restrictTrading(command, target, undoCommand, target);
    }

    private Fault restrictTrading(String command, String argument, String undoCommand, String undoArgument) {
        Operator operator = simulation.getOperator(choices.chooseSiteName());
        CompletableFuture<String> restriction = operator.runCommand(command, argument);
        return () -> {
            var _ = restriction.thenCompose(_ -> operator.runCommand(undoCommand, undoArgument));
        };
    }
}
