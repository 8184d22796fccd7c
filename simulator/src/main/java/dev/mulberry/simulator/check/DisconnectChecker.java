package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.MassCancelModel.Start;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks cancel-on-disconnect. A site withdraws only an account that asked for it or was disabled, and ends all that
 * its site knew of that account and nothing later. No site that has its event fills a target, and none is live after
 * the heal.
 */
final class DisconnectChecker {
    /** An ACCOUNT_WITHDRAWN event, and the views that have applied it. */
    private record Withdrawal(CommittedEvent committed, Set<ViewKey> views) {
        boolean coversRequest(CommittedEvent start) {
            return start.id().shard() == committed.id().shard()
                    && start.event().getTimestamp()
                            < getWatermark(committed, start.id().origin());
        }
    }

    /** The last timestamp of each log at one shard and site. */
    private static final class View {
        final long[] timestamps = new long[Protocol.MAX_SITE_COUNT];

        /** At the site's last start or fill, which no deferred withdrawal can precede. */
        long[] tradingTimestamps = new long[Protocol.MAX_SITE_COUNT];
    }

    private final Map<Integer, List<IntSupplier>> sessionSitesByAccount = new HashMap<>();
    private final Map<Integer, List<Withdrawal>> withdrawalsByAccount = new HashMap<>();
    private final Map<ViewKey, View> views = new HashMap<>();

    /** By the first event of its target: a cancel that may have overtaken its site's deferred withdrawal. */
    private final Map<CommittedEvent, CommittedEvent> earlyCancelsByStart = new LinkedHashMap<>();

    private final MassCancelModel model;
    private final CommittedLogs logs;
    private final IntPredicate mayBeDisabled;

    /** @param mayBeDisabled tells whether an operator may have disabled an account */
    DisconnectChecker(MassCancelModel model, CommittedLogs logs, IntPredicate mayBeDisabled) {
        this.model = model;
        this.logs = logs;
        this.mayBeDisabled = mayBeDisabled;
    }

    /** Records a session with cancel-on-disconnect, whose current site is {@code siteSupplier}'s. */
    void recordSession(int accountId, IntSupplier siteSupplier) {
        sessionSitesByAccount.computeIfAbsent(accountId, _ -> new ArrayList<>()).add(siteSupplier);
    }

    /** Records an account that any site may withdraw, because it has a quote protection. */
    void recordQuoteProtection(int accountId) {
        sessionSitesByAccount.putIfAbsent(accountId, new ArrayList<>());
    }

