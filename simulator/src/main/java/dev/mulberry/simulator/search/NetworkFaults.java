package dev.mulberry.simulator.search;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.Network;
import java.util.List;
import java.util.function.Predicate;

/** Partitions, delays, replays and slow readers. */
record NetworkFaults(Simulation simulation, RandomChoices choices) {
    List<FaultKind> listKinds() {
        Network network = simulation.getNetwork();
        return List.of(
                new FaultKind("node_partition", () -> network.dropMessages(chooseNodeLinks())),
                new FaultKind("site_partition", () -> network.dropMessages(chooseSiteLinks())),
                new FaultKind("site_isolation", () -> network.dropMessages(Links.around(choices.chooseSiteName()))),
                new FaultKind("link_delay", () -> network.delayMessages(chooseLinks(), choices.chooseDuration(2000))),
                new FaultKind("link_stall", () -> network.holdMessages(chooseLinks())),
                new FaultKind("message_disorder", this::disorderMessages),
                new FaultKind("connection_reset", this::resetConnections),
                new FaultKind(
                        "slow_reader",
                        () -> choices.chooseElement(simulation.getClients()).stopReading()));
    }

    private Predicate<Message> chooseLinks() {
        return choices.getRandom().nextBoolean() ? chooseNodeLinks() : chooseSiteLinks();
    }

    private Predicate<Message> chooseNodeLinks() {
        return chooseShape(choices.chooseNode().getName(), choices.chooseNode().getName());
    }

    private Predicate<Message> chooseSiteLinks() {
        return chooseShape(choices.chooseSiteName(), choices.chooseSiteName());
    }

    private Predicate<Message> chooseShape(String first, String second) {
        String shape = choices.chooseElement(
                List.of("isolate", "isolate", "isolate_both", "outbound", "inbound", "one_way", "two_way"));
        simulation.getCluster().getRecorder().recordOccurrence("links." + shape, first, second);
        return switch (shape) {
            case "isolate" -> Links.around(first);
            case "isolate_both" -> Links.around(first + " " + second);
            case "outbound" -> Links.around(first).and(Links.oneWay(first, "a b c"));
            case "inbound" -> Links.around(first).and(Links.oneWay("a b c", first));
            case "one_way" -> Links.oneWay(first, second);
            default -> Links.between(first, second);
        };
    }

    private Fault disorderMessages() {
        Predicate<Message> links = choices.getRandom().nextBoolean() ? chooseLinks() : _ -> true;
        return simulation
                .getNetwork()
                .disorderMessages(links, choices.getRandom().nextDouble(0.4), choices.chooseDuration(3000));
    }

    private Fault resetConnections() {
        choices.chooseNode().resetConnections();
        return FaultKind.INSTANTANEOUS;
    }
}
