package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionOutput.beginSessionMessage;

import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.Violation;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quickfix.MessageUtils;
import quickfix.field.BeginSeqNo;
import quickfix.field.EncryptMethod;
import quickfix.field.GapFillFlag;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.PossDupFlag;
import quickfix.field.RefSeqNum;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.TestReqID;

/**
 * The FIX 4.4 session protocol for one authenticated connection: sequence numbers, rejects, heartbeats, resends and
 * logout. It uses no thread and no socket, and every call does bounded work.
 */
public final class SessionLayer {
    /** The connection around the session. */
    public interface Listener {
        void writeMessage(String text);

        /** Receives each valid application message once, in sequence unless it is marked otherwise. */
        void onApplicationMessage(InboundMessage message);

        /** A resend has been queued, whose gap fills replace the messages that are not stored. */
        void onResendRequested();

        /** A further Logon has reset the numbers. {@link #copyUnacknowledgedMessages} must follow. */
        void onSequencesReset();

        /** Everything before the client's Logout has been received. {@link #confirmLogout} must follow. */
        void onLogoutRequested();

        /** A valid message that follows the Logon is about to be processed, so the client's cancels can get through. */
        void onProgress();

        void disconnect();

        /** Disconnects once the venue has acknowledged the session's requests, or after a timeout. */
        void disconnectAfterAcknowledgements();
    }

    private static final double TEST_REQUEST_INTERVAL_COUNT = 1.2;
    private static final double DISCONNECT_INTERVAL_COUNT = 2.4;

    /** Some engines discard a ResendRequest that arrives during a gap of their own. */
    private static final int RESEND_REQUEST_REPEAT_SECONDS = 5;

    /** A gap blocks the client's cancels, while its connection keeps cancel-on-disconnect from running. */
    private static final int GAP_TIMEOUT_SECONDS = 60;

    private static final int LOGOUT_GAP_TIMEOUT_SECONDS = 10;

    /** Keeps a first Logon with a very high MsgSeqNum from using up the gateway's numbers. */
    private static final int MAX_FIRST_LOGON_REFUSAL_COUNT = 1_000_000;

    private final SessionId sessionId;
    private final MessageStore messages;
    private final InboundGap gap;
    private final ClientClock clientClock = new ClientClock();
    private final SessionOutput output;
    private final DeliveryProbes probes;
    private final InstantSource clock;
    private final Listener listener;
    private int heartbeatSeconds;
    private int secondsSinceReceived;
    private boolean testRequestSent;
    private boolean awaitsFirstMessage = true;

    /** The MsgSeqNum of a Logout that has not been passed to the listener, or 0. */
    private int logoutSequence;

    private boolean inputEnded;

    /** The MsgSeqNum of the gateway's Logon. */
    private int logonSequence;

    /**
     * How many messages the client may have skipped, until its first message shows where. See {@link RefusedLogons}.
     */
    private int skippedMessageCount;

    public SessionLayer(
            SessionId sessionId,
            MessageStore messages,
            StepQueue outputSteps,
            MemoryBudget.Share memory,
            InstantSource clock,
            Listener listener) {
        this.sessionId = sessionId;
        this.messages = messages;
        this.gap = new InboundGap(memory);
        this.output = new SessionOutput(sessionId, messages, outputSteps, clock, listener);
        this.probes = new DeliveryProbes(messages, output);
        this.clock = clock;
        this.listener = listener;
    }

    /** Answers a Logon that has passed all checks of {@link LogonRequest}. */
    public void acceptLogon(LogonRequest logon) {
        boolean resets = logon.startsNewSequences(messages);
        output.logEvent("logged on with MsgSeqNum " + logon.getSequence() + (resets ? " and a reset" : ""));
        List<InboundGap.QueuedMessage> queuedCancels = gap.takeCancels();
        if (resets) {
            messages.resetSequences();
            gap.clear();
            probes.invalidateProbes();
        }
        if (resets || messages.getStartTime().equals(Instant.EPOCH)) {
            messages.setStartTime(logon.getSendingTime());
        }
        gap.recordLogon(logon.getMessage());
        heartbeatSeconds = logon.getHeartbeatSeconds();
        clientClock.recordMessage(logon.getMessage(), clock.instant());
        logonSequence = messages.getNextOutboundSequence();
        int gapLength = logon.getSequence() - messages.getNextInboundSequence();
        // Nothing is stored for an account before its first logon, so its refusals are not counted.
        int skippedCount = messages.isNewSession()
                ? Math.min(gapLength, MAX_FIRST_LOGON_REFUSAL_COUNT)
                : messages.getRefusedLogons().countSkippedSequences(gapLength);
        skippedMessageCount = messages.getRefusedLogons().mayHaveBeenCounted(logon) ? skippedCount : 0;
        output.sendMessage(beginSessionMessage(MsgType.LOGON)
                .set(EncryptMethod.FIELD, EncryptMethod.NONE_OTHER)
                .set(HeartBtInt.FIELD, heartbeatSeconds)
                .set(ResetSeqNumFlag.FIELD, logon.resetsSequences() ? "Y" : ""));
        if (logon.getSequence() > messages.getNextInboundSequence()) {
            queueBehindGap(logon.getSequence(), InboundGap.PROCESSED);
        } else {
            messages.setNextInboundSequence(logon.getSequence() + 1);
        }
        output.padOutboundSequence(logonSequence + skippedCount);
        queuedCancels.forEach(this::dispatchQueuedCancel);
    }

