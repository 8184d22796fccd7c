package dev.mulberry.simulator.workload;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.CommittedLogs;
import dev.mulberry.simulator.check.SubscriptionChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the history with the client library, and now and then resumes within a batch at another site. */
public final class SimulatedSubscriber {
    private static final int BATCHES_PER_RESTART = 20;

    private final Cluster cluster;
    private final Account account;
    private final SubscriptionChecker checker;
    private final Supplier<String> siteChooser;
    private SessionDriver driver;
    private EventToken token;
    private boolean expired;

    public SimulatedSubscriber(Cluster cluster, CommittedLogs logs, Account account, Supplier<String> siteChooser) {
        this.cluster = cluster;
        this.account = account;
        this.siteChooser = siteChooser;
        checker = new SubscriptionChecker(logs, account);
        driver = new SessionDriver(cluster, 0, account.name(), new CloseListener());
        token = EventToken.ofBeginning(cluster.getSettings().shardCount());
    }

    /** Moves the session, and with it any open subscription. The library never leaves a lost site by itself. */
    public void moveToAnySite() {
        int site = NodeId.parseSiteName(siteChooser.get());
        if (driver.isClosed()) {
            driver = new SessionDriver(cluster, site, account.name(), new CloseListener());
        } else {
            driver.moveToSite(site, MovePolicy.ACCEPT_OLDER_STATE);
        }
    }

    public void subscribeAtAnySite() {
        moveToAnySite();
        HistorySource source =
                new SimulatedHistorySource(cluster, () -> driver, account.role() == AccountRole.OPERATOR);
        requestBatch(EventSubscription.open(source, EventToken.parse(token.toString()), EventFilter.ALL));
    }

    /**
     * Checks the deliveries so far, and describes an event that has yet to arrive, unless retention overtook the
     * subscriber.
     */
    public Optional<String> findMissingEvent() {
        List<String> missingEvents = IntStream.range(0, cluster.getSettings().shardCount())
                .mapToObj(checker::findMissingEvent)
                .flatMap(Optional::stream)
                .toList();
        return expired ? Optional.empty() : missingEvents.stream().findFirst();
    }

    /** The result is handled in a step of its own, because a future would swallow a violation. */
    private void requestBatch(EventSubscription subscription) {
        var _ = subscription
                .nextBatch()
                .whenComplete((batch, failure) -> cluster.getScheduler().schedule(Duration.ZERO, () -> {
                    if (failure == null && consumeBatch(batch)) {
                        requestBatch(subscription);
                        return;
                    }
                    if (failure != null) {
                        checkFailure(failure);
                    }
                    subscription.close();
                    if (!expired) {
                        subscribeAtAnySite();
                    }
                }));
    }

    /** Returns false if it stopped within the batch, as a process that crashes does. */
    private boolean consumeBatch(HistoryBatch batch) {
        RandomGenerator random = cluster.getScheduler().getRandom();
        boolean restarts = random.nextInt(BATCHES_PER_RESTART) == 0;
        int eventCount = restarts
                ? random.nextInt(batch.events().size() + 1)
                : batch.events().size();
        for (HistoryPage.Event event : batch.events().subList(0, eventCount)) {
            checker.onEvent(event.eventId());
            token = token.withEvent(event.eventId());
        }
        token = restarts ? token : batch.token();
        cluster.getRecorder()
                .recordOccurrence(restarts ? "subscriber.restarts" : "subscriber.batches", token.cursors());
        return !restarts;
    }

    private void checkFailure(Throwable failure) {
        Reason reason = failure instanceof MulberryException refusal ? refusal.getReason() : Reason.NONE;
        cluster.getRecorder().recordOccurrence("subscriber.failures." + reason, failure);
        expired = reason == Reason.HISTORY_EXPIRED && cluster.getSettings().mayArchive(0, Long.MAX_VALUE);
        require(
                expired || Protocol.isTransient(reason) || reason == Reason.SITE_RETIRED,
                "the subscription failed: %s",
                failure);
    }

    /** Only retention may end the session, by archiving the position of its report stream. */
    private final class CloseListener implements SessionListener {
        @Override
        public void onClosed(@Nullable MulberryException cause) {
            cluster.getRecorder().recordOccurrence("subscriber.closed_sessions", String.valueOf(cause));
            require(
                    cause != null
                            && cause.getReason() == Reason.HISTORY_EXPIRED
                            && cluster.getSettings().mayArchive(0, Long.MAX_VALUE),
                    "the subscriber's session was closed: %s",
                    String.valueOf(cause));
        }
    }
}
