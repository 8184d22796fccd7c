package dev.mulberry.node.gateway;

import dev.mulberry.node.control.DealerCommands;
import dev.mulberry.node.control.OperatorRelay;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.OperatorRequestDecoder;
import dev.mulberry.protocol.OperatorResponseEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Authorizes one connection's operator commands, joins the chunks of each request and splits its result. */
final class OperatorRequests {
    private static final int MAX_RUNNING_COUNT = 64;
    private static final int MAX_DEALER_BODY_BYTES = 1024;

    /** The commands that change nothing. A command that is not listed is closed to viewers. */
    private static final List<String> VIEWER_COMMANDS = List.of(
            "status",
            "node.status",
            "node.placement",
            "accounts.list",
            "firms.list",
            "changes.list",
            "schedule.show",
            "dealer.list-counterparties",
            "dealer.list-quote-protections");

    private final Session session;
    private final OperatorRelay relay;
    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private long bodyQueryId;
    private int runningCount;

    OperatorRequests(Session session, OperatorRelay relay) {
        this.session = session;
        this.relay = relay;
    }

    void onChunk(Frame frame) {
        OperatorRequestDecoder request = frame.decode(new OperatorRequestDecoder());
        long queryId = request.queryId();
        String command = request.commandName();
        boolean isDealerCommand = command.startsWith(DealerCommands.NAME_PREFIX);
        if (!session.readsAllAccounts() && !(isDealerCommand && session.isDealer())) {
            String detail = isDealerCommand ? "a trader cannot run " + command : "only an operator can run commands";
            session.rejectQuery(queryId, new Rejection(Reason.NOT_PERMITTED, detail));
            return;
        }
        if (session.isDealer()
                && (request.last() != BooleanType.TRUE || request.bodyLength() > MAX_DEALER_BODY_BYTES)) {
            String detail = "a dealer's command has at most " + MAX_DEALER_BODY_BYTES + " bytes of arguments";
            session.rejectQuery(queryId, new Rejection(Reason.INVALID_ARGUMENT, detail));
            return;
        }
        if (session.getAccount().role() == AccountRole.VIEWER && !VIEWER_COMMANDS.contains(command)) {
            session.rejectQuery(
                    queryId,
                    new Rejection(Reason.NOT_PERMITTED, "a viewer can run only the commands " + VIEWER_COMMANDS));
            return;
        }
        byte[] chunk = new byte[request.bodyLength()];
        request.getBody(chunk, 0, chunk.length);
        if ((body.size() > 0 && queryId != bodyQueryId)
                || body.size() + chunk.length > Protocol.MAX_OPERATOR_BODY_BYTES) {
            session.logOut(
                    Reason.PROTOCOL_VIOLATION,
                    "the chunks of a command must be consecutive and total at most " + Protocol.MAX_OPERATOR_BODY_BYTES
                            + " bytes");
            return;
        }
        bodyQueryId = queryId;
        body.writeBytes(chunk);
        if (request.last() == BooleanType.TRUE) {
            runCommand(queryId, request.commandId(), command, body.toByteArray());
            body = new ByteArrayOutputStream(0);
        }
    }

    private void runCommand(long queryId, long commandId, String command, byte[] arguments) {
        if (runningCount >= MAX_RUNNING_COUNT) {
            String detail = "the session has " + MAX_RUNNING_COUNT + " unanswered commands";
            session.rejectQuery(queryId, new Rejection(Reason.OVERLOADED, detail));
            return;
        }
        runningCount++;
        relay.submitCommand(commandId, session.getAccount().id(), command, arguments, new OperatorRelay.Callback() {
            @Override
            public void onResult(byte[] json) {
                runningCount--;
                sendResult(queryId, json);
            }

            @Override
            public void onFailure(Reason reason, String detail) {
                runningCount--;
                session.rejectQuery(queryId, new Rejection(reason, detail));
            }
        });
    }

    private void sendResult(long queryId, byte[] result) {
        FrameWriter output = session.getOutput();
        int offset = 0;
        do {
            int length = Math.min(Protocol.MAX_CHUNK_BYTES, result.length - offset);
            output.endFrame(output.beginFrame(new OperatorResponseEncoder())
                    .queryId(queryId)
                    .last(Protocol.encodeBoolean(offset + length == result.length))
                    .putBody(result, offset, length));
            offset += length;
        } while (offset < result.length);
    }
}