    /**
     * Consumes one message. The returned task consumes the queued ones that are in sequence after it, and must run
     * next.
     */
    public PagedTask receiveMessage(InboundMessage message) {
        secondsSinceReceived = 0;
        testRequestSent = false;
        String sequencingError = HeaderRules.findSequencingError(message);
        Violation fatalViolation = HeaderRules.findFatalViolation(message, sessionId, clock.instant());
        if (sequencingError != null) {
            logOut(sequencingError);
        } else if (fatalViolation != null) {
            if (message.getSequence() == messages.getNextInboundSequence()) {
                messages.setNextInboundSequence(message.getSequence() + 1);
            }
            output.rejectMessage(message, fatalViolation);
            logOut(fatalViolation.text());
        } else if (!output.isLogoutSent() && !inputEnded) {
            updateClientClock(message);
            sequenceMessage(message);
        }
        if (!awaitsFirstMessage || output.isLogoutSent() || message.getType().equals(MsgType.LOGOUT)) {
            return this::processQueuedMessage;
        }
        awaitsFirstMessage = false;
        return copySkippedMessages(message).andThen(this::processQueuedMessage);
    }

    /** Gives {@code message} the next sequence number, and transmits it unless the session has ended. */
    public void sendMessage(OutboundMessage message) {
        output.sendMessage(message);
    }

    /**
     * Returns a task that repeats, with PossResend, what the client had not acknowledged when the numbers were reset.
     * No resend can deliver that. Run it after each Logon, ahead of new reports.
     */
    public PagedTask copyUnacknowledgedMessages() {
        if (!messages.hasUncopiedMessages()) {
            return PagedTask.of(() -> {});
        }
        PagedTask copies = output::copyUnacknowledgedPage;
        // At once, or the copies would accumulate over short connections that each begin with a reset.
        return copies.andThen(PagedTask.of(probes::sendProbeIfNeeded));
    }

    /** Returns whether the client has acknowledged all stored messages, and asks it to otherwise. */
    public boolean pollAcknowledgement() {
        probes.sendProbeIfNeeded();
        return !messages.hasUnacknowledgedMessageAfter(0);
    }

    /**
     * Call once a second. Time is counted in calls, so a pause of the gateway or a step of its clock times nobody out.
     *
     * @param inputWaiting whether the gateway is behind with the client's messages, which is not the client's silence
     */
    public void runTimers(boolean inputWaiting) {
        if (inputWaiting) {
            secondsSinceReceived = 0;
        }
        output.resetLogLimit();
        int stalledSeconds = gap.countStalledSecond(messages.getNextInboundSequence());
        int gapTimeoutSeconds = logoutSequence != 0 ? LOGOUT_GAP_TIMEOUT_SECONDS : GAP_TIMEOUT_SECONDS;
        if (stalledSeconds >= gapTimeoutSeconds) {
            logOut(describeOpenGap(gapTimeoutSeconds + " s"));
            return;
        }
        if (stalledSeconds > 0 && stalledSeconds % RESEND_REQUEST_REPEAT_SECONDS == 0) {
            output.requestResend();
        }
        probes.runTimer();
        if (heartbeatSeconds > 0) {
            runHeartbeatTimers();
        }
    }

    /** Returns whether the session must be logged out, because the day of its sequence numbers has ended. */
    public boolean isDailyResetDue(DailyReset dailyReset) {
        return !output.isLogoutSent() && dailyReset.endsSession(messages.getStartTime(), clock.instant());
    }

    public boolean isGapOpen() {
        return gap.getMessageCount() > 0;
    }

    /**
     * Runs the cancels behind a gap that this connection can no longer close, and returns whether there were any. Later
     * messages are ignored. The cancels' MsgSeqNums stay unused, so the next Logon requests them again.
     */
    public boolean endInput() {
        inputEnded = true;
        List<InboundGap.QueuedMessage> queuedCancels = gap.takeCancels();
        queuedCancels.forEach(this::dispatchQueuedCancel);
        return !queuedCancels.isEmpty();
    }

