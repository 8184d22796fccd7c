package dev.mulberry.simulator.search;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.node.control.RulesNegotiator;
import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.node.control.codec.MessageHeaderDecoder;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Holds a cluster under the previous release's rules, as a node that has not been upgraded does. */
public final class RulesUpgrade {
    private RulesUpgrade() {}

    /** Call before the first start. Once the result is healed, the sites negotiate the newest rules. */
    public static Fault holdPreviousRules(Simulation simulation) {
        return holdRules(simulation, EntryWriter.MIN_RULES_VERSION);
    }

    /** Like {@link #holdPreviousRules}, for any {@code rulesVersion} under which a cluster can run. */
    public static Fault holdRules(Simulation simulation, int rulesVersion) {
        try {
            for (SimulatedNode node : simulation.getLiveNodes()) {
                RulesVersionFile.writeVersion(node.getDisk(), rulesVersion);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return simulation.getNetwork().dropMessages(RulesUpgrade::isVersionCall);
    }

    public static boolean isVersionCall(Message message) {
        return message.getSchemaId() == MessageHeaderDecoder.SCHEMA_ID
                && message.bytes()
                        .getStringWithoutLengthAscii(0, message.bytes().capacity())
                        .contains(RulesNegotiator.VERSION_COMMAND);
    }
}
