package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request is reported as rejected only if none of its copies can have run. */
class ResendTest extends SessionFixture {
    private static final SessionOptions SHORT_TIMEOUT = OPTIONS.withRequestTimeout(Duration.ofSeconds(1));

    @Test
    void anUnsentResendAfterAnUnknownOutcomeIsUnknown() {
        startSession(SHORT_TIMEOUT);
        sendOrder(1);
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        advanceMillis(1_200);
        sendOrder(1);
        advanceMillis(1_200);

        assertEvents("OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 1");
    }

    @Test
    void aResendToAFullOrClosedSessionIsUnknown() {
        startSession(SHORT_TIMEOUT.withMaxPendingRequests(1));
        sendOrder(1);
        advanceMillis(1_200);
        sendOrder(2);
        sendOrder(1);
        core.close();
        sendOrder(2);

        assertEvents("OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 2", "closed", "OUTCOME_UNKNOWN 2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void aRefusedResendOfAFilledOrderIsUnknown(int orderCount) {
        startSession(OPTIONS);
        for (int requestId = 1; requestId <= orderCount; requestId++) {
            sendOrder(requestId);
            site.getActive().sendFill(requestId, requestId);
        }
        sendAndRefuseOrder(1);

        assertThat(events).endsWith("OUTCOME_UNKNOWN 1");
    }

    @Test
    void aRefusedRetryOfARefusedOrderIsRejected() {
        startSession(OPTIONS);
        sendAndRefuseOrder(1);
        sendOrder(2);
        site.getActive().sendFill(2, 1);
        sendAndRefuseOrder(1);

        assertEvents("RATE_LIMIT 1", "FILL 2", "RATE_LIMIT 1");
    }

    @Test
    void aRefusalJustAfterARestartFromATokenIsUnknown() {
        startSession(SHORT_TIMEOUT);
        core.close();
        startSession(SHORT_TIMEOUT.withResumeToken(core.getResumeToken()));
        sendAndRefuseOrder(1);
        advanceMillis(1_200);
        sendAndRefuseOrder(1);
        sendAndRefuseOrder(2);

        assertEvents("closed", "OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 1", "RATE_LIMIT 2");
    }

    @Test
    void aRefusedResendOfACounterIdFromASessionWithoutATokenIsUnknown() {
        startSession(OPTIONS);
        sendOrder(1);
        site.loggedIds.add(1L);
        core.close();
        startSession(OPTIONS);
        sendAndRefuseOrder(1);

        assertEvents("OUTCOME_UNKNOWN 1", "closed", "OUTCOME_UNKNOWN 1");
    }

    /** The shard cannot know of a copy that has yet to reach it, so the application has to declare the resend. */
    @Test
    void aRefusedResendOfACounterIdWhoseFirstCopyIsStillInTransitIsUnknown() {
        startSession(OPTIONS);
        sendOrder(1);
        core.close();
        startSession(OPTIONS);
        core.resendRequest(Order.buy(1, BOND, 100, 10));
        advanceMillis(1);
        site.getActive().sendRejection(1, Reason.OVERLOADED, EarlierCopy.NONE);

        assertEvents("OUTCOME_UNKNOWN 1", "closed", "OUTCOME_UNKNOWN 1");
    }

    @Test
    void aCopyIsMarkedAsAResendOnceAnEarlierOneMayExist() {
        startSession(OPTIONS);
        sendOrder(1);
        core.resendRequest(Order.buy(2, BOND, 100, 10));
        advanceMillis(1);
        assertThat(site.getActive().resendFlags).containsExactly(BooleanType.FALSE, BooleanType.TRUE);

        killActiveNode();

        assertThat(site.getActive().resendFlags).containsExactly(BooleanType.TRUE, BooleanType.TRUE);
    }

    @Test
    void aResendThatIsInvalidUnderAnyRulesIsRejected() {
        startSession(OPTIONS);
        core.resendRequest(Order.buy(1, BOND, 100, 10));
        advanceMillis(1);
        site.getActive().sendRejection(1, Reason.NOT_PERMITTED, EarlierCopy.INVALID);

        assertEvents("NOT_PERMITTED 1");
    }

    @Test
    void aCounterIdThatTimesOutOrClosesUnsentIsUnknown() {
        startSession(SHORT_TIMEOUT);
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        advanceMillis(10);
        sendOrder(1);
        advanceMillis(1_200);
        core.close();
        sendOrder(2);

        assertEvents("OUTCOME_UNKNOWN 1", "closed", "OUTCOME_UNKNOWN 2");
    }

    @Test
    void refusalsBelowTheHighestIdOfTheAccountAreVerifiedOneByOne() {
        site.loggedIds.addAll(List.of(2L, 1_000_000L));
        startSession(OPTIONS);
        LongStream.rangeClosed(1, 3).forEach(this::sendOrder);
        LongStream.rangeClosed(1, 3).forEach(id -> site.getActive().sendRejection(id, Reason.RATE_LIMIT));
        advanceMillis(5);

        assertEvents("RATE_LIMIT 1", "OUTCOME_UNKNOWN 2", "RATE_LIMIT 3");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "NOT_CAUGHT_UP", "DISK_FULL", "NOT_PERMITTED"})
    void aRefusedResendIsUnknownWhileTheReportOfItsFirstCopyIsDelayed(Reason reason) {
        assertUnreportedResendIsUnknown(OPTIONS, reason);
    }

