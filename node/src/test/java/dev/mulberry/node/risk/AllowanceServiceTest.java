package dev.mulberry.node.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.risk.codec.AllowanceMessageEncoder;
import dev.mulberry.node.risk.codec.MessageHeaderEncoder;
import dev.mulberry.node.shard.Shard;
import java.lang.reflect.Proxy;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

/** The leader has a backlog of 4 MiB of other commands. */
class AllowanceServiceTest {
    private static final int COMMAND_BYTES = 128;

    private long proposedBytes = 4 << 20;
    private long appliedBytes;

    private final AllowanceService service = new AllowanceService((Shard) Proxy.newProxyInstance(
            Shard.class.getClassLoader(), new Class<?>[] {Shard.class}, (_, method, _) -> switch (method.getName()) {
                case "isLeader", "canStamp" -> true;
                case "getProposedBytes" -> proposedBytes;
                case "getUnappliedBytes" -> proposedBytes - appliedBytes;
                case "proposeRequest" -> proposedBytes += COMMAND_BYTES;
                default -> throw new UnsupportedOperationException(method.getName());
            }));

    @Test
    void backlogDropsOnlyMessagesBeyondTheirOwnBound() {
        assertThat(countProposedMessages(10_000)).isEqualTo(8192);

        appliedBytes = (4 << 20) + 5 * COMMAND_BYTES;

        assertThat(countProposedMessages(10)).isEqualTo(5);
    }

    private long countProposedMessages(int messageCount) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        int length = new AllowanceMessageEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .putCommand(new byte[COMMAND_BYTES], 0, COMMAND_BYTES)
                .limit();
        long initialBytes = proposedBytes;
        for (int index = 0; index < messageCount; index++) {
            service.onMessage(0, buffer, 0, length);
        }
        return (proposedBytes - initialBytes) / COMMAND_BYTES;
    }
}
