package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestIdOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Checks that a site which has applied a mass cancel fills nothing that precedes it, whatever the request ids, and that it spares
 * what the site accepts afterwards. A close that cancels all postings counts as a mass cancel of each dealer.
 */
final class MassCancelCheck implements SiteReplay.Listener {
    private static final long MAX_CLOCK_DIFFERENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Before an upgrade, a mass cancel covers the ids below its own, and each target can trade until its turn. */
    private static final long MAX_RULES_3_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Scope(int accountId, int instrumentId) {}

    private record RequestName(int accountId, long requestId) {}

    /** An event, and how many this site had applied before it. */
    private record Application(HistoryEvent event, long sequence, CausalPast causes) {}

    private record Rules3MassCancel(long requestId, long siteTimestamp) {}

    private final int site;
    private final Findings findings;
    private final Map<RequestName, Application> starts = new HashMap<>();

    /** The first copy of each mass cancel, in the order of this site. */
    private final Map<Scope, List<Application>> massCancelsByScope = new HashMap<>();

    /** Every copy of each mass cancel. Another site may have learnt of it from any of them. */
    private final Map<RequestName, List<HistoryEvent>> copiesByMassCancel;

    /** The lowest acceptance timestamp among the copies that this site has applied. */
    private final Map<RequestName, Long> earliestTimestampsByMassCancel = new HashMap<>();

    private final Map<Integer, HistoryEvent> lastImportsBySite = new HashMap<>();

    private final Map<Scope, List<Rules3MassCancel>> rules3MassCancelsByScope = new HashMap<>();
    private final List<Application> postingCloses = new ArrayList<>();
    private final Map<Integer, List<HistoryEvent>> withdrawalsByAccount = new HashMap<>();
    private long sequence;
    private long siteTimestamp;

    MassCancelCheck(int site, List<HistoryEvent> history, Findings findings) {
        this.site = site;
        this.findings = findings;
        copiesByMassCancel = groupCopies(history);
    }

    /** A mass cancel that its site logs after accepting it must date from the acceptance, or it would end later postings. */
    static void checkDeferrals(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById) {
        Map<RequestName, List<HistoryEvent>> copiesByMassCancel = groupCopies(shard.history());
        for (SessionLog session : shard.sessions()) {
            for (Observation observation : session.observations()) {
                if (observation instanceof Observation.MassCancelAccepted accepted) {
                    int firstSite = RequestTrace.getTrace(tracesById, accepted.requestId())
                            .getFirstCopy()
                            .site();
                    long maxTimestamp = accepted.wallNanos() + HistoryCheck.CLOCK_BOUND_NANOS;
                    copiesByMassCancel
                            .getOrDefault(new RequestName(session.accountId(), accepted.requestId()), List.of())
                            .stream()
                            .filter(copy -> copy.eventId().origin() == firstSite)
                            .forEach(copy -> findings.verifyRule(
                                    Rule.MASS_CANCEL_SPARES_LATER_ONES,
                                    computeAcceptanceTimestamp(copy) <= maxTimestamp,
                                    () -> copy + " has an ageMillis below the time since " + accepted));
                }
            }
        }
    }

    /** An age narrows what a mass cancel covers, so it must not reach back before the request was first sent. */
    static void checkAges(List<HistoryEvent> history, Findings findings, Map<Long, RequestTrace> tracesById) {
        for (HistoryEvent event : history) {
            long ageNanos = TimeUnit.MILLISECONDS.toNanos(event.book().ageMillis());
            RequestTrace trace = ageNanos > 0 ? tracesById.get(event.requestId()) : null;
            if (trace != null && trace.getRequest() instanceof MassCancel) {
                long elapsedNanos = event.timestamp() - trace.getFirstCopy().wallNanos();
                findings.verifyRule(
                        Rule.MASS_CANCEL_IS_COMPLETE,
                        ageNanos <= elapsedNanos + HistoryCheck.CLOCK_BOUND_NANOS,
                        () -> event + " has an ageMillis above the time since " + trace.getFirstCopy());
            }
        }
    }

