package dev.mulberry.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.store.Store;
import dev.mulberry.fix.store.StoreFixtures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No reset discards a report that the client may lack. */
class UnacknowledgedMessagesTest extends SessionTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"", "141=Y|"})
    void aResetRepeatsTheReportsAfterTheLastAnsweredTestRequest(String logonFields) throws Exception {
        sendProbedReport("received", 3);
        sendProbedReport("unread", 5);
        session.receiveMessage("0", 2, "112=DELIVERY-3|");
        session.getMessages().setStartTime(SessionFixture.NOW.minusSeconds(86_400));

        session.logOn(1, logonFields);

        session.expectMessages("35=A|34=1", "34=2|97=Y|11=unread", "35=1");
    }

    @Test
    void aCopyThatIsNotAcknowledgedIsCopiedAgain() throws Exception {
        sendProbedReport("unread", 3);

        session.logOn(1, "141=Y|");
        session.receiveMessage("A", 1, "98=0|108=30|141=Y|");

        session.expectMessages("35=A", "34=2|97=Y|11=unread", "35=1", "35=A", "34=2|97=Y|11=unread", "35=1");
    }

    @Test
    void anAnswerFromAClientWithAGapAcknowledgesNothing() throws Exception {
        sendProbedReport("lost", 3);
        session.receiveMessage("2", 2, "7=2|16=2|");
        session.receiveMessage("0", 3, "112=DELIVERY-3|");

        session.logOn(1, "141=Y|");

        session.expectMessages("43=Y|11=lost", "35=A", "97=Y|11=lost", "35=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELIVERY-4", "DELIVERY-99999999999999999999", "TEST"})
    void anAnswerToNoProbeAcknowledgesNothing(String testRequestId) throws Exception {
        sendProbedReport("unread", 3);
        session.receiveMessage("0", 2, "112=" + testRequestId + "|");

        session.logOn(1, "141=Y|");

        session.expectMessages("35=A", "11=unread", "35=1");
    }

    @Test
    void anIdleSessionIsNotProbed() {
        sendProbedReport("received", 3);

        session.runSeconds(20);

        session.expectMessages();
    }

    @Test
    void theNextLogonContinuesTheCopies() throws Exception {
        int pageSize = PagedTask.PAGE_ROW_COUNT;
        IntStream.range(0, 2 * pageSize).forEach(index -> session.sendReport("report" + index));
        session.discardMessages();
        session.limitCopyPages(1);

        for (int page = 0; page < 2; page++) {
            session.logOn(page + 1, page == 0 ? "141=Y|" : "");

            Stream<String> copies =
                    IntStream.range(page * pageSize, (page + 1) * pageSize).mapToObj(index -> "97=Y|11=report" + index);
            session.expectMessages(Stream.concat(Stream.of("35=A"), copies).toArray(String[]::new));
        }
    }

    @Test
    void aResetDuringTheCopiesKeepsTheirOrder() throws Exception {
        int reportCount = 2 * PagedTask.PAGE_ROW_COUNT;
        IntStream.range(0, reportCount).forEach(index -> session.sendReport("report" + index));
        session.limitCopyPages(1);
        session.logOn(1, "141=Y|");
        session.sendReport("report" + reportCount);
        session.discardMessages();
        session.limitCopyPages(Integer.MAX_VALUE);

        session.logOn(1, "141=Y|");

        List<String> expectedFields = new ArrayList<>(List.of("35=A"));
        IntStream.rangeClosed(0, reportCount).forEach(index -> expectedFields.add("97=Y|11=report" + index));
        expectedFields.add("35=1");
        session.expectMessages(expectedFields.toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway-0.5.0.zip", "gateway-0.7.0.zip"})
    void whatAnEarlierReleaseSentIsUnacknowledged(String fixture, @TempDir Path directory) throws Exception {
        try (Store released = new Store(StoreFixtures.unpackFixture(fixture, directory))) {
            SessionFixture trader = new SessionFixture(released, "trader-1");

            trader.logOn(1, "141=Y|");

            trader.expectMessages("35=A", "97=Y|150=0", "97=Y|150=5", "97=Y|150=F", "97=Y|150=I", "35=1");
        }
    }

    @Test
    void aQuoteAnswerIsNotCopiedBecauseItsQuoteIdCanBeReused(@TempDir Path directory) throws Exception {
        try (Store released = new Store(StoreFixtures.unpackFixture("gateway-0.7.0.zip", directory))) {
            SessionFixture dealer = new SessionFixture(released, "dealer-1");

            dealer.logOn(1, "141=Y|");

            dealer.expectMessages("35=A", "35=r", "150=0", "150=F", "35=1");
        }
    }

    @Test
    void theUncopiedMessagesOutlastARestart(@TempDir Path directory) throws Exception {
        try (Store first = new Store(directory)) {
            SessionFixture before = new SessionFixture(first, "account");
            before.logOn(1, "");
            before.sendReport("received");
            before.runSeconds(5);
            before.receiveMessage("0", 2, "112=DELIVERY-3|");
            before.sendReport("unread");
            before.getMessages().resetSequences();
            StoreFixtures.commitAndWait(first);
        }

        try (Store second = new Store(directory)) {
            SessionFixture after = new SessionFixture(second, "account");
            after.logOn(1, "");

            after.expectMessages("35=A|34=1", "34=2|97=Y|11=unread", "35=1");
            assertThat(after.getMessages().hasUncopiedMessages()).isFalse();
        }
    }

    private void sendProbedReport(String clOrdId, int probeSequence) {
        session.sendReport(clOrdId);
        session.runSeconds(5);
        session.expectMessages("11=" + clOrdId, "35=1|112=DELIVERY-" + probeSequence);
    }
}
