package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * One operator command with its encoded arguments.
 *
 * @param commandId random, and the same in every copy that a resend or a forward creates
 * @param operatorId the account that sent the command, or negative if it is unknown
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record Invocation(long commandId, int operatorId, String command, byte[] body) {
    static final int NO_OPERATOR = -1;

    /**
     * Derives the command's id from all that a resend keeps, so that a client which reuses {@code clientCommandId} for
     * another command does not make that a resend.
     */
    static Invocation createForClient(long clientCommandId, int operatorId, String command, byte[] body) {
        byte[] prefix = (clientCommandId + " " + operatorId + " " + command + "\n").getBytes(UTF_8);
        UUID hash = UUID.nameUUIDFromBytes(ByteBuffer.allocate(prefix.length + body.length)
                .put(prefix)
                .put(body)
                .array());
        return new Invocation(
                hash.getMostSignificantBits() ^ hash.getLeastSignificantBits(), operatorId, command, body);
    }
}
