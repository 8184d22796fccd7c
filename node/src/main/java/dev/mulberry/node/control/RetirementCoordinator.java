package dev.mulberry.node.control;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides a retirement by a two-phase commit of the two surviving sites' control groups. Shards act only on the
 * decision.
 *
 * <ol>
 *   <li>The operator's site logs a {@link RetirementProposal}, and checks that all shards of both survivors can vote.
 *   <li>The other survivor logs its consent, which binds it until it imports the outcome.
 *   <li>The operator's site logs the retire order if it has imported that consent in time, and otherwise withdraws the
 *       proposal. A new leader withdraws its predecessor's.
 *   <li>The other survivor imports the order, which decides it. Until then it is {@link ProvisionalRetirements
 *       provisional}.
 * </ol>
 *
 * <p>If no outcome arrives, the other two may retire the operator's site, and {@link ChangeExchange} then imports no
 * order from it. Retirements of two different sites have a survivor in common, so at most one of them is decided.
 * Confined to the control loop.
 */
final class RetirementCoordinator implements PeriodicService {
    private static final String CONSENT_COMMAND = "site.consent";
    private static final String ACCEPT_HISTORY_LOSS = "accept-history-loss";

    /** Outlasts an election. With the other timeouts, a command ends before its forward to the leader does. */
    private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(4);

    /** How long a join waits for the shards to complete the retirement. */
    private static final Duration LOG_CLOSURE_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration SURVEY_INTERVAL = Duration.ofMillis(250);
    private static final Duration CONSENT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /**
     * A consent excludes the proposer's own retirement for this long, so that concurrent commands do not void each
     * other's orders.
     */
    private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(15);

    private record Attempt(RetirementProposal proposal, CompletableFuture<ChangeResult> result) {}

    private record Waiter(BooleanSupplier condition, long expiryNanos, CompletableFuture<Boolean> isSatisfied) {}

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final ReferenceState state;
    private final ChangeExchange exchange;
    private final ChangeWriter writer;
    private final StatusCommands status;
    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable Attempt attempt;
    private @Nullable RetirementProposal observedConsent;
    private long consentExpiryNanos;
    private CompletableFuture<Long> cleanup = CompletableFuture.completedFuture(0L);

