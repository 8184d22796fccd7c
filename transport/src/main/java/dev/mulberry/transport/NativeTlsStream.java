package dev.mulberry.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import javax.net.ssl.SSLException;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The stream on Linux. It takes its socket's events straight from Netty's epoll loop, and passes the bytes to a
 * {@link RecordLayer}.
 *
 * <p>With thousands of connections, each is out of the processor's cache when its next message comes, so a message
 * costs about one cache miss per object that it touches. This class leaves out the channel, its pipeline and the
 * {@code SSLEngine}, and allocates only for bytes that the socket does not take at once. See
 * journal/decisions/peer-transport.md.
 *
 * <p>Invariant: the descriptor and the record layer are used only while {@link #open} is true, except that the
 * descriptor stays valid until the last send in the {@link SendQueue} has been reaped.
 */
final class NativeTlsStream extends KeyLimitedStream implements EpollIoHandle, SendQueue.Owner {
    /** The limit of RFC 8446, section 5.2. */
    private static final int MAX_RECORD_BYTES = RecordCipher.HEADER_BYTES + TrafficKey.MAX_CONTENT_BYTES + 256;

    /** Edge triggering saves epoll a second look at each socket that has been read. It reports errors in any case. */
    private static final EpollIoOps PAUSED_INTEREST = EpollIoOps.EPOLLET.with(EpollIoOps.EPOLLERR);

    private static final EpollIoOps INPUT_INTEREST =
            PAUSED_INTEREST.with(EpollIoOps.EPOLLIN).with(EpollIoOps.EPOLLRDHUP);
    private static final EpollIoOps END_EVENTS = EpollIoOps.EPOLLRDHUP.with(EpollIoOps.EPOLLERR);

    private final RecordBuffers buffers = RecordBuffers.ofCurrentThread();
    private final Socket socket;
    private final Receiver receiver;
    private final EpollSocketChannel channel;
    private final IoEventLoop eventLoop;
    private final Queue<ByteBuf> queuedOutput;
    private RecordLayer recordLayer;

    /** The start of a record that the last read brought, or null. */
    private @Nullable ByteBuf partialRecord;

    private @Nullable IoRegistration registration;
    private @Nullable SendQueue sendQueue;
    private int unreapedSendCount;
    private long queuedBytes;
    private int maxReadCount = 1;
    private boolean unreadInput;
    private boolean inputPaused;
    private boolean open = true;

    // The latest event, and the range of the stream's records and then of its input in the buffers of the batch.
    private @Nullable InputBatch inputBatch;
    private boolean writable;
    private boolean hasEndEvent;
    private int batchOffset;
    private int batchLength;

    /** Takes a deregistered {@code channel} and its {@code recordLayer}. */
    NativeTlsStream(EpollSocketChannel channel, RecordLayer recordLayer, IoEventLoop eventLoop, Receiver receiver) {
        this.channel = channel;
        this.recordLayer = recordLayer;
        this.eventLoop = eventLoop;
        this.receiver = receiver;
        // A second wrapper of the descriptor, because a new object lies in memory beside this one.
        socket = new Socket(channel.fd().intValue());
        queuedOutput = new ArrayDeque<>(0);
    }

    TlsStream startReading(byte[] recordStart) {
        try {
            CongestionControl.selectForPath(socket);
            partialRecord = recordStart.length == 0 ? null : Unpooled.wrappedBuffer(recordStart);
            Future<IoRegistration> registered = eventLoop.register(this);
            if (!registered.isSuccess()) {
                throw new IOException("cannot register the socket", registered.cause());
            }
            registration = registered.getNow();
            updateInterest();
        } catch (IOException | RuntimeException e) {
            closeSocket(e);
        }
        return this;
    }

    @Override
    public FileDescriptor fd() {
        return channel.fd();
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
        EpollIoOps events = ((EpollIoEvent) event).ops();
        writable = events.contains(EpollIoOps.EPOLLOUT);
        hasEndEvent = events.contains(END_EVENTS);
        Objects.requireNonNull(inputBatch).addStream(this);
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes;
    }

    @Override
    public boolean hasUnreadInput() {
        return unreadInput;
    }

    @Override
    public void setMaxReadsPerIteration(int readCount) {
        maxReadCount = readCount;
    }

    @Override
    public void setInputPaused(boolean paused) {
        inputPaused = paused;
        if (open) {
            updateInterest();
        }
    }

    @Override
    public void useSendQueue(SendQueue queue) {
        if (queuedBytes == 0) {
            sendQueue = queue;
        }
    }

    @Override
    public int sendBytes(long address, int length) throws IOException {
        return socket.sendAddress(address, 0, length);
    }

    @Override
    public void onSendReaped(DirectBuffer buffer, int offset, int unsentLength) {
        if (open && unsentLength > 0) {
            queueOutput(buffer, offset, unsentLength);
        }
        if (--unreapedSendCount == 0) {
            sendQueue = null;
            if (!open) {
                closeDescriptor();
            }
        }
    }

    @Override
    void encryptAndTransmit(DirectBuffer buffer, int offset, int length) {
        try {
            for (int written = 0; written < length && open; written += RecordBuffers.MAX_PIECE_BYTES) {
                int pieceLength = Math.min(RecordBuffers.MAX_PIECE_BYTES, length - written);
                transmitCiphertext(recordLayer.encryptRecords(buffers, buffer, offset + written, pieceLength));
            }
        } catch (IOException e) {
            closeSocket(e);
        }
    }

    @Override
    public void close() {
        closeWithAlert(null);
    }

    /** Returns whether BoringSSL has been replaced. For tests. */
    boolean hasCompactRecordLayer() {
        return recordLayer instanceof CompactRecordLayer;
    }

    void setInputBatch(InputBatch inputBatch) {
        this.inputBatch = inputBatch;
    }

    /** Returns whether this iteration reads the stream again after {@code readCount} reads. */
    boolean needsFurtherRead(int readCount) {
        return unreadInput && readCount < maxReadCount && open && !inputPaused;
    }

    void announceInput() {
        receiver.onInputExpected();
    }

    /** Reads once, which bounds the input of one connection, to {@code offset}. Returns the next free offset. */
    int readRecords(int offset) {
        batchOffset = offset;
        batchLength = 0;
        try {
            if (open && writable) {
                transmitQueuedOutput();
            }
            // Any other event of a paused stream is an error or a hang-up, which only a read clears.
            if (open && (!inputPaused || !writable)) {
                readSocket();
            }
            // The events are edge-triggered. Renewing the interest makes epoll report what this read has left.
            if (open && (unreadInput || hasEndEvent)) {
                updateInterest();
            }
        } catch (SSLException e) {
            closeWithAlert(e);
        } catch (IOException | RuntimeException e) {
            closeSocket(e);
        }
        return offset + batchLength;
    }

    void decryptRecords() {
        if (!open || batchLength == 0) {
            return;
        }
        try {
            batchLength = recordLayer.decryptRecords(buffers, batchOffset, batchLength);
            if (recordLayer instanceof BoringSslRecordLayer library) {
                CompactRecordLayer successor = library.findSuccessor();
                if (successor != null) {
                    recordLayer = successor;
                    library.release();
                }
            }
        } catch (SSLException e) {
            closeWithAlert(e);
        } catch (RuntimeException e) {
            closeSocket(e);
        }
    }

    void deliverInput() {
        try {
            if (open && batchLength > 0) {
                receiver.onBytesReceived(buffers.getInput(), batchOffset, batchLength);
            }
            if (open && recordLayer.isEndOfInput()) {
                close();
            }
        } catch (RuntimeException e) {
            closeSocket(e);
        }
    }

    private void readSocket() throws IOException {
        UnsafeBuffer received = buffers.getReceived();
        int savedLength = partialRecord == null ? 0 : partialRecord.readableBytes();
        int readLength = socket.recvAddress(
                received.addressOffset() + batchOffset + savedLength, 0, RecordBuffers.MAX_PIECE_BYTES);
        unreadInput = readLength == RecordBuffers.MAX_PIECE_BYTES;
        if (readLength < 0) {
            close();
        } else if (readLength > 0) {
            if (partialRecord != null) {
                received.putBytes(batchOffset, partialRecord.nioBuffer(), savedLength);
            }
            batchLength = measureWholeRecords(savedLength + readLength);
            savePartialRecord(batchOffset + batchLength, savedLength + readLength - batchLength);
        }
    }

    private int measureWholeRecords(int receivedLength) throws SSLException {
        int length = 0;
        while (receivedLength - length >= RecordCipher.HEADER_BYTES) {
            int recordLength = TrafficKey.readRecordLength(buffers.getReceived(), batchOffset + length);
            if (recordLength > MAX_RECORD_BYTES) {
                recordLayer.markRecordOverflow();
                throw new SSLException("a record has " + recordLength + " bytes; the limit is " + MAX_RECORD_BYTES);
            }
            if (recordLength > receivedLength - length) {
                break;
            }
            length += recordLength;
        }
        return length;
    }

    private void savePartialRecord(int offset, int length) {
        if (partialRecord != null) {
            partialRecord.release();
            partialRecord = null;
        }
        if (length > 0) {
            partialRecord = copyBytes(buffers.getReceived(), offset, length);
        }
    }

    private ByteBuf copyBytes(DirectBuffer buffer, int offset, int length) {
        return channel.alloc()
                .directBuffer(length)
                .writeBytes(buffer.byteBuffer().slice(offset, length));
    }

    private void transmitCiphertext(int length) throws IOException {
        UnsafeBuffer ciphertext = buffers.getCiphertext();
        int offset = 0;
        // A large write costs little per byte, so it goes through the queue only to stay behind earlier ones.
        while (offset < length && sendQueue != null && (unreapedSendCount > 0 || length <= SendQueue.SLOT_BYTES)) {
            sendQueue.reserveSlot();
            if (sendQueue != null) {
                int slotLength = Math.min(SendQueue.SLOT_BYTES, length - offset);
                sendQueue.submitSend(this, unreapedSendCount++ > 0, ciphertext, offset, slotLength);
                offset += slotLength;
            }
        }
        if (offset < length) {
            sendQueue = null;
            offset += queuedBytes == 0 ? sendBytes(ciphertext.addressOffset() + offset, length - offset) : 0;
        }
        if (offset < length) {
            queueOutput(ciphertext, offset, length - offset);
        }
    }

    private void queueOutput(DirectBuffer buffer, int offset, int length) {
        queuedBytes += length;
        queuedOutput.add(copyBytes(buffer, offset, length));
        if (queuedOutput.size() == 1) {
            updateInterest();
        }
    }

    private void transmitQueuedOutput() throws IOException {
        while (!queuedOutput.isEmpty()) {
            ByteBuf head = queuedOutput.element();
            ByteBuffer bytes = head.nioBuffer();
            int sentBytes = socket.send(bytes, bytes.position(), bytes.limit());
            queuedBytes -= sentBytes;
            if (head.skipBytes(sentBytes).isReadable()) {
                return;
            }
            queuedOutput.remove().release();
        }
        updateInterest();
    }

    private void updateInterest() {

        EpollIoOps input = inputPaused ? PAUSED_INTEREST : INPUT_INTEREST;
        Objects.requireNonNull(registration).submit(queuedBytes == 0 ? input : input.with(EpollIoOps.EPOLLOUT));
    }

    private void closeWithAlert(@Nullable Throwable cause) {
        try {
            if (open) {
                transmitCiphertext(recordLayer.encryptFinalAlert(buffers));
            }
            closeSocket(cause);
        } catch (IOException | RuntimeException e) {
            // An exception that left an InputBatch would discard the input of its other streams.
            closeSocket(cause == null ? e : cause);
        }
    }

    private void closeSocket(@Nullable Throwable cause) {
        if (!open) {
            return;
        }
        open = false;
        if (registration != null) {
            registration.cancel();
        }
        queuedOutput.forEach(ByteBuf::release);
        queuedOutput.clear();
        queuedBytes = 0;
        recordLayer.release();
        savePartialRecord(0, 0);
        if (unreapedSendCount == 0) {
            closeDescriptor();
        }
        eventLoop.execute(() -> receiver.onClosed(cause));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The descriptor is closed; the channel only tells its listeners.
    private void closeDescriptor() {
        CloseHelper.quietClose(channel.fd()::close);
        if (!channel.eventLoop().isShuttingDown()) {
            channel.close();
        }
    }
}