    /** Sees each event once, before any application of it. */
    void checkCommit(ViewKey viewKey, CommittedEvent committed) {
        Event event = committed.event();
        View view = getView(viewKey);
        if (event.getType() == EventType.ACCOUNT_WITHDRAWN) {
            checkWithdrawal(view, committed);
            withdrawalsByAccount
                    .computeIfAbsent(event.getAccountId(), _ -> new ArrayList<>())
                    .add(new Withdrawal(committed, new HashSet<>()));
        } else if (event.getType() == EventType.FILL || RequestChecker.isStart(event)) {
            view.tradingTimestamps = view.timestamps.clone();
            view.tradingTimestamps[viewKey.site()] = event.getTimestamp();
        }
        if (event.getType() == EventType.FILL) {
            checkFill(viewKey, new RequestKey(event.getAccountId(), event.getRequestId()), committed);
            checkFill(
                    viewKey,
                    new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)),
                    committed);
        }
    }

    /** Sees each event of any origin at every replica that applies it. */
    void recordApplication(ViewKey viewKey, CommittedEvent committed) {
        Event event = committed.event();
        long[] timestamps = getView(viewKey).timestamps;
        int origin = committed.id().origin();
        timestamps[origin] = Math.max(timestamps[origin], event.getTimestamp());
        if (event.getType() == EventType.ACCOUNT_WITHDRAWN) {
            streamWithdrawals(event.getAccountId())
                    .filter(withdrawal -> withdrawal.committed().equals(committed))
                    .forEach(withdrawal -> withdrawal.views().add(viewKey));
        }
    }

    boolean hasSession(int accountId) {
        return sessionSitesByAccount.containsKey(accountId);
    }

    /** Returns whether any site has withdrawn the request whose first event is {@code start}. */
    boolean isWithdrawn(CommittedEvent start) {
        return findWithdrawals(start).findAny().isPresent();
    }

    /** Records that only a withdrawal which its site has yet to log can explain {@code cancel}. */
    void expectWithdrawal(CommittedEvent cancel, CommittedEvent start) {
        earlyCancelsByStart.put(start, cancel);
    }

    /**
     * Returns whether a site has cancelled {@code start} ahead of its withdrawal. The other sites then follow that
     * cancel.
     */
    boolean isWithdrawalExpected(CommittedEvent start) {
        return earlyCancelsByStart.containsKey(start);
    }

    /** Describes a cancel of a surviving site whose expected withdrawal has not followed, if there is one. */
    Optional<String> findMissingWithdrawal() {
        return earlyCancelsByStart.entrySet().stream()
                .filter(entry -> !isWithdrawn(entry.getKey()) && !logs.isFromLostSite(entry.getValue()))
                .map(entry -> "no withdrawal explains " + entry.getValue())
                .findFirst();
    }

    /** Describes one of {@code liveStarts} that a surviving withdrawal has yet to end, if there is one. */
    Optional<String> findUnendedRequest(Stream<Start> liveStarts) {
        return liveStarts
                .flatMap(start -> findWithdrawals(start.committed())
                        .filter(withdrawal -> logs.mustSurvive(withdrawal.committed()))
                        .map(withdrawal -> start + " is live after " + withdrawal.committed()))
                .findFirst();
    }

    /** Describes one of the {@code accountIds} with a timeout at {@code site} whose sessions have all left it. */
    Optional<String> findUnexpiredTimeout(int site, int[] accountIds) {
        return IntStream.of(accountIds)
                .filter(accountId -> sessionSitesByAccount.getOrDefault(accountId, List.of()).stream()
                        .noneMatch(siteSupplier -> siteSupplier.getAsInt() == site))
                .mapToObj(accountId -> "cancel-on-disconnect of account " + accountId + " has not run at site " + site)
                .findFirst();
    }

    private void checkWithdrawal(View view, CommittedEvent withdrawal) {
        int accountId = withdrawal.event().getAccountId();
        require(hasSession(accountId) || mayBeDisabled.test(accountId), "no session asked for %s", withdrawal);
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            long lastTimestamp = getWatermark(withdrawal, origin) - 1;
            require(
                    lastTimestamp <= view.timestamps[origin],
                    "%s covers more of log %d than its site had",
                    withdrawal,
                    origin);
            require(
                    lastTimestamp >= view.tradingTimestamps[origin],
                    "%s spares a part of log %d that its site had",
                    withdrawal,
                    origin);
        }
    }

    private void checkFill(ViewKey viewKey, RequestKey party, CommittedEvent fill) {
        model.findStart(party).stream()
                .flatMap(start -> findWithdrawals(start.committed()))
                .forEach(withdrawal -> require(
                        !withdrawal.views().contains(viewKey),
                        "%s follows %s, which ends %s",
                        fill,
                        withdrawal.committed(),
                        party));
    }

    private Stream<Withdrawal> findWithdrawals(CommittedEvent start) {
        return streamWithdrawals(start.event().getAccountId()).filter(withdrawal -> withdrawal.coversRequest(start));
    }

    private Stream<Withdrawal> streamWithdrawals(int accountId) {
        return withdrawalsByAccount.getOrDefault(accountId, List.of()).stream();
    }

    private View getView(ViewKey viewKey) {
        return views.computeIfAbsent(viewKey, _ -> new View());
    }

    private static long getWatermark(CommittedEvent withdrawal, int origin) {
        return withdrawal.event().get(EventField.getTimestampField(origin));
    }
}
