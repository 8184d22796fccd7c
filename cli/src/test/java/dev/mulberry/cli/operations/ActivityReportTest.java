package dev.mulberry.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActivityReportTest {
    @Test
    void sumsTheCountersOfEachSitesNodes() {
        List<NodeStatus> nodes = List.of(createStatus("a1", """
                        {"gateway_sessions_started":5,"gateway_sessions_ended":2,"gateway_requests":40,"fills":7,
                        "filled_quantity":9223372036854775807,"shard_rejected_halted":1,"orders_expired_sold_out":2}"""), createStatus("a2", """
                        {"gateway_sessions_started":1,"fills":3,"filled_quantity":1,"gateway_rejected_halted":2}"""), createStatus("b1", "{}"));

        assertThat(new ActivityReport(nodes).tabulateActivity().formatTextLines())
                .map(line -> line.replaceAll(" +", " "))
                .containsExactly(
                        "SITE SESSIONS REQUESTS FILLS FILLED_QUANTITY REFUSALS",
                        "a 4 40 10 9223372036854775808 3 HALTED, 2 SOLD_OUT",
                        "b 0 0 0 0 -");
    }

    private static NodeStatus createStatus(String node, String counters) {
        return ControlJson.decodeValue("{\"node\":\"" + node + "\",\"counters\":" + counters + "}", NodeStatus.class);
    }
}