    @ParameterizedTest
    @EnumSource(names = {"RATE_LIMIT", "OVERLOADED"})
    void aResendThatIsRefusedForLoadIsUnknownIfReportsCanBePaused(Reason reason) {
        assertUnreportedResendIsUnknown(OPTIONS.withReportWindow(8192), reason);
    }

    @ParameterizedTest
    @EnumSource(names = {"RATE_LIMIT", "OVERLOADED"})
    void aResendThatIsRefusedForLoadIsUnknownWhileTheReportOfItsFirstCopyIsDelayed(Reason reason) {
        assertUnreportedResendIsUnknown(OPTIONS, reason);
    }

    @Test
    void refusalsInManyShardsHaveOneQueryInFlight() {
        site.startsStreams = false;
        startSession(OPTIONS.withMaxPendingRequests(1));
        sendOrder(1);
        for (int shard = 0; shard < 3; shard++) {
            core.sendRequest(Order.buy(2 + shard, new Instrument(shard, "BOND" + shard, shard), 100, 10));
        }
        advanceMillis(1);

        assertThat(site.getActive().templateIds).containsOnlyOnce(RequestIdQueryDecoder.TEMPLATE_ID);
        advanceMillis(5);
        assertEvents("OVERLOADED 2", "OVERLOADED 3", "OVERLOADED 4");
    }

    @Test
    void refusalsOfARisingCounterDuringAQueryShareTheNextOne() {
        site.loggedIds.add(10L);
        startSession(OPTIONS);
        LongStream.rangeClosed(11, 14).forEach(this::sendOrder);
        LongStream.rangeClosed(11, 14).forEach(id -> site.getActive().sendRejection(id, Reason.RATE_LIMIT));
        advanceMillis(5);

        assertEvents("RATE_LIMIT 11", "RATE_LIMIT 12", "RATE_LIMIT 13", "RATE_LIMIT 14");
        assertThat(Collections.frequency(site.getActive().templateIds, RequestIdQueryDecoder.TEMPLATE_ID))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_PRICE", "INVALID_QUANTITY", "NOT_PERMITTED"})
    void aRuleThatAnOperatorCanChangeSaysNothingOfAnEarlierCopy(Reason reason) {
        startSession(OPTIONS);
        sendOrder(1);
        killActiveNode();
        site.getActive().sendRejection(1, reason);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    @Test
    void aRelayedCancelIsUnknownWhenItsSessionCloses() {
        FakeSite otherSite = new FakeSite(1);
        site.otherSites.put("b1", otherSite);
        startSession(OPTIONS);
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        advanceMillis(10);
        sendRequest(new Cancel(2, BOND, 1));
        sendRequest(MassCancel.ofAllInstruments(3));
        advanceMillis(3_100);
        assertThat(otherSite.getActive().requestIds).containsExactlyInAnyOrder(2L, 3L);

        core.close();

        assertEvents("OUTCOME_UNKNOWN 2", "OUTCOME_UNKNOWN 3", "closed");
    }

    @Test
    void anEarlyAcceptanceOfACancelIsDeliveredOnceAcrossReconnections() {
        startSession(OPTIONS.withStandbyConnection(false));
        sendRequest(new Cancel(2, BOND, 1));
        for (int connection = 0; connection < 3; connection++) {
            assertThat(site.getActive().requestIds).containsExactly(2L);
            site.getActive()
                    .sendReport(
                            2,
                            0,
                            report -> report.reportType(ReportType.CANCEL_PENDING)
                                    .flags()
                                    .terminal(false));
            killActiveNode();
            advanceMillis(1_000);
        }

        assertEvents("CANCEL_PENDING 2");
    }

    /** Another process runs id 2 after this session's first query. */
    private void assertUnreportedResendIsUnknown(SessionOptions options, Reason reason) {
        startSession(options);
        sendAndRefuseOrder(1);
        advanceMillis(5);
        site.loggedIds.add(2L);
        sendOrder(2);
        site.getActive().sendRejection(2, reason);
        advanceMillis(5);

        assertEvents("RATE_LIMIT 1", "OUTCOME_UNKNOWN 2");
    }

    private void sendAndRefuseOrder(long requestId) {
        sendOrder(requestId);
        site.getActive().sendRejection(requestId, Reason.RATE_LIMIT);
        advanceMillis(1);
    }
}
