package dev.mulberry.raft;

import dev.mulberry.raft.codec.AcknowledgementDecoder;
import dev.mulberry.raft.codec.AcknowledgementEncoder;
import dev.mulberry.raft.codec.AppendDecoder;
import dev.mulberry.raft.codec.AppendEncoder;
import dev.mulberry.raft.codec.EntriesRecordEncoder;
import dev.mulberry.raft.codec.MessageHeaderEncoder;
import org.agrona.ExpandableArrayBuffer;

/**
 * The flyweights and the output buffer that all groups of one thread share, so that they stay in the processor's cache.
 * They hold nothing between calls of a {@link RaftGroup}. See journal/measurements/shard-loop-cpu.md.
 */
public final class RaftCodecs {
    final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    final MessageHeaderEncoder header = new MessageHeaderEncoder();
    final AppendEncoder appendEncoder = new AppendEncoder();
    final AcknowledgementEncoder acknowledgementEncoder = new AcknowledgementEncoder();
    final EntriesRecordEncoder entriesEncoder = new EntriesRecordEncoder();

    final MessageBounds frame = new MessageBounds();
    final AppendDecoder appendDecoder = new AppendDecoder();
    final AcknowledgementDecoder acknowledgementDecoder = new AcknowledgementDecoder();
    final EntryCursor cursor = new EntryCursor();
}
