package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An account's fills in batches, each with the token that covers it. It has a session of its own, so that a slow reader
 * pauses only this stream and not the answers to requests.
 */
final class FillStream extends PolledStream implements SessionListener {
    static final int REPORT_WINDOW_BYTES = 1 << 20;
    private static final int PAUSE_REPORT_COUNT = 4096;

    private final boolean includesAllReports;
    private final List<Report> reports = new ArrayList<>();

    private final List<FillBust> busts = new ArrayList<>();

    /** By shard, origin and incarnation. */
    private final Map<List<Integer>, EventId> lastConfirmedIds = new LinkedHashMap<>();

    private final List<EventId> lastSurvivorIds = new ArrayList<>();
    private final SortedSet<Integer> unreachableSites = new TreeSet<>();
    private volatile @Nullable Session session;

    /** Initially true, so that the first batch gives the reader a token before any fill. */
    private boolean hasNewState = true;

    private boolean isPaused;

    /** Set once a batch could not be delivered. A later one would have a token that skips it. */
    private @Nullable Throwable batchFailure;

    FillStream(boolean includesAllReports) {
        this.includesAllReports = includesAllReports;
    }

    /** Must precede the first read. */
    void setSession(Session newSession) {
        session = newSession;
    }

    @Override
    public void onReport(Report report) {
        if (report.isFill() || report.type() == ReportType.QUOTE_PROTECTION_TRIGGERED || includesAllReports) {
            reports.add(report);
            Session current = session;
            if (!isPaused && reports.size() >= PAUSE_REPORT_COUNT && current != null) {
                isPaused = true;
                current.setReportsPaused(true);
            }
            onChange();
        }
    }

    @Override
    public void onFillBusted(FillBust bust) {
        busts.add(bust);
        onChange();
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        lastConfirmedIds.put(
                List.of(shard, origin, LogPosition.getIncarnation(position)), new EventId(shard, origin, position));
        onChange();
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        lastSurvivorIds.add(lastSurvivor);
        onChange();
    }

    @Override
    public void onSiteReachabilityChanged(int site, boolean reachable) {
        hasNewState |= reachable ? unreachableSites.remove(site) : unreachableSites.add(site);
        onChange();
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        onFailure(cause != null ? cause : new MulberryException(Reason.UNAVAILABLE, "the stream is closed"));
    }

    @Override
    Session getSession() {
        return Objects.requireNonNull(session);
    }

    @Override
    boolean hasItem() {
        return batchFailure != null
                || hasNewState
                || !reports.isEmpty()
                || !busts.isEmpty()
                || !lastConfirmedIds.isEmpty()
                || !lastSurvivorIds.isEmpty();
    }

    @Override
    CompletableFuture<JsonNode> takeItem() {
        if (batchFailure != null) {
            return CompletableFuture.failedFuture(batchFailure);
        }
        ObjectNode batch = Results.createObject()
                .put("token", getSession().getResumeToken().join().toString());
        batch.set("confirmed_through", Results.describeTexts(lastConfirmedIds.values()));
        batch.set("lost_after", Results.describeTexts(lastSurvivorIds));
        batch.set("unreachable_sites", Results.describeSites(unreachableSites));
        List<Report> takenReports = List.copyOf(reports);
        reports.clear();
        List<FillBust> takenBusts = List.copyOf(busts);
        busts.clear();
        lastConfirmedIds.clear();
        lastSurvivorIds.clear();
        hasNewState = false;
        if (isPaused) {
            isPaused = false;
            getSession().setReportsPaused(false);
        }
        Map<Integer, CompletableFuture<String>> symbolsById = new HashMap<>();
        IntStream.concat(
                        takenReports.stream().mapToInt(Report::instrumentId),
                        takenBusts.stream().mapToInt(FillBust::instrumentId))
                .forEach(id -> symbolsById.computeIfAbsent(id, this::findSymbol));
        IntFunction<String> symbols =
                id -> Objects.requireNonNull(symbolsById.get(id)).join();
        return CompletableFuture.allOf(symbolsById.values().toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> batchFailure = failure)
                .thenApply(_ -> {
                    batch.set(
                            "busts",
                            Results.describeAll(
                                    takenBusts,
                                    bust -> Results.describeBust(bust, symbols.apply(bust.instrumentId()))));
                    return batch.set(
                            "reports",
                            Results.describeAll(
                                    takenReports,
                                    report -> Results.describeReport(report, symbols.apply(report.instrumentId()))));
                });
    }

    /** The symbol of a report about all instruments is empty. */
    private CompletableFuture<String> findSymbol(int instrumentId) {
        return instrumentId == Protocol.ALL_INSTRUMENTS
                ? CompletableFuture.completedFuture("")
                : getSession().findInstrument(instrumentId).thenApply(Instrument::symbol);
    }

    @Override
    void releaseSource() {
        getSession().close();
    }
}
