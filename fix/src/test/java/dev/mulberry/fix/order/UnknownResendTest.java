package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend whose id the directory lacks may have run through another gateway, or before a restore. */
class UnknownResendTest extends OrderEntryTestBase {
    private static final String POSS_RESEND = "97=Y|";
    private static final String POSS_DUP = "43=Y|122=20300102-03:04:05|";
    private static final String TERMS = "55=BOND|54=1|40=2|44=99|38=100";
    private static final String UNKNOWN =
            "35=j|45=1|380=0|58=OUTCOME_UNKNOWN: this copy was not placed, because the first may have run|";

    UnknownResendTest() {
        super(AccountRole.DEALER);
    }

    @ParameterizedTest
    @ValueSource(strings = {POSS_RESEND, POSS_DUP})
    void anOrderIsNeitherPlacedNorCalledRejected(String header) throws IOException {
        session.receiveRequest("D", header + "11=order|" + TERMS);
        session.restartGateway();
        session.receiveRequest("D", header + "11=order|" + TERMS);
        session.receiveRequest("D", "11=order|" + TERMS);
        session.receiveRequest("H", "11=order|55=BOND|54=1");

        session.expectNoRequest();
        String answer = UNKNOWN + "372=D|379=order";
        session.expectMessages(answer, answer, answer, UNKNOWN + "372=H|379=order");
    }

    @ParameterizedTest
    @ValueSource(strings = {POSS_RESEND, POSS_DUP})
    void aReplaceIsNeitherAppliedNorCalledRejected(String header) {
        session.receiveRequest("D", "11=order|" + TERMS);
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);

        session.receiveRequest("G", header + "11=replace|41=order|" + TERMS);

        session.expectNoRequest();
        session.expectMessages("150=0", UNKNOWN + "372=G|379=replace");
    }

    @ParameterizedTest
    @ValueSource(strings = {POSS_RESEND, POSS_DUP})
    void aQuoteIsAnsweredOnceThePreviousOneIsWithdrawn(String header) throws IOException {
        session.receiveQuote("S", "117=first|55=BOND|132=99|134=100");
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);

        session.receiveQuote("S", header + "117=second|55=BOND|132=98|134=100");
        session.takeRequest(Cancel.class);
        session.expectMessages("117=first|297=0");
        session.restartGateway();
        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCEL_PENDING);

        session.expectNoRequest();
        session.expectMessages(UNKNOWN + "372=S|379=second");
    }

    @ParameterizedTest
    @ValueSource(strings = {POSS_RESEND, POSS_DUP})
    void aMassQuoteIsAnsweredWhateverItsResponseLevel(String header) {
        session.receiveQuote("i", header + "117=mass|301=0|296=1|302=set|304=1|295=1|299=entry|55=BOND|132=98|134=100");

        session.expectNoRequest();
        session.expectMessages(UNKNOWN + "372=i|379=mass");
    }

    @ParameterizedTest
    @ValueSource(strings = {POSS_RESEND, POSS_DUP, "18=G|"})
    void aCancelThatNamesARefusedReplaceEndsItsOrder(String causeOfRefusal) throws IOException {
        session.receiveRequest("D", "11=order|" + TERMS);
        Post posting = session.takeRequest(Post.class);
        session.deliverReport(posting, ReportType.POSTED);
        session.receiveRequest("G", causeOfRefusal + "11=first|41=order|" + TERMS);
        session.receiveRequest("G", causeOfRefusal + "11=second|41=first|" + TERMS);
        session.restartGateway();

        session.receiveRequest("F", POSS_DUP + "11=cancel|41=second|55=BOND|54=1");

        Cancel cancel = session.takeRequest(Cancel.class);
        assertThat(cancel.targetRequestId()).isEqualTo(posting.requestId());
        session.deliverReport(cancel, ReportType.CANCELLED);
        String refusal = causeOfRefusal.startsWith("18=") ? "35=9|39=0" : "35=j";
        session.expectMessages("150=0", refusal, refusal, "150=4|11=cancel|41=order");
    }

    @ParameterizedTest
    @ValueSource(strings = {"F", "G"})
    void theRejectionOfItsCancelOrReplaceDoesNotCallTheOrderRejected(String type) {
        session.receiveRequest("D", POSS_DUP + "11=order|" + TERMS);
        String fields = "11=next|41=order|" + (type.equals("F") ? "55=BOND|54=1" : TERMS);

        session.receiveRequest(type, fields);
        session.receiveRequest(type, POSS_RESEND + fields);

        session.expectNoRequest();
        String answer = "35=9|11=next|41=order|39=A|102=99";
        session.expectMessages("35=j", answer, answer);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"S;117=reused|", "i;117=reused|296=1|302=set|304=1|295=1|299=entry|"})
    void aQuoteWithAReusedIdAndOtherTermsIsNoRepeat(String type, String idFields) {
        String fields = idFields + "55=BOND|132=";
        session.receiveQuote(type, fields + "99|134=100");
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);
        session.receiveQuote(type, POSS_RESEND + fields + "99|134=100");
        session.expectNoRequest();
        session.expectMessages("117=reused|297=0", "35=j|379=reused");

        session.receiveQuote(type, POSS_RESEND + fields + "98|134=100");

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCEL_PENDING);
        session.expectMessages(UNKNOWN + "379=reused");
    }

    @ParameterizedTest
    @ValueSource(strings = {POSS_RESEND, POSS_DUP})
    void cancelsRun(String header) {
        session.receiveRequest("D", "11=order|" + TERMS);
        session.takeRequest(Post.class);

        session.receiveRequest("F", header + "11=cancel|41=order|55=BOND|54=1");
        session.receiveRequest("q", header + "11=all|530=7");

        session.takeRequest(Cancel.class);
        session.takeRequest(MassCancel.class);
    }
}