    /** Answers the client's Logout after any resend in progress, and disconnects. */
    public void confirmLogout() {
        if (!output.isLogoutSent()) {
            endInput();
            output.confirmLogout();
        }
    }

    /**
     * Ends the session at once. No Logout overtakes a resend, because an engine that counts it would skip a message.
     */
    public void logOut(String reason) {
        boolean ranCancels = endInput();
        output.sendLogout(reason);
        if (ranCancels) {
            listener.disconnectAfterAcknowledgements();
        } else {
            listener.disconnect();
        }
    }

    /**
     * The skipped numbers may be those of messages that were lost with the previous connection. No resend can deliver
     * them.
     */
    private PagedTask copySkippedMessages(InboundMessage firstMessage) {
        if (skippedMessageCount == 0) {
            return PagedTask.of(messages.getRefusedLogons()::clear);
        }
        int expectedSequence = firstMessage.getType().equals(MsgType.RESEND_REQUEST)
                ? Math.min(logonSequence, firstMessage.getUnsignedInt(BeginSeqNo.FIELD))
                : logonSequence;
        return new MessageScan(
                messages,
                Math.max(1, expectedSequence - skippedMessageCount),
                expectedSequence - 1,
                output::sendCopy,
                messages.getRefusedLogons()::clear);
    }

    private void updateClientClock(InboundMessage message) {
        Instant now = clock.instant();
        clientClock.recordMessage(message, now);
        clientClock.beginProbeIfDelayed(message, now).ifPresent(output::sendTestRequest);
    }

    private void sequenceMessage(InboundMessage message) {
        int sequence = message.getSequence();
        int expectedSequence = messages.getNextInboundSequence();
        String validType = message.getViolation() == null ? message.getType() : "";
        if (validType.equals(MsgType.SEQUENCE_RESET) && !message.isFlagSet(GapFillFlag.FIELD)) {
            advanceInboundSequence(message);
        } else if (validType.equals(MsgType.LOGON) && !message.getHeader().isFlagSet(PossDupFlag.FIELD)) {
            receiveRepeatedLogon(new LogonRequest(message, Duration.ZERO));
        } else if (sequence == expectedSequence) {
            processMessage(message);
        } else if (sequence < expectedSequence) {
            receiveLowSequence(message);
        } else if (validType.equals(MsgType.RESEND_REQUEST)) {
            // Served at once, or two sides that both have a gap would wait for each other.
            startResend(message);
            queueBehindGap(sequence, InboundGap.PROCESSED);
        } else if (validType.equals(MsgType.LOGOUT)) {
            // Kept outside the queue, because the client's gap fill may cover its own Logout.
            logoutSequence = sequence;
            queueBehindGap(sequence, InboundGap.PROCESSED);
        } else {
            queueBehindGap(sequence, InboundGap.QueuedMessage.of(message));
        }
    }

    /** Within a session, a Logon can only reset the sequence numbers. */
    private void receiveRepeatedLogon(LogonRequest logon) {
        if (logon.resetsSequences() && logon.getSequence() == 1 && logon.getHeartbeatSeconds() == heartbeatSeconds) {
            acceptLogon(logon);
            listener.onSequencesReset();
        } else {
            logOut(Reason.PROTOCOL_VIOLATION + ": a further Logon needs ResetSeqNumFlag, MsgSeqNum 1 and HeartBtInt "
                    + heartbeatSeconds);
        }
    }

    private void receiveLowSequence(InboundMessage message) {
        Violation violation = HeaderRules.findMissingOriginalTime(message);
        if (!message.getHeader().isFlagSet(PossDupFlag.FIELD)) {
            logOut(HeaderRules.describeLowSequence(messages.getNextInboundSequence(), message.getSequence()));
        } else if (violation != null) {
            output.rejectMessage(message, violation);
        }
    }

    private void queueBehindGap(int sequence, InboundGap.QueuedMessage message) {
        if (gap.getMessageCount() >= InboundGap.MAX_MESSAGE_COUNT) {
            logOut(describeOpenGap(InboundGap.MAX_MESSAGE_COUNT + " messages"));
            return;
        }
        gap.addMessage(sequence, message);
        if (gap.beginResendRequest(messages.getNextInboundSequence(), sequence)) {
            output.requestResend();
        }
    }

