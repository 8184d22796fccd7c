package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.PRICE;
import static dev.mulberry.engine.TestSite.TRADER;
import static dev.mulberry.protocol.Protocol.NO_SENDER_TAG;
import static dev.mulberry.protocol.Protocol.NO_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sender tag, the expiry time and the rejection reason of a request. None of them is an argument of it. */
class RequestOptionsTest {
    private static final int TAG = -5;
    private static final long PAST_TIMESTAMP = TestSite.START_WALL_NANOS - 1;
    private static final long FUTURE_TIMESTAMP = TestSite.START_WALL_NANOS + 1_000_000_000;

    private final TestSite site = TestSite.createSingleSite();

    @Test
    void onlyTheFirstAnswerHasTheTagOfTheCopyThatRan() {
        site.offer(1, 10);
        site.offer(2, 10);

        sendOrder(3, TAG, NO_TIMESTAMP);
        sendOrder(3, TAG + 1, NO_TIMESTAMP);

        assertThat(site.findAnswers(3)).map(Event::getSenderTag).containsExactly(TAG, NO_SENDER_TAG, NO_SENDER_TAG);
        assertThat(site.refusals).isEmpty();
    }

    @Test
    void aPostingAnAmendAndARejectionHaveTheirTags() {
        commit(site.commands.writePost(DEALER, 1, INSTRUMENT, Side.SELL, PRICE, 10, 0, 0), TAG, NO_TIMESTAMP);
        commit(site.commands.writeAmend(DEALER, 2, INSTRUMENT, 1, PRICE + 1, 0), TAG + 1, NO_TIMESTAMP);
        commit(site.commands.writeAmend(DEALER, 3, INSTRUMENT, 9, PRICE + 1, 0), TAG + 2, NO_TIMESTAMP);
        site.cancel(DEALER, 4, 1);

        assertThat(site.findLastAnswer(1).getSenderTag()).isEqualTo(TAG);
        assertThat(site.findLastAnswer(2).getSenderTag()).isEqualTo(TAG + 1);
        assertThat(site.findLastAnswer(3).getSenderTag()).isEqualTo(TAG + 2);
        assertThat(site.findAnswers(4)).map(Event::getSenderTag).containsOnly(NO_SENDER_TAG);
    }

    @Test
    void aLateFirstCopyIsRejectedAndNoLaterCopyRuns() {
        site.offer(1, 30);

        sendOrder(2, TAG, PAST_TIMESTAMP);
        sendOrder(2, NO_SENDER_TAG, FUTURE_TIMESTAMP);
        commit(site.commands.writePost(DEALER, 3, INSTRUMENT, Side.SELL, PRICE, 10, 0, 0), TAG, PAST_TIMESTAMP);
        commit(site.commands.writeAmend(DEALER, 4, INSTRUMENT, 1, PRICE + 1, 0), TAG, PAST_TIMESTAMP);

        for (long requestId = 2; requestId <= 4; requestId++) {
            assertThat(site.findAnswers(requestId)).map(Event::getReason).containsExactly(Reason.REQUEST_EXPIRED);
        }
    }

    @Test
    void aLateCopyOfARequestThatRanIsADuplicate() {
        site.offer(1, 30);

        sendOrder(2, TAG, FUTURE_TIMESTAMP);
        sendOrder(2, TAG, PAST_TIMESTAMP);

        assertThat(site.findAnswerTypes(2)).containsExactly(EventType.FILL);
        assertThat(site.refusals).isEmpty();
    }

    @Test
    void rulesVersion5LogsNeitherATagNorAnExpiry() {
        site.rulesVersion = 5;
        site.offer(1, 30);

        sendOrder(2, TAG, PAST_TIMESTAMP);

        assertThat(site.findAnswerTypes(2)).containsExactly(EventType.FILL);
        assertThat(site.findLastAnswer(2).getSenderTag()).isEqualTo(NO_SENDER_TAG);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void aRejectionReasonKeepsADelayedValidCopyFromRunning(int rulesVersion) {
        site.rulesVersion = rulesVersion;
        site.offer(1, 30);
        int length = writeOrder(2);
        site.commands.setRejectionReason(Reason.INVALID_PRICE);
        site.commit(length);

        sendOrder(2, NO_SENDER_TAG, NO_TIMESTAMP);

        assertThat(site.findAnswers(2)).map(Event::getReason).containsExactly(Reason.INVALID_PRICE);
    }

    private void sendOrder(long requestId, int senderTag, long expiryTimestamp) {
        commit(writeOrder(requestId), senderTag, expiryTimestamp);
    }

    private int writeOrder(long requestId) {
        return site.commands.writeOrder(TRADER, requestId, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, 30, 0, 0);
    }

    private void commit(int commandLength, int senderTag, long expiryTimestamp) {
        site.commands.setSenderFields(senderTag, expiryTimestamp);
        site.commit(commandLength);
    }
}
