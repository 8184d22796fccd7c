package dev.mulberry.node.control;

/**
 * One operator command with its encoded arguments.
 *
 * @param commandId random, and the same in every copy that a resend or a forward creates
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
record Invocation(long commandId, String command, byte[] body) {}