    @Override
    public void onEvent(HistoryEvent event) {
        sequence++;
        if (isLocal(event)) {
            siteTimestamp = event.timestamp();
            checkLocalEvent(event);
        }
        Scope scope = new Scope(event.accountId(), event.book().instrumentId());
        switch (event.type()) {
            case "POSTED", "ORDER_RESTING", "ORDER_QUEUED" ->
                starts.putIfAbsent(new RequestName(event.accountId(), event.requestId()), createApplication(event));
            case "IMPORTED" -> lastImportsBySite.put(event.eventId().origin(), event);
            case "MASS_CANCELLED" -> {
                earliestTimestampsByMassCancel.merge(
                        new RequestName(event.accountId(), event.requestId()),
                        computeAcceptanceTimestamp(event),
                        Math::min);
                List<Application> massCancels = massCancelsByScope.computeIfAbsent(scope, _ -> new ArrayList<>());
                if (massCancels.stream().noneMatch(earlier -> earlier.event().requestId() == event.requestId())) {
                    massCancels.add(createApplication(event));
                }
            }
            case "ACCOUNT_WITHDRAWN" ->
                withdrawalsByAccount
                        .computeIfAbsent(event.accountId(), _ -> new ArrayList<>())
                        .add(event);
            case "MASS_CANCEL_ACCEPTED" ->
                rules3MassCancelsByScope
                        .computeIfAbsent(scope, _ -> new ArrayList<>())
                        .add(new Rules3MassCancel(event.requestId(), siteTimestamp));
            default -> {}
        }
    }

    private void checkLocalEvent(HistoryEvent event) {
        switch (event.type()) {
            case "FILL" -> {
                RequestName posting = new RequestName(event.postingAccountId(), event.postingRequestId());
                checkFill(event, new RequestName(event.accountId(), event.requestId()));
                checkFill(event, posting);
                checkNotCovered(event, posting, postingCloses);
            }
            case "POSTED", "ORDER_RESTING" ->
                checkRules3Coverage(
                        event, new RequestName(event.accountId(), event.requestId()), /* maxDelayNanos= */ 0);
            case "CANCEL_PENDING", "CANCELLED", "ORDER_CANCELLED" -> checkTargetPrecedes(event);
            case "POSTINGS_WITHDRAWN" -> postingCloses.add(createApplication(event));
            default -> {}
        }
    }

    private void checkFill(HistoryEvent fill, RequestName party) {
        for (Scope scope : listScopes(party.accountId(), fill)) {
            checkNotCovered(fill, party, massCancelsByScope.getOrDefault(scope, List.of()));
        }
        checkRules3Coverage(fill, party, MAX_RULES_3_DELAY_NANOS);
        checkNotWithdrawn(fill, party);
    }

    private void checkNotWithdrawn(HistoryEvent fill, RequestName party) {
        Application start = starts.get(party);
        List<HistoryEvent> withdrawals = withdrawalsByAccount.get(party.accountId());
        if (start != null && withdrawals != null) {
            int origin = start.event().eventId().origin();
            long timestamp = start.event().timestamp();
            findings.verifyRule(
                    Rule.MASS_CANCEL_IS_COMPLETE,
                    withdrawals.stream()
                            .noneMatch(event -> timestamp < event.book().getWithdrawalLimit(origin)),
                    () -> fill + " follows an ACCOUNT_WITHDRAWN event that covers " + start.event());
        }
    }

    private void checkNotCovered(HistoryEvent fill, RequestName party, List<Application> massCancels) {
        Application start = starts.get(party);
        if (start != null && !massCancels.isEmpty()) {
            findings.verifyRule(
                    Rule.MASS_CANCEL_IS_COMPLETE,
                    massCancels.stream().noneMatch(massCancel -> isCovered(start, massCancel)),
                    () -> fill + " follows a mass cancel or close that covers " + start.event());
        }
    }

