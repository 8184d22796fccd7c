package dev.mulberry.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.store.Store;
import dev.mulberry.transport.TlsStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one connection's messages to its socket, once per transaction and after its commit. The event loop adds them,
 * and the socket thread writes them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class ConnectionOutput {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionOutput.class);

    private static final long BLOCKING_UNSENT_BYTES = 2L << 20;

    /** Small, because the session's next fill waits behind this much. */
    private static final long BUSY_UNSENT_BYTES = 128L << 10;

    private final Channel channel;
    private final Store store;
    private final GroupCommit commit;
    private final MemoryBudget.Share memory;

    private StringBuilder uncommittedText = new StringBuilder();
    private long transactionNumber;

    /** Includes the bytes that wait for their commit. */
    private final AtomicLong unsentBytes = new AtomicLong();

    private long writtenBytes;

    ConnectionOutput(Channel channel, Store store, GroupCommit commit, MemoryBudget.Share memory) {
        this.channel = channel;
        this.store = store;
        this.commit = commit;
        this.memory = memory;
    }

    void addMessage(String message) {
        if (transactionNumber != store.getTransactionNumber()) {
            transactionNumber = store.getTransactionNumber();
            StringBuilder text = new StringBuilder();
            uncommittedText = text;
            commit.deferOutput(() -> {
                byte[] bytes = text.toString().getBytes(ISO_8859_1);
                channel.eventLoop().execute(() -> writeBytes(bytes));
            });
        }
        uncommittedText.append(message);
        unsentBytes.addAndGet(message.length());
        memory.chargeBytes(message.length());
    }

    /** Returns whether reports must wait until the client has read more. */
    boolean isBlocked() {
        return unsentBytes.get() >= BLOCKING_UNSENT_BYTES;
    }

    /** Returns whether lists and market data must wait. */
    boolean isBusy() {
        return unsentBytes.get() >= BUSY_UNSENT_BYTES;
    }

    private void writeBytes(byte[] bytes) {
        writtenBytes += bytes.length;
        if (writtenBytes > TlsStream.MAX_BYTES_PER_KEY) {
            LOGGER.info("Disconnecting {}: its TLS key has reached its usage limit", channel.remoteAddress());
            channel.close();
        } else {
            channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)).addListener(_ -> {
                unsentBytes.addAndGet(-bytes.length);
                memory.releaseBytes(bytes.length);
            });
        }
    }
}
