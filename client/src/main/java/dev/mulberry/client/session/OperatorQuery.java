package dev.mulberry.client.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.OperatorRequestEncoder;
import dev.mulberry.protocol.OperatorResponseDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.io.ByteArrayOutputStream;

/** An operator command, chunked in both directions. The venue applies it once, however often it is resent. */
final class OperatorQuery extends Query<String> {
    private final String command;
    private final byte[] body;
    private final ByteArrayOutputStream response = new ByteArrayOutputStream();
    private boolean isSent;

    OperatorQuery(String command, byte[] body) {
        this.command = command;
        this.body = body;
        if (body.length > Protocol.MAX_OPERATOR_BODY_BYTES) {
            throw new IllegalArgumentException("body of '" + command + "' has " + body.length + " bytes; the limit is "
                    + Protocol.MAX_OPERATOR_BODY_BYTES);
        }
    }

    @Override
    void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
        response.reset();
        isSent = true;
        int offset = 0;
        do {
            int length = Math.min(Protocol.MAX_CHUNK_BYTES, body.length - offset);
            writer.endFrame(writer.beginFrame(new OperatorRequestEncoder())
                    .queryId(queryId)
                    .commandId(queryId)
                    .last(Protocol.encodeBoolean(offset + length == body.length))
                    .commandName(command)
                    .putBody(body, offset, length));
            offset += length;
        } while (offset < body.length);
    }

    /** A node that has the command goes on repeating it after the session has stopped waiting. */
    @Override
    Reason getTimeoutReason() {
        return isSent ? Reason.OUTCOME_UNKNOWN : Reason.UNAVAILABLE;
    }

    /** The node has already repeated the command for its own timeout. */
    @Override
    boolean isRetryable(Reason reason) {
        return false;
    }

    @Override
    void onAnswer(Frame frame, Cursors cursors) {
        OperatorResponseDecoder decoder = frame.decode(new OperatorResponseDecoder());
        byte[] chunk = new byte[decoder.bodyLength()];
        decoder.getBody(chunk, 0, chunk.length);
        response.writeBytes(chunk);
        if (decoder.last() == BooleanType.TRUE) {
            getResult().complete(response.toString(UTF_8));
        }
    }
}
