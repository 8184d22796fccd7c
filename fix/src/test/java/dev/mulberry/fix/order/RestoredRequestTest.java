package dev.mulberry.fix.order;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.protocol.AccountRole;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup shows an order as unanswered, although the client may have received its refusal since. */
class RestoredRequestTest extends OrderEntryTestBase {
    RestoredRequestTest() {
        super(AccountRole.TRADER);
    }

    @Test
    void aFirstLogonWithAResetCancelsAnUnansweredOrder() throws IOException {
        assertOrderIsCancelledAfterRestore(/* resetsSequences= */ true);
    }

    @Test
    @ExpectedToFail("only a first Logon with a reset prevents the resend")
    void aFirstLogonWithASequenceGapCancelsAnUnansweredOrder() throws IOException {
        assertOrderIsCancelledAfterRestore(/* resetsSequences= */ false);
    }

    private void assertOrderIsCancelledAfterRestore(boolean resetsSequences) throws IOException {
        session.receiveRequest("D", "11=refused|55=BOND|54=1|40=2|44=99|38=100");
        session.takeRequest(Request.class);

        session.editOrders(orders -> {
            RestoreGuard guard = new RestoreGuard(new SessionProperties(session.getStore(), "session"), orders);
            long gatewayStartMillis = System.currentTimeMillis();
            if (resetsSequences) {
                guard.recordReset(gatewayStartMillis);
            }
            guard.recordLogon(gatewayStartMillis, /* continuesExactly= */ false);
        });
        session.restartGateway();

        session.takeRequest(Cancel.class);
    }
}
