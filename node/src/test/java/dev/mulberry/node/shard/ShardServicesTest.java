package dev.mulberry.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardServicesTest {
    private final List<Integer> polledSchemaIds = new ArrayList<>();
    private final Service listener = new Service(1, /* isListener= */ true);
    private final Service timer = new Service(2, /* isListener= */ false);
    private final ShardServices services = new ShardServices(List.of(listener, timer));

    @BeforeEach
    void runFirstPoll() {
        timer.deadlineNanos = 100;
        assertThat(services.pollDueServices(1)).isEqualTo(100);
        polledSchemaIds.clear();
    }

    @Test
    void serviceIsPolledOnlyForItsMessageOrDeadline() {
        services.pollDueServices(2);
        assertThat(polledSchemaIds).isEmpty();

        assertThat(services.deliverMessage(1, 0, new UnsafeBuffer(), 0, 0)).isTrue();
        assertThat(services.deliverMessage(3, 0, new UnsafeBuffer(), 0, 0)).isFalse();
        services.pollDueServices(3);
        services.pollDueServices(100);

        assertThat(polledSchemaIds).containsExactly(1, 2);
    }

    @Test
    void appliedEntriesReachOnlyListenersAndCancelNoRequest() {
        services.requestPoll();

        assertThat(services.publishResults(2)).isEqualTo(2);
        services.pollDueServices(2);

        assertThat(polledSchemaIds).containsExactly(1, 1, 2);
    }

    @Test
    void requestDuringAPollCausesAnother() {
        timer.pollAction = services::requestPoll;

        assertThat(services.pollDueServices(100)).isEqualTo(100);
        services.pollDueServices(99);

        assertThat(polledSchemaIds).containsExactly(2, 1, 2);
    }

    private final class Service implements ShardService {
        private final int schemaId;
        private final boolean isListener;
        long deadlineNanos = Loop.NO_DEADLINE;
        Runnable pollAction = () -> {};

        Service(int schemaId, boolean isListener) {
            this.schemaId = schemaId;
            this.isListener = isListener;
        }

        @Override
        public int getSchemaId() {
            return schemaId;
        }

        @Override
        public boolean listensAsLeader() {
            return isListener;
        }

        @Override
        public boolean pollsBeforeEachEntry() {
            return false;
        }

        @Override
        public long poll(long nowNanos) {
            polledSchemaIds.add(schemaId);
            pollAction.run();
            return nowNanos < deadlineNanos ? deadlineNanos : Loop.NO_DEADLINE;
        }
    }
}
