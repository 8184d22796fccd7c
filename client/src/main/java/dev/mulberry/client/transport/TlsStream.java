package dev.mulberry.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The byte stream of a TLS connection after its handshake. It takes the place of Netty's {@link SslHandler} and drives
 * the same {@link SSLEngine}. Confined to the channel's event loop.
 *
 * <p>With thousands of connections, each is out of the processor's cache when its next message comes, so a message
 * costs about one cache miss per object that it touches. This class therefore encrypts and decrypts in buffers that
 * belong to the thread, and writes straight to the socket. Netty's queues, promises and pooled buffers are used only
 * for bytes that the socket does not take at once.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public abstract class TlsStream extends ByteToMessageDecoder {
    private static final int PLAINTEXT_BYTES = 64 << 10;

    /** Leaves room for record overhead, and for the whole record that the JDK's engine demands for any input. */
    private static final int CIPHERTEXT_BYTES = PLAINTEXT_BYTES + (20 << 10);

    private static final class ThreadBuffers {
        final ByteBuffer input = ByteBuffer.allocateDirect(PLAINTEXT_BYTES);
        final UnsafeBuffer inputView = new UnsafeBuffer(input);
        final ByteBuffer output = ByteBuffer.allocateDirect(PLAINTEXT_BYTES);
        final UnsafeBuffer outputView = new UnsafeBuffer(output);
        final ByteBuffer ciphertext = ByteBuffer.allocateDirect(CIPHERTEXT_BYTES);
    }

    private static final FastThreadLocal<ThreadBuffers> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected ThreadBuffers initialValue() {
            return new ThreadBuffers();
        }
    };

    private final Channel channel;
    private final SSLEngine engine;

    /** Null with the NIO transport, where every write goes through the channel. */
    private final @Nullable Socket socket;

    private long queuedBytes;
    private boolean open = true;
    private @Nullable Throwable failure;

    /** Takes a channel whose {@link SslHandler} has completed its handshake and has nothing left to write. */
    protected TlsStream(Channel channel) {
        this.channel = channel;
        this.engine = channel.pipeline().get(SslHandler.class).engine();
        this.socket = channel instanceof UnixChannel unixChannel ? (Socket) unixChannel.fd() : null;
    }

    /** Handles the next decrypted bytes, which are valid only during the call. An exception closes the connection. */
    protected abstract void onBytesReceived(DirectBuffer buffer, int offset, int length);

    /** Called once, and never from inside another method of this class. */
    protected abstract void onClosed(@Nullable Throwable cause);

    /** Starts to receive. Must not be called from inside an event that the {@link SslHandler} fired. */
    public final void replaceTlsHandler() {
        ReferenceCountUtil.retain(engine);
        channel.pipeline().replace(SslHandler.class, "tls-stream", this);
    }

    public final boolean isOpen() {
        return open;
    }

    /** Returns the bytes that wait for room in the socket's buffer. */
    public final long getQueuedBytes() {
        return queuedBytes;
    }

    /** Encrypts and transmits, with one system call per 64 KiB. Never blocks; ignored once the stream is closed. */
    public final void writeBytes(DirectBuffer buffer, int offset, int length) {
        ThreadBuffers buffers = BUFFERS.get();
        for (int written = 0; written < length && open; written += PLAINTEXT_BYTES) {
            int pieceLength = Math.min(PLAINTEXT_BYTES, length - written);
            buffers.outputView.putBytes(0, buffer, offset + written, pieceLength);
            writeRecords(buffers, pieceLength);
        }
    }

    /** Ignores further input and closes the connection. Queued bytes are lost. Idempotent. */
    public final void close() {
        if (open) {
            open = false;
            engine.closeOutbound();
            writeRecords(BUFFERS.get(), 0);
            channel.close();
        }
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws SSLException {
        if (!open) {
            input.skipBytes(input.readableBytes());
            return;
        }
        ThreadBuffers buffers = BUFFERS.get();
        SSLEngineResult result;
        do {
            ByteBuffer ciphertext = input.internalNioBuffer(input.readerIndex(), input.readableBytes());
            result = engine.unwrap(ciphertext, buffers.input.clear());
            input.skipBytes(result.bytesConsumed());
            if (result.bytesProduced() > 0) {
                onBytesReceived(buffers.inputView, 0, result.bytesProduced());
            }
            // After a full buffer, the engine may hold the rest of a record although it has consumed all input.
        } while (open && result.bytesProduced() == PLAINTEXT_BYTES);
        if (result.getStatus() == Status.CLOSED) {
            close();
        } else if (open && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            // The answer to a key update.
            writeRecords(buffers, 0);
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeOnFailure(cause);
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        open = false;
        super.channelInactive(context);
        onClosed(failure);
    }

    @Override
    protected final void handlerRemoved0(ChannelHandlerContext context) {
        ReferenceCountUtil.release(engine);
    }

    private void writeRecords(ThreadBuffers buffers, int plaintextLength) {
        ByteBuffer plaintext = buffers.output.clear().limit(plaintextLength);
        ByteBuffer ciphertext = buffers.ciphertext.clear();
        try {
            do {
                SSLEngineResult result = engine.wrap(plaintext, ciphertext);
                if (plaintext.hasRemaining() && result.bytesProduced() == 0) {
                    throw new SSLException("cannot encrypt " + plaintext.remaining() + " bytes: " + result);
                }
            } while (plaintext.hasRemaining());
            transmitRecords(ciphertext.flip());
        } catch (IOException e) {
            closeOnFailure(e);
        }
    }

    private void transmitRecords(ByteBuffer ciphertext) throws IOException {
        if (socket != null && queuedBytes == 0 && socket.isOpen()) {
            ciphertext.position(socket.send(ciphertext, 0, ciphertext.limit()));
        }
        int length = ciphertext.remaining();
        if (length > 0) {
            queuedBytes += length;
            // Starts below the first handler, which may still be the SslHandler.
            channel.pipeline()
                    .firstContext()
                    .writeAndFlush(channel.alloc().directBuffer(length).writeBytes(ciphertext))
                    .addListener(written -> queuedBytes -= length);
        }
    }

    private void closeOnFailure(Throwable cause) {
        if (open) {
            open = false;
            failure = cause;
        }
        channel.close();
    }
}
