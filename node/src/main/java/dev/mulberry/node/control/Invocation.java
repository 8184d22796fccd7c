package dev.mulberry.node.control;

/**
 * One operator command with its encoded arguments.
 *
 * @param commandId random, and the same in every copy that a resend or a forward creates
 * @param operatorId the account that sent the command, or negative if it is unknown
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record Invocation(long commandId, int operatorId, String command, byte[] body) {
    static final int NO_OPERATOR = -1;
}
