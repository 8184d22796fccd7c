package dev.mulberry.audit.check;

import dev.mulberry.audit.check.MassCancelModel.MassCancel;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Checks one site's fills and cancels against the {@link MassCancelModel} and the ACCOUNT_WITHDRAWN events that it has
 * applied.
 */
final class MassCancelCheck implements SiteReplay.Listener {
    private final int site;
    private final ShardRecord shard;
    private final MassCancelModel model;
    private final Findings findings;
    private final Set<MassCancel> appliedMassCancels = new HashSet<>();
    private final Set<EventId> appliedWithdrawalIds = new HashSet<>();

    MassCancelCheck(int site, ShardRecord shard, MassCancelModel model, Findings findings) {
        this.site = site;
        this.shard = shard;
        this.model = model;
        this.findings = findings;
    }

    /**
     * An accepted mass cancel is in the history, unless a later one of its session has superseded it or a site is lost.
     */
    static void checkAcceptances(ShardRecord shard, MassCancelModel model, Findings findings) {
        for (SessionLog session : shard.sessions()) {
            Map<Long, Request> massCancelsById = new LinkedHashMap<>();
            Set<Long> acceptedIds = new LinkedHashSet<>();
            for (Observation observation : session.observations()) {
                if (observation instanceof Sent sent
                        && sent.request().isCancel()
                        && !(sent.request() instanceof Cancel)) {
                    massCancelsById.putIfAbsent(sent.request().requestId(), sent.request());
                } else if (observation instanceof Observation.MassCancelAccepted accepted) {
                    acceptedIds.add(accepted.requestId());
                }
            }
            List<Request> massCancels = List.copyOf(massCancelsById.values());
            for (int index = 0; index < massCancels.size(); index++) {
                Request request = massCancels.get(index);
                if (acceptedIds.contains(request.requestId())
                        && shard.incidents().retirements().isEmpty()) {
                    findings.verifyRule(
                            Rule.MASS_CANCEL_IS_COMPLETE,
                            massCancels.subList(index, massCancels.size()).stream()
                                    .filter(later -> later.requestId() >= request.requestId()
                                            && Objects.equals(later.instrument(), request.instrument()))
                                    .anyMatch(later -> model.hasCopy(getScope(session, later), later.requestId())),
                            () -> request + " of account " + session.accountId()
                                    + " is accepted, but no site has applied it");
                }
            }
        }
    }

    /** Returns whether this site has so far applied a mass cancel that may end {@code posting}. */
    boolean mayHaveEnded(PostingId posting) {
        return model.findStart(posting).stream()
                .anyMatch(start -> model.findMassCancels(start)
                        .anyMatch(massCancel ->
                                appliedMassCancels.contains(massCancel) && model.mayEnd(massCancel, start)));
    }

    @Override
    public void onEvent(HistoryEvent event) {
        boolean isLocal = event.eventId().origin() == site;
        switch (event.type()) {
            case "MASS_CANCEL_APPLIED", "MASS_CANCELLED" ->
                model.findByCopy(event).ifPresent(appliedMassCancels::add);
            case String type
            when type.equals("POSTINGS_WITHDRAWN") && isLocal ->
                model.findByCopy(event).ifPresent(appliedMassCancels::add);
            case "ACCOUNT_WITHDRAWN" -> appliedWithdrawalIds.add(event.eventId());
            case String _ when isLocal -> checkLocalEvent(event);
            default -> {}
        }
    }

    private void checkLocalEvent(HistoryEvent event) {
        switch (event.type()) {
            case "FILL" -> {
                model.findStart(PostingId.ofRequest(event)).ifPresent(start -> checkFill(event, start));
                model.findStart(PostingId.ofFill(event)).ifPresent(start -> checkFill(event, start));
            }
            case "CANCEL_PENDING", "CANCELLED", "ORDER_CANCELLED" ->
                model.findStart(PostingId.ofTarget(event)).ifPresent(start -> checkCancel(event, start));
            default -> {}
        }
    }

    private void checkFill(HistoryEvent fill, CausalPast start) {
        List<MassCancel> massCancels = model.findMassCancels(start)
                .filter(appliedMassCancels::contains)
                .toList();
        boolean isWithdrawn = model.findWithdrawals(start.event())
                .anyMatch(withdrawal -> appliedWithdrawalIds.contains(withdrawal.eventId()));
        if (!massCancels.isEmpty() || isWithdrawn) {
            Optional<MassCancel> cause = massCancels.stream()
                    .filter(massCancel -> model.mustEnd(massCancel, start))
                    .findFirst();
            findings.verifyRule(
                    Rule.MASS_CANCEL_IS_COMPLETE,
                    cause.isEmpty() && !isWithdrawn,
                    () -> fill + " follows " + cause.map(Object::toString).orElse("an ACCOUNT_WITHDRAWN event")
                            + ", which ends " + start.event());
        }
    }

    /** The cancel events of a close or disable have the request id 0. */
    private void checkCancel(HistoryEvent cancel, CausalPast start) {
        boolean isUnsolicited = cancel.requestId() == 0;
        List<MassCancel> causes = model.findMassCancels(start)
                .filter(massCancel -> isUnsolicited ? massCancel.id < 0 : massCancel.id == cancel.requestId())
                .toList();
        if (!causes.isEmpty()) {
            findings.verifyRule(
                    isUnsolicited ? Rule.CLOSE_RUNS_ONCE : Rule.MASS_CANCEL_SPARES_LATER_ONES,
                    causes.stream().anyMatch(massCancel -> model.mayEnd(massCancel, start))
                            || (isUnsolicited
                                    ? hasOtherCause(start.event())
                                    : mayBeNamed(start.event(), cancel.requestId())),
                    () -> cancel + " ends " + start.event() + ", which follows " + causes);
        }
    }

    /**
     * The venue also cancels for a disconnection, a delisting, and the retirement of the site of a posting with a
     * suspension timeout. Another site's cancel can arrive ahead of its cause.
     */
    private boolean hasOtherCause(HistoryEvent start) {
        return model.findWithdrawals(start).findAny().isPresent()
                || shard.incidents()
                        .delistedInstrumentIds()
                        .contains(start.book().instrumentId())
                || (start.book().suspendAfterMillis() > 0
                        && shard.wasRetired(start.eventId().origin()));
    }

    /**
     * A mass cancel names the lower ids that its session has sent. The sessions of the FIX gateway have no log here.
     */
    private boolean mayBeNamed(HistoryEvent start, long massCancelId) {
        return start.requestId() < massCancelId
                && shard.sessions().stream()
                        .filter(session -> session.accountId() == start.accountId() && hasSent(session, massCancelId))
                        .allMatch(session -> hasSent(session, start.requestId()));
    }

    private static boolean hasSent(SessionLog session, long requestId) {
        return session.observations().stream()
                .anyMatch(observation ->
                        observation instanceof Sent sent && sent.request().requestId() == requestId);
    }

    private static MassCancelModel.Scope getScope(SessionLog session, Request massCancel) {
        Instrument instrument = massCancel.instrument();
        return new MassCancelModel.Scope(
                session.accountId(), instrument == null ? Protocol.ALL_INSTRUMENTS : instrument.id());
    }
}
