package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InvocationTest {
    @Test
    void onlyAResendHasTheSameId() {
        long id = computeId(1, 0, "halt", "BOND0");

        assertThat(computeId(1, 0, "halt", "BOND0")).isEqualTo(id);
        assertThat(List.of(
                        computeId(2, 0, "halt", "BOND0"),
                        computeId(1, 7, "halt", "BOND0"),
                        computeId(1, 0, "resume", "BOND0"),
                        computeId(1, 0, "halt", "BOND1")))
                .doesNotContain(id);
    }

    private static long computeId(long clientCommandId, int operatorId, String command, String body) {
        return Invocation.createForClient(clientCommandId, operatorId, command, body.getBytes(UTF_8))
                .commandId();
    }
}
