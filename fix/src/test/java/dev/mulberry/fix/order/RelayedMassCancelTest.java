package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The gateway restarts after another site has accepted a mass cancel, which the session's own site has yet to answer. */
class RelayedMassCancelTest implements VenueSession {
    private static final Instrument BOND = new Instrument(0, "BOND", 0);
    private static final Instrument NOTE = new Instrument(1, "NOTE", 0);

    private final List<Request> sentRequests = new ArrayList<>();
    private final Map<Long, Duration> agesByRequestId = new HashMap<>();
    private final Path directory;
    private OrderStore orders;
    private long lastRequestId;

    RelayedMassCancelTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @Test
    void onlyTheRelayedMassCancelAndThoseThatItSupersedesHaveAnAge() throws Exception {
        runGateway(requests -> {
            List.of("superseded", "relayed", "later")
                    .forEach(clOrdId -> requests.sendMassCancel(clOrdId, null, null, null));
            PagedTasks.runAllPages(requests.recordMassCancelRelay(MassCancel.ofAllInstruments(2)));
        });
        Thread.sleep(20);

        runGateway(RelayedMassCancelTest::resumeRequests);

        assertThat(agesByRequestId).containsOnlyKeys(1L, 2L);
        assertThat(agesByRequestId.values()).allMatch(age -> age.toMillis() >= 19);
        assertThat(sentRequests).map(Request::requestId).containsExactly(1L, 2L, 3L);
    }

    @Test
    void massCancelThatItsOwnSiteAcceptedKeepsItsAgeAndIsResentForItsAnswer() throws Exception {
        runGateway(requests -> {
            requests.sendMassCancel("accepted", null, null, null);
            requests.recordMassCancelAcceptance(1);
        });
        Thread.sleep(20);

        runGateway(RelayedMassCancelTest::resumeRequests);

        Duration age = agesByRequestId.remove(1L);
        assertThat(age).isGreaterThanOrEqualTo(Duration.ofMillis(19));
        assertThat(sentRequests).containsExactly(MassCancel.ofAllInstruments(1));

        runGateway(requests -> {
            requests.recordMassCancelAcceptance(1);
            requests.recordMassCancelAnswer(1);
            resumeRequests(requests);
        });

        assertThat(agesByRequestId.get(1L)).isGreaterThanOrEqualTo(age);
        assertThat(sentRequests).isEmpty();
    }

    /** Without a relay, the session's own site may have refused the posting and run the mass cancel. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unansweredPostingThatItCoversIsCancelledInsteadOfResent(boolean relayed) throws IOException {
        runGateway(requests -> {
            sendPosting(requests, "covered", BOND);
            sendPosting(requests, "other", NOTE);
            requests.sendMassCancel("relayed", BOND, null, null);
            sendPosting(requests, "later", BOND);
            if (relayed) {
                PagedTasks.runAllPages(requests.recordMassCancelRelay(new MassCancel(3, BOND)));
            }
        });

        runGateway(RelayedMassCancelTest::resumeRequests);

        assertThat(sentRequests).noneMatch(Post.class::isInstance);
        assertThat(sentRequests).anyMatch(request -> request instanceof Cancel cancel && cancel.targetRequestId() == 1);
    }

    /** The session's own site ran the posting after the relay, so a mass cancel with the relay's age spares it. */
    @Test
    void postingThatItCoversAndThatWasAnsweredAfterTheRelayIsCancelled() throws IOException {
        runGateway(requests -> {
            sendPosting(requests, "covered", BOND);
            sendPosting(requests, "other", NOTE);
            requests.sendMassCancel("relayed", BOND, null, null);
            sendPosting(requests, "later", BOND);
            PagedTasks.runAllPages(requests.recordMassCancelRelay(new MassCancel(3, BOND)));
            List.of(1L, 2L, 4L).forEach(orders::closeRequest);
        });

        runGateway(RelayedMassCancelTest::resumeRequests);

        assertThat(sentRequests).containsExactly(new MassCancel(3, BOND), new Cancel(lastRequestId, BOND, 1));
    }

    @ExpectedToFail("the directory is the same as after a crash before the relay, which needs a copy without an age")
    @Test
    void massCancelWhoseRelayWasAcceptedButNotStoredHasAnAge() throws IOException {
        runGateway(requests -> requests.sendMassCancel("relayed", null, null, null));

        runGateway(RelayedMassCancelTest::resumeRequests);

        assertThat(agesByRequestId).containsOnlyKeys(1L);
    }

    @Override
    public LogonDetails getLogon() {
        return new LogonDetails(1, AccountRole.DEALER, 0, 3, 1);
    }

    @Override
    public long nextRequestId() {
        return ++lastRequestId;
    }

    @Override
    public void send(Request request, Duration age) {
        sentRequests.add(request);
    }

    @Override
    public void repeatMassCancel(MassCancel massCancel, Duration age) {
        if (!sentRequests.contains(massCancel)) {
            agesByRequestId.put(massCancel.requestId(), age);
        }
    }

    @Override
    public CompletableFuture<List<Report>> getRequestStatus(Instrument instrument, long requestId) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<List<PostingQuota>> getQuota(Instrument instrument) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<List<Integer>> getPendingSites(EventId event) {
        return new CompletableFuture<>();
    }

    /** Opens the store, runs {@code step} until it has released its output, and closes the store. */
    private void runGateway(Consumer<VenueRequests> step) throws IOException {
        sentRequests.clear();
        try (Store store = new Store(directory)) {
            EmbeddedChannel channel = new EmbeddedChannel();
            GroupCommit commit = new GroupCommit(store, channel.eventLoop());
            MemoryBudget.Share memory = new MemoryBudget(Long.MAX_VALUE).openShare(_ -> {});
            CompletableFuture<Boolean> durable = new CompletableFuture<>();
            commit.runStep(() -> {
                orders = new OrderStore(store, "session");
                step.accept(new VenueRequests(this, orders, commit, memory));
                commit.deferOutput(() -> durable.complete(true));
            });
            channel.runPendingTasks();
            CompletableFuture.anyOf(durable, commit.getTermination()).join();
        }
    }

    private static void resumeRequests(VenueRequests requests) {
        PagedTasks.runAllPages(requests.resumeOpenRequests(_ -> {}, _ -> {}));
    }

    private static void sendPosting(VenueRequests requests, String clOrdId, Instrument instrument) {
        requests.sendNewOrder(
                clOrdId, new Terms(instrument, Side.BUY, 99, 100, 0, TimeInForce.DAY), null, 0, Duration.ZERO);
    }
}
