package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SECRET;
import static dev.mulberry.protocol.ReportType.FILL;
import static dev.mulberry.protocol.ReportType.POSTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.feed.codec.FeedBatchDecoder;
import dev.mulberry.node.gateway.FakeClient.Report;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.DigestQueryEncoder;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.HistoryQueryEncoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.InstrumentQueryEncoder;
import dev.mulberry.protocol.LogoutDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.OperatorRequestEncoder;
import dev.mulberry.protocol.QuotaQueryEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestStatusQueryEncoder;
import dev.mulberry.protocol.ShardLeadersDecoder;
import dev.mulberry.protocol.ShardLeadersQueryEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest extends VenueFixture {
    /** One valid message of each kind that a client can send after its logon. */
    private static final List<Consumer<FakeClient>> MESSAGES = List.of(
            client -> client.subscribeFromStart(),
            client -> client.subscribe(0, true),
            client -> client.buy(1, 2, 1),
            client -> client.post(2, 2, 1),
            client -> client.cancel(3, 0, 1),
            client -> client.queryBook(0, 0),
            client -> client.queryBook(0, 10),
            client -> client.sendMessage(
                    new AmendEncoder(),
                    amend -> amend.requestId(4).targetRequestId(1).price(1)),
            client -> client.sendMessage(
                    new MassCancelEncoder(), request -> request.requestId(5).instrumentId(-1)),
            client -> client.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(1)),
            client -> client.sendMessage(new ShardLeadersQueryEncoder(), query -> query.queryId(1)),
            client -> client.sendMessage(new InstrumentQueryEncoder(), query -> query.symbol("BOND0")),
            client -> client.sendMessage(new RequestStatusQueryEncoder(), query -> query.requestId(1)),
            client -> client.sendMessage(new QuotaQueryEncoder(), query -> query.queryId(1)),
            client -> client.sendMessage(new DigestQueryEncoder(), query -> query.queryId(1)),
            client -> client.sendMessage(
                    new HistoryQueryEncoder(),
                    query -> query.view(HistoryView.LIVE).maxEventCount(9)),
            client -> client.sendMessage(
                    new OperatorRequestEncoder(),
                    request ->
                            request.last(BooleanType.TRUE).commandName("halt").putBody(new byte[1], 0, 1)));

    @Test
    void sendsAnUnauthenticatedClientNothingButALogout() {
        for (Consumer<FakeClient> message : MESSAGES) {
            FakeClient anonymous = venue.openConnection("a1");
            FakeClient wrongSecret = venue.openConnection("a1").logOn("dealer-1", "wrong");
            FakeClient unknownAccount = venue.openConnection("a1").logOn("nobody", SECRET);
            for (FakeClient client : List.of(anonymous, wrongSecret, unknownAccount)) {
                message.accept(client);
                venue.runMillis(10);
                assertThat(client.getTemplateIds()).containsExactly(LogoutDecoder.TEMPLATE_ID);
                assertThat(client.closed).isTrue();
            }
            assertThat(wrongSecret.details).isEqualTo(unknownAccount.details);
        }
        assertThat(dealer.getReportTypes()).containsExactly(POSTED);
    }

    @Test
    void letsNoDealerSeeOrChangeAnotherDealersPosting() {
        FakeClient otherDealer =
                venue.openConnection("a1").logOn("dealer-2", SECRET).subscribeFromStart();
        MESSAGES.subList(2, MESSAGES.size()).forEach(message -> message.accept(otherDealer));
        venue.runMillis(100);
        buyUnits(trader, 1, 1);
        assertThat(dealer.getReportTypes()).containsExactly(POSTED, FILL);
        assertThat(otherDealer.reports).extracting(Report::accountId).containsOnly(2);
        assertThat(otherDealer.details).contains("only an operator can run commands");
    }

    @Test
    void refusesADropCopyToADealerAndTradingToAnOperator() {
        FakeClient otherDealer =
                venue.openConnection("a1").logOn("dealer-2", SECRET).subscribe(0, true);
        FakeClient operator =
                venue.openConnection("a1").logOn("operator", SECRET).subscribe(0, true);
        operator.cancel(1, 0, 1);
        buyUnits(trader, 1, 1);
        assertThat(otherDealer.reasons).containsExactly(Reason.NOT_PERMITTED);
        assertThat(otherDealer.reports).isEmpty();
        assertThat(operator.reasons).containsExactly(Reason.NOT_PERMITTED);
    }

    @Test
    void countsTheDropCopiesOfEachAccountByThemselves() {
        venue.changeAccount(
                "dealer-2",
                account -> new Account(account.id(), account.name(), AccountRole.VIEWER, account.secretHash()));
        List<FakeClient> viewers = IntStream.range(0, 65)
                .mapToObj(_ ->
                        venue.openConnection("a1").logOn("dealer-2", SECRET).subscribe(0, true))
                .toList();
        FakeClient operator =
                venue.openConnection("a1").logOn("operator", SECRET).subscribe(0, true);
        venue.runMillis(5);
        buyUnits(trader, 1, 1);

        assertThat(viewers).filteredOn(viewer -> viewer.closed).hasSize(1);
        assertThat(operator.reports).hasSize(2);
    }

    @Test
    void closesASessionWhoseSecretWasReplaced() {
        venue.changeAccount("trader-1", account -> account.withSecretHash(SecretHash.hashSecret("new")));
        venue.changeAccount("dealer-1", account -> account.withSecretHash(SecretHash.hashSecret("new")));
        trader.buy(1, 0, 1);
        venue.runMillis(300);
        assertThat(trader.reasons).containsExactly(Reason.AUTHENTICATION_FAILED);
        assertThat(dealer.reasons).containsExactly(Reason.AUTHENTICATION_FAILED);
        assertThat(dealer.getReportTypes()).containsExactly(POSTED);
    }

    @Test
    void refusesADisabledOperatorAndEndsItsSessions() {
        NodeContext node = venue.getNode(NodeId.parseName("a1"));
        int accountId = node.getReferenceData().getAccounts().size();
        node.setReferenceData(node.getReferenceData()
                .withAccounts(List.of(
                        new Account(accountId, "operator-1", AccountRole.OPERATOR, SecretHash.hashSecret(SECRET)))));
        FakeClient earlier = venue.openConnection("a1").logOn("operator-1", SECRET);
        venue.runMillis(10);
        assertThat(earlier.closed).isFalse();

        node.setReferenceData(node.getReferenceData().withAccountDisabled(accountId, true));
        FakeClient later = venue.openConnection("a1").logOn("operator-1", SECRET);
        venue.runMillis(300);

        assertThat(earlier.reasons).containsExactly(Reason.ACCOUNT_DISABLED);
        assertThat(earlier.closed).isTrue();
        assertThat(later.getTemplateIds()).containsExactly(LogoutDecoder.TEMPLATE_ID);
    }

    @Test
    void keepsNoPaddingOfAQuery() {
        int paddingBytes = 30_000;
        List<Integer> forwardedLengths = new ArrayList<>();
        venue.leaderInputFilter = bytes -> {
            forwardedLengths.add(bytes.length);
            return bytes;
        };
        trader.outputFilter = bytes -> {
            ByteBuffer frame = ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + paddingBytes))
                    .order(ByteOrder.LITTLE_ENDIAN);
            return frame.putInt(0, frame.getInt(0) + paddingBytes)
                    .putShort(Integer.BYTES, (short) (frame.getShort(Integer.BYTES) + paddingBytes))
                    .array();
        };

        trader.queryBook(0, 0);
        venue.runMillis(10);

        assertThat(trader.getTemplateIds()).contains(BookDecoder.TEMPLATE_ID);
        assertThat(forwardedLengths).isNotEmpty().allMatch(length -> length < 1024);
    }

    @Test
    void closesSilentConnections() {
        FakeClient anonymous = venue.openConnection("a1");
        venue.runMillis(11_000);
        trader.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(9));
        venue.runMillis(5000);
        assertThat(anonymous.details).containsExactly("no logon arrived within 10000 ms");
        assertThat(dealer.details).containsExactly("no message arrived within 15000 ms");
        assertThat(trader.mapMessages(new HeartbeatDecoder(), HeartbeatDecoder::sequence))
                .containsExactly(9L);
        assertThat(trader.closed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void survivesFuzzedClientFrames(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 1500; round++) {
            String account = List.of("dealer-2", "trader-2", "operator").get(round % 3);
            FakeClient client = venue.openConnection("a1");
            client.outputFilter = bytes -> random.nextInt(3) == 0 ? mutateBytes(bytes, random) : bytes;
            client.logOn(account, SECRET).subscribe(0, false);
            for (int count = 0; count < 10; count++) {
                MESSAGES.get(random.nextInt(MESSAGES.size())).accept(client);
            }
            venue.runMillis(6);
            assertThat(client.reports).noneMatch(report -> report.accountId() == 1 && !account.equals("operator"));
            client.disconnect();
        }
        dealer.post(2, 1, 300);
        venue.runMillis(10);
        trader.buy(1, 1, 1);
        venue.runMillis(10);
        assertThat(trader.getReportTypes()).containsExactly(FILL);
    }

    @Test
    void recoversFromTruncatedFeedMessages() {
        SplittableRandom random = new SplittableRandom(1);
        venue.gatewayInputFilter =
                bytes -> random.nextInt(10) == 0 ? Arrays.copyOf(bytes, bytes.length - random.nextInt(1, 8)) : bytes;
        venue.leaderInputFilter = venue.gatewayInputFilter;
        for (int requestId = 1; requestId <= 500; requestId++) {
            trader.buy(requestId, 0, 1);
            trader.queryBook(0, 0);
            venue.runMillis(2);
        }
        venue.gatewayInputFilter = UnaryOperator.identity();
        venue.leaderInputFilter = UnaryOperator.identity();
        venue.runMillis(1000);
        assertThat(trader.reports).hasSize(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10, 182, 352, 462, 496})
    void tradesAfterFuzzedFeedMessages(int seed) {
        fuzzMessages(seed, AccessControlTest::isFeedMessage);

        // A mutated subscription id is well-formed, and makes a leader refuse the lower ids that follow it.
        IntStream.range(0, FakeVenue.SHARD_COUNT)
                .forEach(shardId -> venue.getLeader(FakeVenue.SITE_A, shardId).electLeader());
        venue.runMillis(100);
        FakeClient newDealer = venue.connect("a1", "dealer-1");
        FakeClient newTrader = venue.connect("a1", "trader-2");
        newDealer.post(100, 1, 300);
        venue.runMillis(10);
        newTrader.buy(1, 1, 1);
        venue.runMillis(10);
        assertThat(newTrader.getReportTypes()).containsExactly(FILL);
        assertThat(newDealer.getReportTypes()).containsExactly(POSTED, FILL);
    }

    /** A mutated term in an announcement is well-formed and hides all later leaders, so this cannot demand a trade. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 5, 7, 9})
    void stopsNoLoopOnFuzzedMessagesOfAnyKind(int seed) {
        fuzzMessages(seed, _ -> true);

        FakeClient client = venue.connect("a1", "trader-2");
        client.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(7));
        client.sendMessage(new ShardLeadersQueryEncoder(), query -> query.queryId(8));
        venue.runMillis(5);
        assertThat(client.mapMessages(new ShardLeadersDecoder(), ShardLeadersDecoder::queryId))
                .containsExactly(8L);
        // A node that hears no leader delays its echo, so that the client moves.
        venue.runMillis(3_000);
        assertThat(client.mapMessages(new HeartbeatDecoder(), HeartbeatDecoder::sequence))
                .containsExactly(7L);
    }

    @Test
    void doesNotBlameTheSenderForAnExceptionInAHandler() {
        IllegalArgumentException bug = new IllegalArgumentException("planted");
        UnaryOperator<byte[]> failingTransport = _ -> {
            throw bug;
        };
        trader.queryBook(0, 0);
        venue.gatewayInputFilter = failingTransport;
        assertThatThrownBy(venue::forwardRequests).as("at the leader").isSameAs(bug);

        venue.leaderInputFilter = failingTransport;
        assertThatThrownBy(() -> trader.queryBook(0, 0)).as("at the gateway").isSameAs(bug);
        assertThat(trader.reasons).isEmpty();
    }

    /** Mutates the selected messages to the leaders if {@code seed} is even, and otherwise those to the gateways. */
    private void fuzzMessages(int seed, Predicate<byte[]> selector) {
        boolean towardLeader = seed % 2 == 0;
        SplittableRandom random = new SplittableRandom(1 + seed / 2);
        UnaryOperator<byte[]> fuzzer =
                bytes -> selector.test(bytes) && random.nextInt(8) == 0 ? mutateBytes(bytes, random) : bytes;
        venue.leaderInputFilter = towardLeader ? fuzzer : UnaryOperator.identity();
        venue.gatewayInputFilter = towardLeader ? UnaryOperator.identity() : fuzzer;
        for (int round = 0; round < 200; round++) {
            FakeClient client =
                    venue.openConnection("a1").logOn("dealer-2", SECRET).subscribeFromStart();
            // Query results pass through the gateway undecoded, so this client discards its input.
            client.closed = true;
            MESSAGES.subList(2, MESSAGES.size()).forEach(message -> message.accept(client));
            venue.runMillis(10);
            client.disconnect();
        }

        venue.leaderInputFilter = UnaryOperator.identity();
        venue.gatewayInputFilter = UnaryOperator.identity();
    }

    private static boolean isFeedMessage(byte[] bytes) {
        return MessageHeaders.getSchemaId(new UnsafeBuffer(bytes), 0, bytes.length) == FeedBatchDecoder.SCHEMA_ID;
    }

    private static byte[] mutateBytes(byte[] bytes, SplittableRandom random) {
        int offset = random.nextInt(bytes.length);
        byte value = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 2));
        Arrays.fill(bytes, offset, Math.min(bytes.length, offset + (1 << random.nextInt(4))), value);
        return bytes;
    }
}