    RetirementCoordinator(
            NodeContext node,
            LoopContext loop,
            ControlLoop control,
            ReferenceState state,
            ChangeExchange exchange,
            ChangeWriter writer,
            StatusCommands status) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        this.state = state;
        this.exchange = exchange;
        this.writer = writer;
        this.status = status;
    }

    void registerCommands(CommandServer server) {
        server.registerCommand("site.retire", Scope.SITE_LEADER, this::retireSite);
        server.registerCommand("site.join", Scope.SITE_LEADER, this::joinSite);
        server.registerCommand(CONSENT_COMMAND, Scope.SITE_LEADER, (_, rows) -> grantConsent(rows.getFirst()));
        status.addProblemSource(() -> RetirementProposal.findOpenConsent(state, node.getSite()).stream()
                .map(consent -> describeConsent(consent) + ".")
                .toList());
    }

    @Override
    public long poll() {
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        RetirementProposal consent =
                RetirementProposal.findOpenConsent(state, node.getSite()).orElse(null);
        if (!Objects.equals(consent, observedConsent)) {
            observedConsent = consent;
            consentExpiryNanos = nowNanos + OUTCOME_TIMEOUT.toNanos();
        }
        for (Waiter waiter : List.copyOf(waiters)) {
            boolean isSatisfied = waiter.condition().getAsBoolean();
            if (isSatisfied || nowNanos >= waiter.expiryNanos()) {
                waiters.remove(waiter);
                waiter.isSatisfied().complete(isSatisfied);
            }
        }
        if (cleanup.isDone() && canWriteChanges() && !listObsoleteKeys().isEmpty()) {
            cleanup =
                    writer.commitEdit(false, changes -> listObsoleteKeys().forEach(key -> changes.putSetting(key, "")));
        }
        return waiters.isEmpty() ? NO_DEADLINE : nowNanos + POLL_INTERVAL.toNanos();
    }

    private CompletableFuture<ChangeResult> retireSite(Invocation invocation, List<Arguments> rows) {
        int target = VenueCommands.parseOtherSite(Arguments.requireOneRow(rows), node);
        boolean acceptsHistoryLoss = parseHistoryLossOption(rows.getFirst());
        if (attempt != null && !attempt.result().isDone()) {
            if (attempt.proposal().target() != target) {
                throw new CommandException(
                        Reason.UNAVAILABLE,
                        "a command to retire site "
                                + NodeId.formatSiteName(attempt.proposal().target()) + " is running");
            }
            return attempt.result();
        }
        RetirementProposal proposal = new RetirementProposal(
                target,
                node.getSite(),
                state.countSiteTransitions(),
                loop.getRandom().nextLong());
        long surveyExpiryNanos = loop.getTimeSource().getMonotonicNanos() + SURVEY_TIMEOUT.toNanos();
        attempt = new Attempt(
                proposal,
                writer.commitEdit(false, changes -> writeProposal(invocation, proposal, changes))
                        .thenCompose(_ -> obtainConsent(proposal, acceptsHistoryLoss, surveyExpiryNanos))
                        .thenCompose(obstacle -> commitOutcome(invocation, proposal, obstacle))
                        .thenCompose(result -> awaitDecision(proposal, result)));
        return attempt.result();
    }

    private static boolean parseHistoryLossOption(Arguments arguments) {
        String option = arguments.getText(1);
        if (!option.isEmpty() && !option.equals(ACCEPT_HISTORY_LOSS)) {
            throw new CommandException("the second argument must be empty or " + ACCEPT_HISTORY_LOSS + ": " + option);
        }
        return !option.isEmpty();
    }

    private CompletableFuture<ChangeResult> joinSite(Invocation invocation, List<Arguments> rows) {
        int target = VenueCommands.parseOtherSite(Arguments.requireOneRow(rows), node);
        return awaitClosedLogs(target, loop.getTimeSource().getMonotonicNanos() + LOG_CLOSURE_TIMEOUT.toNanos())
                .thenCompose(survey -> control.commitCommand(
                        Scope.SITE_LEADER, invocation, changes -> VenueCommands.joinSite(target, survey, changes)));
    }

    /**
     * Returns a future for the first survey that shows no incomplete retirement of {@code target}, or that ends after
     * {@code expiryNanos}.
     */
    private CompletableFuture<SiteLinkSurvey> awaitClosedLogs(int target, long expiryNanos) {
        return surveySurvivors(target).thenCompose(survey -> {
            SiteState current = state.getData().getSiteState(target);
            return !current.retired()
                            || survey.areLogsClosed(target, current.incarnation())
                            || loop.getTimeSource().getMonotonicNanos() >= expiryNanos
                    ? CompletableFuture.completedFuture(survey)
                    : waitUntil(() -> false, SURVEY_INTERVAL).thenCompose(_ -> awaitClosedLogs(target, expiryNanos));
        });
    }

    private CompletableFuture<SiteLinkSurvey> surveySurvivors(int target) {
        return status.surveyLinks(node.getTopology().getNodeIds().stream()
                .filter(nodeId -> NodeId.getSite(nodeId) != target)
                .toList());
    }

    private void writeProposal(Invocation invocation, RetirementProposal proposal, ChangeSet changes) {
        if (isDecided(invocation, proposal)) {
            return;
        }
        if (state.getLog().containsChange(getFailureId(invocation))) {
            throw new CommandException(Reason.UNAVAILABLE, "the command failed before it was resent. Nothing changed");
        }
        requireNoConflict(proposal);
        changes.putSetting(RetirementProposal.getProposalKey(node.getSite()), proposal.formatValue());
    }

    /** Returns a future for the reason why the consent is missing, if it is known. The future does not fail. */
    private CompletableFuture<Optional<String>> obtainConsent(
            RetirementProposal proposal, boolean acceptsHistoryLoss, long surveyExpiryNanos) {
        if (!proposal.isOpen(state)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return surveySurvivors(proposal.target()).thenCompose(survey -> {
            Optional<String> obstacle = findObstacle(survey, proposal)
                    .or(() -> acceptsHistoryLoss ? Optional.empty() : survey.findHistoryLoss(proposal.target()));
            if (obstacle.isEmpty()) {
                return requestConsent(proposal);
            }
            return loop.getTimeSource().getMonotonicNanos() >= surveyExpiryNanos
                    ? CompletableFuture.completedFuture(obstacle)
                    : waitUntil(() -> false, SURVEY_INTERVAL)
                            .thenCompose(_ -> obtainConsent(proposal, acceptsHistoryLoss, surveyExpiryNanos));
        });
    }

    private Optional<String> findObstacle(SiteLinkSurvey survey, RetirementProposal proposal) {
        int thirdSite = getThirdSite(proposal);
        int incarnation = state.getData().getSiteState(thirdSite).incarnation();
        return survey.findRetirementObstacle(proposal.target())
                .or(() -> incarnation == 0 || survey.areLogsClosed(thirdSite, incarnation - 1)
                        ? Optional.empty()
                        : Optional.of("the logs of the predecessor of site " + NodeId.formatSiteName(thirdSite)
                                + " are not closed"));
    }

    private CompletableFuture<Optional<String>> requestConsent(RetirementProposal proposal) {
        int thirdSite = getThirdSite(proposal);
        return control.callSiteLeader(
                        thirdSite,
                        CONSENT_TIMEOUT,
                        CONSENT_COMMAND,
                        proposal.formatValue(),
                        Integer.toString(EntryWriter.MAX_RULES_VERSION))
                .thenCompose(_ -> waitUntil(
                        () -> proposal.hasConsent(state.getData(), thirdSite) || !proposal.isOpen(state),
                        CONSENT_TIMEOUT))
                .handle((_, failure) -> Optional.ofNullable(failure)
                        .map(Throwable::getCause)
                        .map(cause -> describeRefusal(thirdSite, (CommandException) cause)));
    }

    /** The outcome depends only on this site's log, so a failure that is reported is final. */
    private CompletableFuture<ChangeResult> commitOutcome(
            Invocation invocation, RetirementProposal proposal, Optional<String> obstacle) {
        String targetName = NodeId.formatSiteName(proposal.target());
        return control.commitEdit(Scope.SITE_LEADER, invocation.operatorId(), changes -> {
                    int incarnation =
                            changes.getData().getSiteState(proposal.target()).incarnation();
                    if (state.getLog().containsChange(invocation.commandId())) {
                        return invocation.command() + " was applied before the command was resent";
                    }
                    Optional<String> refusal =
                            isDecided(invocation, proposal) ? Optional.empty() : findRefusal(proposal, obstacle);
                    if (refusal.isPresent()) {
                        changes.completeCommand(getFailureId(invocation));
                        return "retiring site " + targetName + " needs both other sites, but " + refusal.get()
                                + ". Nothing changed";
                    }
                    if (!isDecided(invocation, proposal)) {
                        changes.putSetting(
                                ProvisionalRetirements.getKey(node.getSite(), proposal.target()),
                                proposal.formatValue());
                    }
                    changes.setSiteState(proposal.target(), new SiteState(incarnation, true));
                    changes.completeCommand(invocation.commandId());
                    return "retired incarnation " + incarnation + " of site " + targetName;
                })
                .thenApply(result -> {
                    if (!state.getLog().containsChange(invocation.commandId())) {
                        throw new CommandException(Reason.UNAVAILABLE, result.summary());
                    }
                    return result;
                });
    }

    private CompletableFuture<ChangeResult> awaitDecision(RetirementProposal proposal, ChangeResult result) {
        return waitUntil(
                        () -> !ProvisionalRetirements.isProvisional(state.getData(), node.getSite(), proposal.target()),
                        CONSENT_TIMEOUT)
                .thenApply(isDecided -> {
                    if (!isDecided) {
                        throw new CommandException(
                                Reason.OUTCOME_UNKNOWN,
                                "site " + NodeId.formatSiteName(getThirdSite(proposal))
                                        + " has not acknowledged the order, which takes effect once it does; repeat the command");
                    }
                    return result;
                });
    }

    private Optional<String> findRefusal(RetirementProposal proposal, Optional<String> obstacle) {
        int thirdSite = getThirdSite(proposal);
        return findConflict(proposal).or(() -> {
            if (!proposal.isOpen(state)) {
                return Optional.of("another order or a change of leader interrupted the command");
            }
            return proposal.hasConsent(state.getData(), thirdSite)
                    ? Optional.empty()
                    : Optional.of(obstacle.orElse(
                            "the consent of site " + NodeId.formatSiteName(thirdSite) + " did not arrive"));
        });
    }

    /** {@code arguments} are the proposal and, from release 0.7.1, the newest rules version of its proposer. */
    private CompletableFuture<Long> grantConsent(Arguments arguments) {
        RetirementProposal proposal = RetirementProposal.parseValue(arguments.getText(0));
        SiteLinkSurvey.findReleaseObstacle(
                        proposal.proposer(), arguments.getNumber(1, "the rules version", Integer.MAX_VALUE, 0))
                .ifPresent(obstacle -> {
                    throw new CommandException(obstacle);
                });
        return waitUntil(() -> proposal.isOpen(state), CONSENT_TIMEOUT)
                .thenCompose(_ -> writer.commitEdit(false, changes -> {
                    requireNoConflict(proposal);
                    if (!proposal.isOpen(state)) {
                        throw new CommandException(
                                Reason.UNAVAILABLE, "proposal " + proposal.formatValue() + " is not open");
                    }
                    changes.putSetting(RetirementProposal.getConsentKey(node.getSite()), proposal.formatValue());
                }));
    }

    private void requireNoConflict(RetirementProposal proposal) {
        findConflict(proposal).ifPresent(conflict -> {
            throw new CommandException(conflict);
        });
    }

    /**
     * Returns the retirement of another site, decided or consented to, that keeps this site from supporting
     * {@code proposal}.
     */
    private Optional<String> findConflict(RetirementProposal proposal) {
        ReferenceData data = state.getData();
        for (int site = 0; site < data.getSiteCount(); site++) {
            if (site != proposal.target() && data.getSiteState(site).retired()) {
                return Optional.of("site " + NodeId.formatSiteName(site)
                        + " is retired; join its replacement before retiring another");
            }
        }
        return RetirementProposal.findOpenConsent(state, node.getSite())
                .filter(consent -> consent.target() != proposal.target() && !hasExpired(consent))
                .map(this::describeConsent);
    }

    private boolean hasExpired(RetirementProposal consent) {
        return consent.equals(observedConsent) && loop.getTimeSource().getMonotonicNanos() >= consentExpiryNanos;
    }

    private String describeConsent(RetirementProposal consent) {
        return "site " + NodeId.formatSiteName(node.getSite()) + " has consented to retire site "
                + NodeId.formatSiteName(consent.target()) + ", and needs a link to site "
                + NodeId.formatSiteName(consent.proposer())
                + " to learn the outcome. If that site is lost, it can be retired "
                + OUTCOME_TIMEOUT.toSeconds() + " s after the consent";
    }

    private static String describeRefusal(int site, CommandException refusal) {
        return "site " + NodeId.formatSiteName(site) + " did not consent: " + refusal.getDetail();
    }

    private boolean isDecided(Invocation invocation, RetirementProposal proposal) {
        return state.getLog().containsChange(invocation.commandId())
                || state.getData().getSiteState(proposal.target()).retired();
    }

    /** Returns the id of the change that records the command's failure, so that a delayed copy fails too. */
    private static long getFailureId(Invocation invocation) {
        return ~invocation.commandId();
    }

    private static int getThirdSite(RetirementProposal proposal) {
        return Sites.getThirdSite(proposal.proposer(), proposal.target());
    }

    private boolean canWriteChanges() {
        return control.getControlReplica().isLeader()
                && state.isInstallationComplete()
                && !state.isBlocked()
                && !state.getData().isOwnInstallationRetired();
    }

    /**
     * Returns the keys of this site's proposal if no command waits for it, of its consent if that no longer binds, and
     * of its settled orders.
     */
    private List<String> listObsoleteKeys() {
        List<String> keys = new ArrayList<>();
        if (attempt == null || attempt.result().isDone()) {
            keys.add(RetirementProposal.getProposalKey(node.getSite()));
        }
        if (RetirementProposal.findOpenConsent(state, node.getSite()).isEmpty()) {
            keys.add(RetirementProposal.getConsentKey(node.getSite()));
        }
        for (int target = 0; target < state.getData().getSiteCount(); target++) {
            String key = ProvisionalRetirements.getKey(node.getSite(), target);
            String value = state.getData().getSettings().get(key);
            if (value != null && isOrderSettled(RetirementProposal.parseValue(value))) {
                keys.add(key);
            }
        }
        keys.retainAll(state.getData().getSettings().keySet());
        return keys;
    }

    /**
     * Returns whether the order was lost in a change of leader, or the other survivor holds it. That site's own
     * retirement implies that it did, since the target's logs must be closed first.
     */
    private boolean isOrderSettled(RetirementProposal proposal) {
        int thirdSite = getThirdSite(proposal);
        return state.countSiteTransitions() == proposal.siteTransitionCount()
                || exchange.getSiteTransitionCount(thirdSite) > proposal.siteTransitionCount()
                || state.getData().getSiteState(thirdSite).retired();
    }

    private CompletableFuture<Boolean> waitUntil(BooleanSupplier condition, Duration timeout) {
        Waiter waiter = new Waiter(
                condition, loop.getTimeSource().getMonotonicNanos() + timeout.toNanos(), new CompletableFuture<>());
        waiters.add(waiter);
        loop.wake();
        return waiter.isSatisfied();
    }
}
