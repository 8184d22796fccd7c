package dev.mulberry.client.session;

import dev.mulberry.client.model.EventId;

/** Creates a token without a venue. */
public final class ResumeTokens {
    private ResumeTokens() {}

    public static ResumeToken createTokenAfter(EventId lastDelivered) {
        Cursors cursors = ResumeToken.BEGINNING.createCursors();
        cursors.advanceDelivered(lastDelivered.shard(), lastDelivered.origin(), lastDelivered.position());
        return cursors.createToken(ResumeToken.ALL_SHARDS);
    }
}
