package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionListener;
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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An account's fills in batches, each with the token that covers it. It has a session of its own, so that a slow reader
 * pauses only this stream and not the answers to requests.
 */
final class FillStream extends PolledStream implements SessionListener {
    static final int REPORT_WINDOW_BYTES = 1 << 20;
    private static final int PAUSE_REPORT_COUNT = 4096;
    private static final int LOOKUP_RETRY_MILLIS = 100;

    private final boolean includesAllReports;
    private final List<Report> reports = new ArrayList<>();

    private final List<FillBust> busts = new ArrayList<>();

    /** By shard, origin and incarnation. */
    private final Map<List<Integer>, EventId> lastConfirmedIds = new LinkedHashMap<>();

    private final List<EventId> lastSurvivorIds = new ArrayList<>();
    private final SortedSet<Integer> unreachableSites = new TreeSet<>();

    /** The symbol of a report about all instruments is empty. */
    private final Map<Integer, String> symbolsById = new HashMap<>(Map.of(Protocol.ALL_INSTRUMENTS, ""));

    /** While it is not empty there is no batch, so that a read can time out without losing one. */
    private final SortedSet<Integer> unknownInstrumentIds = new TreeSet<>();

    private volatile @Nullable Session session;

    /** Initially true, so that the first batch gives the reader a token before any fill. */
    private boolean hasNewState = true;

    private boolean isPaused;

    private boolean isLookingUp;
    private boolean isClosed;

    FillStream(boolean includesAllReports) {
        this.includesAllReports = includesAllReports;
    }

    /** Must precede the first read. */
    void setSession(Session newSession) {
        session = newSession;
        newSession.getExecutor().execute(this::lookUpSymbols);
    }

    @Override
    public void onReport(Report report) {
        if (report.isFill() || report.type() == ReportType.QUOTE_PROTECTION_TRIGGERED || includesAllReports) {
            reports.add(report);
            requireSymbol(report.instrumentId());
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
        requireSymbol(bust.instrumentId());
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
        isClosed = true;
        onFailure(cause != null ? cause : new MulberryException(Reason.UNAVAILABLE, "the stream is closed"));
    }

    @Override
    Session getSession() {
        return Objects.requireNonNull(session);
    }

    @Override
    boolean hasItem() {
        return unknownInstrumentIds.isEmpty()
                && (hasNewState
                        || !reports.isEmpty()
                        || !busts.isEmpty()
                        || !lastConfirmedIds.isEmpty()
                        || !lastSurvivorIds.isEmpty());
    }

    @Override
    JsonNode takeItem() {
        ObjectNode batch = Results.createObject()
                .put("token", getSession().getResumeToken().join().toString());
        batch.set("confirmed_through", Results.describeTexts(lastConfirmedIds.values()));
        batch.set("lost_after", Results.describeTexts(lastSurvivorIds));
        batch.set("unreachable_sites", Results.describeSites(unreachableSites));
        batch.set(
                "busts",
                Results.describeAll(busts, bust -> Results.describeBust(bust, getSymbol(bust.instrumentId()))));
        batch.set(
                "reports",
                Results.describeAll(
                        reports, report -> Results.describeReport(report, getSymbol(report.instrumentId()))));
        reports.clear();
        busts.clear();
        lastConfirmedIds.clear();
        lastSurvivorIds.clear();
        hasNewState = false;
        if (isPaused) {
            isPaused = false;
            getSession().setReportsPaused(false);
        }
        return batch;
    }

    private String getSymbol(int instrumentId) {
        return Objects.requireNonNull(symbolsById.get(instrumentId));
    }

    private void requireSymbol(int instrumentId) {
        if (!symbolsById.containsKey(instrumentId) && unknownInstrumentIds.add(instrumentId)) {
            lookUpSymbols();
        }
    }

    /**
     * Repeats a lookup until it succeeds, because a node can get a fill before the instrument. It starts at the lowest
     * id, whose answer has the following instruments too.
     */
    private void lookUpSymbols() {
        Session current = session;
        if (current == null || isLookingUp || isClosed || unknownInstrumentIds.isEmpty()) {
            return;
        }
        isLookingUp = true;
        var _ = current.findInstrument(unknownInstrumentIds.first()).whenComplete((instrument, failure) -> {
            if (failure == null) {
                symbolsById.put(instrument.id(), instrument.symbol());
                unknownInstrumentIds.remove(instrument.id());
                onChange();
            }
            var _ = current.getExecutor()
                    .schedule(
                            () -> {
                                isLookingUp = false;
                                lookUpSymbols();
                            },
                            failure == null ? 0 : LOOKUP_RETRY_MILLIS,
                            TimeUnit.MILLISECONDS);
        });
    }

    @Override
    void releaseSource() {
        getSession().close();
    }
}
