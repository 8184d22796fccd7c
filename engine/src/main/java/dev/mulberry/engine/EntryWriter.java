package dev.mulberry.engine;

import dev.mulberry.engine.command.EntryHeaderEncoder;
import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.site.Contacts;
import dev.mulberry.engine.site.ShardClock;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Builds one entry of the command log, at offset 0 of a reused buffer: a header, then length-prefixed commands. */
public final class EntryWriter {
    /** The length of an entry without commands. */
    public static final int HEADER_BYTES = MessageHeaderEncoder.ENCODED_LENGTH + EntryHeaderEncoder.BLOCK_LENGTH;

    /** The rules version of new entries until all sites are upgraded: that of 0.6.0, the oldest release of a peer. */
    public static final int MIN_RULES_VERSION = 5;

    /** The newest rules version that this release applies. */
    public static final int MAX_RULES_VERSION = EntryHeaderEncoder.SCHEMA_VERSION;

    /** The longest suspension timeout, and the silence of a site with which there has been no contact. */
    public static final long MAX_SILENCE_NANOS = Contacts.MAX_DURATION_NANOS;

    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder messageHeader = new MessageHeaderEncoder();
    private final EntryHeaderEncoder entryHeader = new EntryHeaderEncoder();
    private int length = HEADER_BYTES;

    /**
     * Returns the header length of the entry at {@code offset}. Earlier releases wrote less than {@link #HEADER_BYTES}.
     */
    static int readHeaderLength(DirectBuffer entry, int offset, int entryLength) {
        if (entryLength < MessageHeaderEncoder.ENCODED_LENGTH) {
            return HEADER_BYTES;
        }
        return MessageHeaderEncoder.ENCODED_LENGTH
                + Short.toUnsignedInt(entry.getShort(
                        offset + MessageHeaderEncoder.blockLengthEncodingOffset(), ByteOrder.LITTLE_ENDIAN));
    }

    /** Discards the commands. */
    public void reset() {
        length = HEADER_BYTES;
    }

    /** Appends a command that starts with its SBE header. */
    public void appendCommand(DirectBuffer command, int offset, int commandLength) {
        buffer.putInt(length, commandLength, ByteOrder.LITTLE_ENDIAN);
        buffer.putBytes(length + Integer.BYTES, command, offset, commandLength);
        length += Integer.BYTES + commandLength;
    }

    /**
     * Writes the header, with {@link #MAX_RULES_VERSION}, before or after the commands.
     *
     * @param wallNanos a wall reading that passed the clock check, or {@code HybridTimestamp.UNSTAMPED}
     * @param shardTimeNanos {@link ShardEngine#getShardTimeNanos} when leadership began, plus the monotonic time since
     * @param originVerified false while the site may have been rolled back; like an unstamped entry, it logs no event
     */
    public void writeHeader(long wallNanos, long shardTimeNanos, boolean originVerified) {
        entryHeader
                .wrapAndApplyHeader(buffer, 0, messageHeader)
                .wallNanos(wallNanos)
                .shardTimeNanos(shardTimeNanos)
                .originVerified(CommandWriter.encodeFlag(originVerified));
        setReferenceTime(wallNanos, 0, /* newLeadership= */ false);
        setPeerSilences(0, 0);
        setScansDeferred(false);
    }

    /**
     * Sets whether the entry whose header was just written leaves scans and sweeps to later ones. Rules before version
     * 6 ignore it.
     */
    public void setScansDeferred(boolean isDeferred) {
        entryHeader.scansDeferred(CommandWriter.encodeFlag(isDeferred));
    }

    /**
     * Sets the reference time of the header that was just written. {@code newLeadership} holds until a leader has
     * stamped an entry.
     */
    public void setReferenceTime(long timeNanos, long uncertaintyNanos, boolean newLeadership) {
        entryHeader
                .earliestReferenceNanos(timeNanos - uncertaintyNanos)
                .latestReferenceNanos(timeNanos + uncertaintyNanos)
                .newLeadership(CommandWriter.encodeFlag(newLeadership));
    }

    /** Sets, in the header that was just written, the time since the leader's last contact with each other site. */
    public void setPeerSilences(long firstPeerNanos, long secondPeerNanos) {
        entryHeader
                .firstPeerSilenceMillis(encodeSilence(firstPeerNanos))
                .secondPeerSilenceMillis(encodeSilence(secondPeerNanos));
    }

    private static int encodeSilence(long silenceNanos) {
        return (int) Math.ceilDiv(Math.clamp(silenceNanos, 0, MAX_SILENCE_NANOS), ShardClock.NANOS_PER_MILLI);
    }

    /** Changes the rules version of the header that was just written. */
    public void setRulesVersion(int rulesVersion) {
        messageHeader.version(rulesVersion);
    }

    public boolean hasCommands() {
        return length > HEADER_BYTES;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }
}
