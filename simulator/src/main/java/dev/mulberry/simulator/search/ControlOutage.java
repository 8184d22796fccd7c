package dev.mulberry.simulator.search;

import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.Operator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Separates control loops for longer than a control lease, and so longer than any other fault. The shards stay
 * connected.
 */
record ControlOutage(Simulation simulation, RandomChoices choices) {
    private static final Duration DURATION = Duration.ofSeconds(14);

    void runOutage() {
        SimulatedNode node = choices.chooseNode();
        String siteName = NodeId.formatSiteName(node.getSite());
        boolean coversSite = choices.getRandom().nextBoolean();
        simulation.getCluster().getRecorder().recordOccurrence("fault.control_outage", coversSite ? siteName : node);
        Predicate<Message> links = coversSite
                ? message -> message.getSourceNodeId() != message.getDestinationNodeId()
                : Links.around(node.getName());
        // Without only the changes, the nodes still hear their leader.
        boolean losesAllMessages = choices.getRandom().nextBoolean();
        Predicate<Message> lostMessages = losesAllMessages
                ? message -> Address.getRole(message.destination()) == LoopRole.CONTROL
                : message -> message.getSchemaId() == ChangeBatchDecoder.SCHEMA_ID
                        ? MessageHeaders.getTemplateId(message.bytes(), 0) == ChangeBatchDecoder.TEMPLATE_ID
                        : !coversSite && isControlRaftMessage(message);
        Fault fault = simulation
                .getNetwork()
                .dropMessages(links.and(Links.between(siteName, siteName)).and(lostMessages));
        Operator operator = simulation.getOperator(choices.chooseSiteName());
        CompletableFuture<String> halt = losesAllMessages && choices.getRandom().nextBoolean()
                ? new CompletableFuture<>()
                : operator.runCommand("halt", "");
        simulation.runFor(DURATION);
        fault.heal();
        var _ = halt.thenCompose(_ -> operator.runCommand("resume", ""));
    }

    private static boolean isControlRaftMessage(Message message) {
        return message.getSchemaId() == RaftGroup.SCHEMA_ID
                && Address.getRole(message.destination()) == LoopRole.CONTROL;
    }
}