    /** Another site may have opened again before this one learnt of a close, so a close is checked for this site's postings. */
    private boolean isCovered(Application start, Application massCancel) {
        RequestName name = new RequestName(
                massCancel.event().accountId(), massCancel.event().requestId());
        long acceptanceTimestamp = computeAcceptanceTimestamp(massCancel.event());
        if (start.event().type().equals("POSTED")
                && RequestIdOrder.isEarlier(name.requestId(), start.event().requestId())) {
            // A site that has applied a repeat first resumes a held posting once it has applied the earlier copy.
            acceptanceTimestamp = earliestTimestampsByMassCancel.getOrDefault(name, acceptanceTimestamp);
        }
        long leadNanos = start.event().timestamp() - acceptanceTimestamp;
        if (isLocal(start.event())) {
            return start.sequence() < massCancel.sequence() && leadNanos <= MAX_CLOCK_DIFFERENCE_NANOS;
        }
        List<HistoryEvent> copies = copiesByMassCancel.get(name);
        return leadNanos <= MAX_CLOCK_DIFFERENCE_NANOS
                && copies != null
                && copies.stream().noneMatch(start.causes()::containsEvent);
    }

    /** A lower id may be that of a request which the same session had in flight. */
    private void checkTargetPrecedes(HistoryEvent cancel) {
        Application start =
                starts.get(new RequestName(cancel.accountId(), cancel.book().targetRequestId()));
        if (start == null) {
            return;
        }
        List<HistoryEvent> copies = copiesByMassCancel.get(new RequestName(cancel.accountId(), cancel.requestId()));
        if (copies != null && start.event().requestId() > cancel.requestId()) {
            findings.verifyRule(
                    Rule.MASS_CANCEL_SPARES_LATER_ONES,
                    copies.stream()
                            .anyMatch(copy -> start.event().timestamp() - computeAcceptanceTimestamp(copy)
                                    <= MAX_CLOCK_DIFFERENCE_NANOS),
                    () -> cancel + " ends " + start.event() + ", which is stamped over 1 s after " + copies);
        }
        if (!isLocal(start.event())) {
            return;
        }
        for (Scope scope : listScopes(cancel.accountId(), cancel)) {
            massCancelsByScope.getOrDefault(scope, List.of()).stream()
                    .filter(massCancel -> massCancel.event().requestId() == cancel.requestId())
                    .forEach(massCancel -> findings.verifyRule(
                            Rule.MASS_CANCEL_SPARES_LATER_ONES,
                            start.sequence() < massCancel.sequence()
                                    || start.event().requestId() < cancel.requestId(),
                            () -> cancel + " ends " + start.event() + ", which follows " + massCancel.event()));
        }
    }

    private void checkRules3Coverage(HistoryEvent event, RequestName request, long maxDelayNanos) {
        for (Scope scope : listScopes(request.accountId(), event)) {
            for (Rules3MassCancel massCancel : rules3MassCancelsByScope.getOrDefault(scope, List.of())) {
                findings.verifyRule(
                        Rule.MASS_CANCEL_IS_COMPLETE,
                        request.requestId() >= massCancel.requestId()
                                || event.timestamp() <= massCancel.siteTimestamp() + maxDelayNanos,
                        () -> event + " follows " + massCancel);
            }
        }
    }

    private Application createApplication(HistoryEvent event) {
        return new Application(
                event,
                sequence,
                new CausalPast(event, lastImportsBySite.get(event.eventId().origin())));
    }

    private boolean isLocal(HistoryEvent event) {
        return event.eventId().origin() == site;
    }

    static long computeAcceptanceTimestamp(HistoryEvent massCancel) {
        return massCancel.timestamp()
                - TimeUnit.MILLISECONDS.toNanos(massCancel.book().ageMillis());
    }

    private static Map<RequestName, List<HistoryEvent>> groupCopies(List<HistoryEvent> history) {
        return history.stream()
                .filter(event -> event.type().equals("MASS_CANCELLED"))
                .collect(Collectors.groupingBy(event -> new RequestName(event.accountId(), event.requestId())));
    }

    private static List<Scope> listScopes(int accountId, HistoryEvent event) {
        return List.of(
                new Scope(accountId, event.book().instrumentId()), new Scope(accountId, Protocol.ALL_INSTRUMENTS));
    }
}
