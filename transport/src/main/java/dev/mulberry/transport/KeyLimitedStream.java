package dev.mulberry.transport;

import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a stream before its key has encrypted {@link #MAX_BYTES_PER_KEY}. Netty's binding of BoringSSL cannot start a
 * key update, so a new key takes a new connection, which peers and sessions open by themselves.
 */
abstract class KeyLimitedStream implements TlsStream {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyLimitedStream.class);

    /** A record uses one more cipher block for its tag, and part of one at its end. */
    private static final int RECORD_OVERHEAD_BYTES = 32;

    private long remainingKeyBytes = MAX_BYTES_PER_KEY;

    @Override
    public final void writeBytes(DirectBuffer buffer, int offset, int length) {
        remainingKeyBytes -= length + RECORD_OVERHEAD_BYTES;
        if (remainingKeyBytes >= 0) {
            encryptAndTransmit(buffer, offset, length);
        } else if (isOpen()) {
            LOGGER.info("Closing a connection whose TLS key has reached its usage limit");
            close();
        }
    }

    final void setRemainingKeyBytes(long remainingKeyBytes) {
        this.remainingKeyBytes = remainingKeyBytes;
    }

    abstract void encryptAndTransmit(DirectBuffer buffer, int offset, int length);
}
