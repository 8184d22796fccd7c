package dev.mulberry.audit.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.protocol.AccountRole;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;

class FixInitiatorTest {
    private static final SessionID SESSION_ID = new SessionID("FIX.4.4", "dealer", "MULBERRY");

    @ParameterizedTest
    @CsvSource({"false,true,true,1", "true,false,true,1", "false,false,true,2", "false,true,false,2"})
    void discardsOnlyAMarkedCopyOfAnAnswerFromBeforeTheLogon(
            boolean firstIsResent, boolean logsOnAgain, boolean secondIsMarked, int expectedAnswerCount) {
        FixInitiator initiator = new FixInitiator(
                new AccountDefinition("dealer", AccountRole.DEALER, "secret", null, null, null), 1, "");

        initiator.fromApp(createRejection(PossDupFlag.FIELD, firstIsResent), SESSION_ID);
        if (logsOnAgain) {
            initiator.onLogon(SESSION_ID);
        }
        initiator.fromApp(createRejection(PossResend.FIELD, secondIsMarked), SESSION_ID);

        assertThat(initiator.getLog().answers()).hasSize(expectedAnswerCount);
    }

    private static Message createRejection(int flagTag, boolean flagged) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, MsgType.ORDER_CANCEL_REJECT);
        message.setString(ClOrdID.FIELD, "replace");
        if (flagged) {
            message.getHeader().setBoolean(flagTag, true);
        }
        return message;
    }
}