    private boolean processQueuedMessage() {
        if (output.isLogoutSent()) {
            return false;
        }
        int expectedSequence = messages.getNextInboundSequence();
        Map.Entry<Integer, InboundGap.QueuedMessage> queued = gap.takeMessage(expectedSequence);
        if (queued == null) {
            if (logoutSequence != 0 && logoutSequence < expectedSequence) {
                logoutSequence = 0;
                listener.onLogoutRequested();
            }
            return false;
        }
        if (queued.getValue().equals(InboundGap.PROCESSED)) {
            messages.setNextInboundSequence(Math.max(expectedSequence, queued.getKey() + 1));
        } else if (queued.getKey() == expectedSequence) {
            processMessage(queued.getValue().parseMessage());
        } else {
            processSkippedMessage(queued.getValue().parseMessage());
        }
        return true;
    }

    /**
     * An engine that resends nothing gap-fills all that it has sent, including what has arrived behind the gap. Such a
     * cancel must still run, and every other request needs an answer.
     */
    private void processSkippedMessage(InboundMessage message) {
        if (!MessageUtils.isAdminMessage(message.getType())) {
            message.recordSkippedSequence();
            dispatchMessage(message);
        }
    }

    /** Reports no progress, which would stop the cancel-on-disconnect delay of a connection that has failed. */
    private void dispatchQueuedCancel(InboundGap.QueuedMessage queuedCancel) {
        InboundMessage cancel = queuedCancel.parseMessage();
        Violation violation = findViolation(cancel);
        if (violation != null) {
            output.rejectMessage(cancel, violation);
        } else {
            cancel.markOutOfSequence();
            listener.onApplicationMessage(cancel);
        }
    }

    private void processMessage(InboundMessage message) {
        messages.setNextInboundSequence(message.getSequence() + 1);
        dispatchMessage(message);
    }

    private void dispatchMessage(InboundMessage message) {
        Violation violation = findViolation(message);
        if (violation != null) {
            output.rejectMessage(message, violation);
            return;
        }
        if (gap.followsLogon(message)) {
            listener.onProgress();
        }
        switch (message.getType()) {
            case MsgType.LOGON -> {}
            case MsgType.HEARTBEAT -> probes.recordHeartbeat(message.getText(TestReqID.FIELD));
            case MsgType.TEST_REQUEST ->
                output.sendMessage(beginSessionMessage(MsgType.HEARTBEAT).copyFields(message, TestReqID.FIELD));
            case MsgType.RESEND_REQUEST -> startResend(message);
            case MsgType.SEQUENCE_RESET -> advanceInboundSequence(message);
            case MsgType.LOGOUT -> logoutSequence = message.getSequence();
            case MsgType.REJECT, MsgType.BUSINESS_MESSAGE_REJECT ->
                output.logEvent("the client rejected message " + message.getUnsignedInt(RefSeqNum.FIELD));
            default -> {
                Instant now = clock.instant();
                message.recordProcessingTime(now, clientClock.measureDelay(message, now));
                if (gap.isResendWithinConnection(message)) {
                    message.markFirstSentOnThisConnection();
                }
                listener.onApplicationMessage(message);
            }
        }
    }

    private void startResend(InboundMessage request) {
        probes.invalidateProbes();
        output.startResend(request);
    }

    private void advanceInboundSequence(InboundMessage sequenceReset) {
        int newSequence = sequenceReset.getUnsignedInt(NewSeqNo.FIELD);
        if (newSequence < messages.getNextInboundSequence()) {
            output.rejectValue(
                    sequenceReset, NewSeqNo.FIELD, "NewSeqNo must be at least " + messages.getNextInboundSequence());
        } else {
            messages.setNextInboundSequence(newSequence);
        }
    }

    private void runHeartbeatTimers() {
        // The first call can follow a message at once, so it does not count against the client.
        int silentSeconds = secondsSinceReceived++;
        if (silentSeconds >= DISCONNECT_INTERVAL_COUNT * heartbeatSeconds) {
            logOut(Reason.HEARTBEAT_TIMEOUT + ": no message for " + silentSeconds + " s");
        } else if (silentSeconds >= TEST_REQUEST_INTERVAL_COUNT * heartbeatSeconds && !testRequestSent) {
            testRequestSent = true;
            output.sendTestRequest("TEST");
        } else if (output.countSilentSecond() >= heartbeatSeconds) {
            output.sendMessage(beginSessionMessage(MsgType.HEARTBEAT));
        }
    }

    private String describeOpenGap(String limit) {
        return Reason.PROTOCOL_VIOLATION + ": MsgSeqNum " + messages.getNextInboundSequence()
                + " was not resent within " + limit;
    }

    private static @Nullable Violation findViolation(InboundMessage message) {
        return message.getViolation() != null ? message.getViolation() : HeaderRules.findMissingOriginalTime(message);
    }
}
