package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestIdSlotScenarioTest extends Scenario {
    private static final int SESSIONS_PER_SITE = 7;

    @Test
    void sessionsOfOneAccountThatStartTogetherGetDifferentSlots() {
        startCluster();
        List<Integer> slots = new ArrayList<>();
        SessionListener listener = new SessionListener() {
            @Override
            public void onConnected(LogonDetails logon) {
                slots.add(logon.requestIdSlot());
            }
        };

        for (int index = 0; index < 3 * SESSIONS_PER_SITE; index++) {
            new SessionDriver(simulation.getCluster(), index / SESSIONS_PER_SITE, "trader-1", listener);
        }
        runForMillis(500);

        assertThat(slots)
                .hasSize(3 * SESSIONS_PER_SITE)
                .doesNotHaveDuplicates()
                .allMatch(slot -> slot < Protocol.REQUEST_ID_SLOT_COUNT);
    }
}
