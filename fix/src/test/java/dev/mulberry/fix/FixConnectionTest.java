package dev.mulberry.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.marketdata.SerialQueries;
import dev.mulberry.fix.message.FixText;
import dev.mulberry.fix.order.InstrumentChecks;
import dev.mulberry.fix.session.DailyReset;
import dev.mulberry.fix.store.Store;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of a connection that need no venue, on a gateway with cancel-on-disconnect. */
class FixConnectionTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Queue<Runnable> commitTasks = new ArrayDeque<>();

    private final MemoryBudget memory = new MemoryBudget(Long.MAX_VALUE);
    private Store store;
    private GroupCommit commit;

    @BeforeEach
    void connect(@TempDir Path directory) throws IOException {
        channel.freezeTime();
        store = new Store(directory);
        commit = new GroupCommit(store, commitTasks::add);
        FixSettings settings = new FixSettings(
                null, null, null, directory, null, List.of(), Duration.ofSeconds(1), null, DailyReset.ON_REQUEST);
        channel.pipeline()
                .addLast(new FixConnection(
                        new GatewayContext(
                                settings,
                                null,
                                channel.eventLoop(),
                                store,
                                commit,
                                memory,
                                new InstrumentChecks(),
                                new SerialQueries(channel.eventLoop()),
                                new GatewayStatistics(),
                                new HashMap<>(),
                                new HashMap<>()),
                        channel));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @CsvSource({
        "35=A|56=OTHER|108=30,TargetCompID MULBERRY",
        "35=A|56=MULBERRY|108=30|553=other,Username",
        "35=A|56=MULBERRY|108=30|464=Y,TestMessageIndicator must be N",
        "35=A|56=MULBERRY|108=0,HeartBtInt of 1 to 60",
        "35=A|56=MULBERRY|108=61,HeartBtInt of 1 to 60",
        "35=A|56=MULBERRY|108=-5,HeartBtInt must be",
        "35=A|56=MULBERRY|108=99999999999,tag 108"
    })
    void refusesAnInvalidLogonWithItsCause(String fields, String expectedCause) {
        receiveMessage(fields + "|98=0");
        commitSteps();

        assertThat(channel.<ByteBuf>readOutbound().toString(ISO_8859_1)).contains("35=5", "34=1", expectedCause);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void refusesALogonThatContinuesASessionWithALogout() {
        channel.writeInbound(FixText.frameBody(
                "35=A|34=7|49=account|52=" + FixText.formatTime(Instant.now()) + "|56=MULBERRY|98=0|108=61|"));
        commitSteps();

        String refusal = FixText.validateMessage(channel.<ByteBuf>readOutbound().toString(ISO_8859_1));
        FixText.assertHasFields(refusal, "35=5|34=1");
        assertThat(refusal).contains("HeartBtInt of 1 to 60");
        assertThat(channel.outboundMessages()).isEmpty();
        assertThat(channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"35=0|56=MULBERRY", "35=A|56=MULBERRY|9x=0"})
    void case2SAFirstMessageThatIsNoLogonIsNotAnswered(String fields) {
        receiveMessage(fields);
        commitSteps();

        assertThat(channel.outboundMessages()).isEmpty();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesAConnectionThatNeverLogsOn() {
        for (int second = 0; second < 15; second++) {
            assertThat(channel.isOpen()).isTrue();
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
            commitSteps();
        }

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void closesAConnectionAfterATlsFailure() {
        channel.pipeline().fireExceptionCaught(new SSLException("not a TLS record"));
        commitSteps();

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void unreadOutputBlocksReportsAndFinallyClosesTheConnection() {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
        ConnectionOutput output = new ConnectionOutput(
                channel, store, commit, memory.openShare(_ -> channel.close().syncUninterruptibly()));
        String message = "x".repeat(8 << 20);

        for (int count = 0; count < 9; count++) {
            assertThat(channel.isOpen()).isTrue();
            commit.runStep(() -> output.addMessage(message));
            assertThat(output.isBlocked()).isTrue();
            commitSteps();
        }

        assertThat(channel.isOpen()).isFalse();
    }

    private void receiveMessage(String fields) {
        channel.writeInbound(FixText.frameBody(
                fields.replace("|56=", "|34=1|49=account|52=" + FixText.formatTime(Instant.now()) + "|56=") + "|"));
    }

    /** Waits for the redo log's thread, so that it never uses the channel at the same time as the test. */
    private void commitSteps() {
        channel.runPendingTasks();
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        commit.runStep(() -> commit.deferOutput(() -> durable.complete(true)));
        commitTasks.remove().run();
        durable.join();
        channel.runPendingTasks();
    }
}
