package dev.mulberry.node.feed;

import dev.mulberry.node.feed.codec.CommandDecoder;
import dev.mulberry.node.feed.codec.CommandRefusedEncoder;
import dev.mulberry.node.feed.codec.FeedBatchEncoder;
import dev.mulberry.node.feed.codec.HighestRequestIdEncoder;
import dev.mulberry.node.feed.codec.LiveEventEncoder;
import dev.mulberry.node.feed.codec.RequestBatchDecoder;
import dev.mulberry.node.runtime.BackgroundScheduler;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What the feeds of one loop's shards share: the scheduler of their reads, and the flyweights, which thus stay in the
 * processor's cache.
 */
public final class FeedLoopState {
    final BackgroundScheduler reads;

    final BatchReader reader = new BatchReader();
    final RequestBatchDecoder batchDecoder = new RequestBatchDecoder();
    final CommandDecoder commandDecoder = new CommandDecoder();
    final UnsafeBuffer fieldBytes = new UnsafeBuffer();

    final FeedBatchEncoder batchEncoder = new FeedBatchEncoder();
    final LiveEventEncoder eventEncoder = new LiveEventEncoder();
    final CommandRefusedEncoder refusedEncoder = new CommandRefusedEncoder();
    final HighestRequestIdEncoder highestIdEncoder = new HighestRequestIdEncoder();

    public FeedLoopState(BackgroundScheduler reads) {
        this.reads = reads;
    }
}
