package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestStatusEncoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application has sent one id to two sites, ten seconds apart, and each has filled 10. */
class TargetResolverTest extends SessionFixture {
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final List<Integer> RUN_SECONDS = List.of(0, 10);

    private final List<Report> history = new ArrayList<>();
    private final PostingSites postingSites = new PostingSites();
    private final Set<Long> generatedIds = new HashSet<>();
    private final FrameWriter encodedHistory = new FrameWriter();
    private long minSearchedTimestamp = Long.MAX_VALUE;
    private int senderTag = Protocol.NO_SENDER_TAG;

    @ParameterizedTest
    @ValueSource(longs = {7, START_MICROS})
    void anOrderHasTheFillsOfBothSites(long requestId) {
        for (int second : RUN_SECONDS) {
            addReport(second, requestId, ReportType.FILL, report -> report.filledQuantity(10));
        }

        assertThat(resolveFilledQuantity(requestId)).isEqualTo(20);
    }

    @Test
    void aPostingWithAGeneratedIdHasTheFillsOfBothSitesWithoutASearchOfAllHistory() {
        generatedIds.add(START_MICROS);
        addPostings(START_MICROS);

        assertThat(resolveFilledQuantity(START_MICROS)).isEqualTo(20);
        assertThat(minSearchedTimestamp).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {7, START_MICROS + 15_000_000})
    void aPostingThatThisProcessSentToBothSitesHasTheFillsOfBoth(long requestId) {
        generatedIds.add(requestId);
        startSession(OPTIONS);
        core.setPostingSites(postingSites);
        sendRequest(Post.offer(requestId, BOND, 100, 10));
        site = new FakeSite(1);
        core.moveToSite(site, MovePolicy.ACCEPT_OLDER_STATE);
        advanceMillis(10);
        sendRequest(Post.offer(requestId, BOND, 100, 10));
        sendRequest(Post.offer(requestId + 2, BOND, 100, 10));
        addPostings(requestId);

        assertThat(resolveFilledQuantity(requestId)).isEqualTo(20);
        assertThat(postingSites.mayHaveSentToTwoSites(requestId + 2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {7, START_MICROS + 15_000_000})
    void aPostingOfAnotherProcessHasTheFillsOfBothSites(long requestId) {
        addPostings(requestId);

        assertThat(resolveFilledQuantity(requestId)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"77,77,10", "77,0,10", "0,88,10", "77,88,0"})
    void anOrderHasNoFillsOfAnotherProcessThatGeneratedItsId(int ownTag, int loggedTag, long expectedQuantity) {
        senderTag = ownTag;
        addReport(
                0,
                START_MICROS,
                ReportType.FILL,
                report -> report.filledQuantity(10).senderTag(loggedTag));

        assertThat(resolveFilledQuantity(START_MICROS)).isEqualTo(expectedQuantity);
    }

    private void addPostings(long requestId) {
        for (int second : RUN_SECONDS) {
            addReport(second, requestId, ReportType.POSTED, report -> {});
            addReport(
                    second, requestId, ReportType.FILL, report -> report.flags().maker(true));
        }
    }

    private long resolveFilledQuantity(long targetId) {
        Cancel cancel = new Cancel(targetId + 1, SessionFixture.BOND, targetId);
        addReport(
                10,
                cancel.requestId(),
                ReportType.CANCELLED,
                report -> report.targetRequestId(targetId).reason(Reason.TARGET_CLOSED));
        return new TargetResolver(
                        cancel,
                        history.get(history.size() - 1),
                        generatedIds::contains,
                        postingSites,
                        this::answerQuery)
                .resolveTarget(senderTag)
                .join()
                .getFilledQuantity();
    }

    private CompletableFuture<List<Report>> answerQuery(Query<List<Report>> query) {
        FrameWriter writer = new FrameWriter();
        writer.endFrame(((RequestStatusQuery) query).encodeMessage(1, new Cursor(0, 0, 0), writer));
        new FrameReader().read(writer.getBuffer(), 0, writer.getLength(), frame -> {
            long minTimestamp = frame.decode(new RequestStatusQueryDecoder()).minTimestamp();
            minSearchedTimestamp = Math.min(minSearchedTimestamp, minTimestamp);
            sendStatus((RequestStatusQuery) query, minTimestamp);
        });
        return query.getResult();
    }

    private void sendStatus(RequestStatusQuery query, long minTimestamp) {
        int frameBytes = encodedHistory.getLength() / history.size();
        int offset = frameBytes
                * (int) history.stream()
                        .filter(report -> report.timestamp() < minTimestamp)
                        .count();
        FrameWriter writer = new FrameWriter();
        writer.endFrame(writer.beginFrame(new RequestStatusEncoder())
                .last(BooleanType.TRUE)
                .putReports(encodedHistory.getBuffer(), offset, encodedHistory.getLength() - offset));
        new FrameReader()
                .read(
                        writer.getBuffer(),
                        0,
                        writer.getLength(),
                        frame -> query.onAnswer(frame, ResumeToken.PRESENT.createCursors()));
    }

    private void addReport(int second, long requestId, ReportType type, Consumer<ExecutionReportEncoder> changes) {
        int offset = encodedHistory.getLength();
        ExecutionReportEncoder report = encodedHistory
                .beginFrame(new ExecutionReportEncoder())
                .position(history.size() + 1L)
                .timestamp(TimeUnit.MICROSECONDS.toNanos(START_MICROS) + TimeUnit.SECONDS.toNanos(second))
                .requestId(requestId)
                .reportType(type)
                .quantity(10)
                .filledQuantity(Protocol.UNKNOWN_QUANTITY);
        changes.accept(report);
        encodedHistory.endFrame(report.counterpartyFirm(""));
        new FrameReader()
                .read(
                        encodedHistory.getBuffer(),
                        offset,
                        encodedHistory.getLength() - offset,
                        frame -> history.add(Report.copyOf(frame.decode(new ExecutionReportDecoder()))));
    }
}
