package dev.mulberry.node.gateway;

import dev.mulberry.node.feed.BatchWriter;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a gateway loop for one shard. Each is <em>held</em> until its stream has started and this site has
 * reached its cursor, then <em>unsent</em> until there is a leader, <em>throttled</em> while its account's window is
 * full, <em>released</em> until the shard's window has room, and <em>in flight</em> until the leader has applied it.
 * Logged answers do not pass through here: they reach the session in its report stream.
 */
final class CommandQueue {

    static final Rejection UNAVAILABLE = new Rejection(Reason.UNAVAILABLE, "the shard's leader did not answer in time");

    /** Limits what a loop can put into a leader's input queue, where an overflow would end the subscription. */
    private static final int WINDOW_SIZE = 4096;

    private static final Rejection ACCOUNT_AT_LIMIT = new Rejection(
            Reason.OVERLOADED,
            "the account has reached its limit of live postings, orders and pending requests; cancel some");

    /** With more commands than this, their latency measures the queue rather than the network. */
    private static final int MAX_UNQUEUED_COUNT = 256;

    private static final long MIN_EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * About ten times the cost of scanning one cancel. Cancels do not expire, so at a fixed interval the scans of all
     * shards could take the whole loop, and starve the replays that held cancels await. See
     * journal/bugs/cancels/overload-sustains-itself.md.
     */
    private static final long EXPIRY_INTERVAL_NANOS_PER_CANCEL = TimeUnit.MICROSECONDS.toNanos(10);

    private static final Rejection REPEAT_REFUSED = new Rejection(
            Reason.OUTCOME_UNKNOWN,
            "an earlier leader may have run the cancel, and the disk of this one is nearly full");
    private static final Rejection FOLLOWS_REFUSED_MASS_CANCEL = new Rejection(
            Reason.OVERLOADED,
            "the shard has refused a mass cancel of this session, whose retry would end the request");
    private static final Rejection REPEAT_FOLLOWS_REFUSED_MASS_CANCEL = new Rejection(
            Reason.OUTCOME_UNKNOWN,
            "an earlier leader may have run the request, and this one has refused a mass cancel of this session");
    private static final Rejection MASS_CANCEL_ID_COLLIDES = new Rejection(
            Reason.REQUEST_ID_REUSED, "requestId is that of another process's mass cancel; send a new id");
    private static final Rejection MASS_CANCEL_ID_EVICTED = new Rejection(
            Reason.REQUEST_ID_REUSED,
            "requestId is older than the mass cancels that the shard remembers; send a new id");
    private static final Rejection MASS_CANCEL_ID_REUSED = new Rejection(
            Reason.REQUEST_ID_REUSED,
            "requestId is that of an earlier mass cancel, so this one ended nothing; send a new id");

    private static final Map<Reason, Rejection> SHARD_REJECTIONS = new EnumMap<>(Reason.class);

    static {
        for (Reason reason : Reason.values()) {
            SHARD_REJECTIONS.put(reason, new Rejection(reason, describeShardRefusal(reason)));
        }
    }

    /** Repeats an answer that the session's stream will not deliver, because it has already passed it. */
    @FunctionalInterface
    interface DuplicateListener {
        void onDuplicate(int shardId, PendingCommand command, long firstPosition);
    }

    // An ordinary command touches only the objects that are allocated first, which lie in memory beside this one.
    private final ArrayDeque<PendingCommand> unsent = new ArrayDeque<>(3);
    private final AdmissionControl admission;
    private final ArrayDeque<PendingCommand> held;
    private final ThrottledCommands throttled;
    private final ArrayDeque<PendingCommand> released;
    private final OverdueCancels overdueCancels;

    /** A ring indexed by command number. A command that was refused ahead of earlier ones leaves a null. */
    private final @Nullable PendingCommand[] inFlight;

    private final GatewayContext context;
    private final int shardId;
    private final CommandPool pool;
    private final CommandWindows windows;
    private final ShardProgress progress;
    /** For each origin, the least position that a held command waits for. */
    private final Cursor heldThreshold;

    /** False only if no command is held, throttled or released. */
    private boolean hasBacklog;

    /**
     * The command number of the first slot of {@link #inFlight}. An empty ring restarts there, so that the same slots
     * stay in the cache.
     */
    private long slotOriginNumber;

    private long firstNumber = 1;
    private long nextNumber = 1;
    private long nextExpiryNanos;

    CommandQueue(GatewayContext context, int shardId, ShardProgress progress) {
        this.context = context;
        this.shardId = shardId;
        this.progress = progress;
        pool = context.getCommandPool();
        windows = pool.getWindows();
        admission = new AdmissionControl(context, pool);
        held = new ArrayDeque<>();
        throttled = new ThrottledCommands(context, shardId);
        released = new ArrayDeque<>();
        overdueCancels = new OverdueCancels();
        heldThreshold = new Cursor().setAll(_ -> Long.MAX_VALUE);
        inFlight = new PendingCommand[Integer.highestOneBit(context.scaleSize(WINDOW_SIZE, 32))];
    }

    boolean isEmpty() {
        return getSize() == 0;
    }

    boolean hasUnsentCommands() {
        return hasBacklog || !unsent.isEmpty();
    }

    long getFirstUnansweredNumber() {
        return firstNumber;
    }

    boolean admitsRequest(AccountUsage account, boolean isPost) {
        int overtakenCount = hasBacklog ? throttled.getSize() - throttled.countCommandsAhead(account) : 0;
        return admission.admitsRequest(account, getSize() - overtakenCount, isPost);
    }

    /** Takes ownership of {@code command}, and returns false if it is held. */
    boolean addCommand(PendingCommand command) {
        // The stream of a closed session never starts.
        boolean started = !command.getSession().isStreamStarting(shardId)
                || (command.cancel && command.getSession().isClosed());
        if (started && command.streamPosition == PendingCommand.UNKNOWN_POSITION) {
            command.streamPosition = command.getSession()
                    .getDeliveredPosition(shardId, context.getNode().getSite());
        }
        if (progress.isLost(command.requiredCursor)) {
            withdrawIfOvertaken(command);
            progress.sendPassedCutoffs(command.getSession(), command.requiredCursor);
            context.rejectCommand(command, ShardProgress.HISTORY_LOST);
        } else if (started && progress.getCursor().covers(command.requiredCursor)) {
            withdrawIfOvertaken(command);
            if (command.isMassCancel()) {
                withdrawHeldCommands(command.getSession());
            }
            unsent.add(command);
        } else {
            hasBacklog = true;
            command.waitedAtGateway = true;
            held.add(command);
            lowerHeldThreshold(command.requiredCursor);
            return false;
        }
        return true;
    }

    /** Moves unsent commands into {@code batch}, as far as the windows allow. */
    void writeCommands(BatchWriter batch, long nowNanos) {
        if (firstNumber == nextNumber) {
            slotOriginNumber = nextNumber;
        }
        while (!hasBacklog && !unsent.isEmpty() && hasRoom(batch) && windows.tryAddCommand(unsent.element())) {
            writeCommand(batch, unsent.remove(), nowNanos);
        }
        if (!hasUnsentCommands()) {
            return;
        }
        while (!unsent.isEmpty()) {
            throttled.addCommand(unsent.remove(), released);
        }
        throttled.releaseCommands(released, firstNumber, nextNumber);
        while (!released.isEmpty() && hasRoom(batch)) {
            writeCommand(batch, released.remove(), nowNanos);
        }
        hasBacklog = held.size() + throttled.getSize() + released.size() > 0;
    }

    /** Makes every command unsent again, in the order of its account. */
    void requeueInFlight() {
        throttled.visitCommands(this::requeueCommands);
        requeueCommands(released);
        for (long number = nextNumber - 1; number >= firstNumber; number--) {
            PendingCommand command = takeInFlight(number);
            if (command != null) {
                windows.setInWindow(command, false);
                unsent.addFirst(command);
                // The leader may have refused this copy and applied the mass cancel behind it, without the answers
                // arriving.
                if (withdrawIfOvertaken(command)) {
                    unsent.addFirst(unsent.removeLast());
                }
            }
        }
        firstNumber = nextNumber;
    }

    void onRefused(long commandNumber, Reason reason, boolean accountAtLimit, boolean idMayBeEvicted) {
        PendingCommand command = takeInFlight(commandNumber);
        if (command != null) {
            withdrawIfOvertaken(command);
            if (Protocol.isTransient(reason)) {
                recordMassCancelRefusal(command);
            }
            if (reason == Reason.REQUEST_ID_REUSED && command.massCancel != null) {
                context.rejectCommand(
                        command,
                        idMayBeEvicted ? MASS_CANCEL_ID_EVICTED : MASS_CANCEL_ID_COLLIDES,
                        idMayBeEvicted ? EarlierCopy.NOT_CHECKED : EarlierCopy.INVALID);
                return;
            }
            boolean uncertain = (reason == Reason.DISK_FULL || (reason == Reason.OVERLOADED && command.cancel))
                    && command.retransmitted;
            Rejection rejection = accountAtLimit ? ACCOUNT_AT_LIMIT : SHARD_REJECTIONS.get(reason);
            if (reason == Reason.NONE && command.ruleRejection != null) {
                rejection = command.ruleRejection;
            }
            // The leader's refusal follows its earlier events in the feed.
            EarlierCopy earlierCopy = reason == Reason.OVERLOADED && !command.cancel
                    ? command.getSession().checkEarlierCopy(shardId, command.requestId)
                    : EarlierCopy.NOT_CHECKED;
            context.rejectCommand(command, uncertain ? REPEAT_REFUSED : Objects.requireNonNull(rejection), earlierCopy);
        }
    }

    void onDuplicate(long commandNumber, long firstPosition, DuplicateListener listener) {
        PendingCommand command = findInFlight(commandNumber);
        if (command != null && command.massCancel != null && !command.retransmitted) {
            command.massCancel.effectiveShardCount--;
        } else if (command != null && command.massCancel == null && firstPosition <= command.streamPosition) {
            command.cancelTargetId = PendingCommand.NO_TARGET;
            listener.onDuplicate(shardId, command, firstPosition);
        }
    }

    void onCancelDeferred(long commandNumber, long targetRequestId) {
        PendingCommand command = findInFlight(commandNumber);
        if (command != null && command.massCancel == null) {
            acknowledgeCancel(command, targetRequestId);
        }
    }

    /** Ends a feed batch, which may also have started streams and advanced the cursor. */
    void onBatchEnd(long appliedCommandNumber, long nowNanos) {
        while (firstNumber < nextNumber && (firstNumber <= appliedCommandNumber || findInFlight(firstNumber) == null)) {
            PendingCommand command = takeInFlight(firstNumber);
            firstNumber++;
            if (command != null) {
                context.getFillTimer()
                        .onCommandApplied(
                                shardId,
                                command.getSession().getReportAccountId(),
                                command.requestId,
                                command.arrivalNanos,
                                nowNanos);
                admission.recordCompletion(getSize(), command.arrivalNanos, nowNanos);
                admission.detectOverload(command, nowNanos);
                if (getSize() < MAX_UNQUEUED_COUNT) {
                    context.getPacer().recordRoundTrip(nowNanos - command.arrivalNanos);
                }
                completeCommand(command);
            }
        }
        if (!hasBacklog || held.isEmpty() || !progress.getCursor().reachesAnyOf(heldThreshold)) {
            return;
        }
        scanHeldCommands();
    }

    /** A whole window of commands with long client texts would exceed the transport's limit. */
    private boolean hasRoom(BatchWriter batch) {
        return hasRoomInFlight() && batch.getLength() < Transport.MAX_MESSAGE_BYTES / 2;
    }

    private boolean hasRoomInFlight() {
        return nextNumber - firstNumber < inFlight.length;
    }

    private void writeCommand(BatchWriter batch, PendingCommand command, long nowNanos) {
        if (isAbandoned(command)) {
            withdrawIfOvertaken(command);
            pool.releaseCommand(command);
            return;
        }
        if (nowNanos - command.arrivalNanos >= ShardProgress.WAIT_TIMEOUT_NANOS
                && !command.cancel
                && !command.transmitted) {
            withdrawIfOvertaken(command);
            context.rejectCommand(command, UNAVAILABLE);
            return;
        }
        if (followsRefusedMassCancel(command)) {
            withdrawIfOvertaken(command);
            context.rejectCommand(
                    command, command.transmitted ? REPEAT_FOLLOWS_REFUSED_MASS_CANCEL : FOLLOWS_REFUSED_MASS_CANCEL);
            return;
        }
        recordMassCancelRetry(command);
        batch.endMessage(batch.beginMessage(context.getCodecs().command)
                .commandNumber(nextNumber)
                .refusable(BatchWriter.encodeFlag(!command.cancel && !command.transmitted))
                .accountId(command.getSession().getReportAccountId())
                .requestId(command.requestId)
                .instrumentId(command.instrumentId)
                .repeatOnly(BatchWriter.encodeFlag(command.ruleRejection != null))
                .putCommand(command.bytes, 0, command.length));
        command.retransmitted = command.transmitted;
        command.transmitted = true;
        inFlight[getSlot(nextNumber++)] = command;
    }

    private void scanHeldCommands() {
        heldThreshold.setAll(_ -> Long.MAX_VALUE);
        for (int remainingCount = held.size(); remainingCount > 0; remainingCount--) {
            addCommand(held.remove());
        }
    }

    /**
     * Has the held commands examined at the end of this batch, because a stream may have started or a log has closed.
     */
    void requestHeldScan() {
        heldThreshold.setAll(0, 0, 0);
    }

    boolean isExpiryDue(long nowNanos) {
        return nowNanos >= nextExpiryNanos;
    }

    /** Refuses overdue requests. {@code established} tells whether the leader answers, so that the queue moves. */
    void expireCommands(long nowNanos, boolean established, boolean partlyPartitioned) {
        overdueCancels.beginScan(partlyPartitioned);
        expireFrom(held, nowNanos);
        scanHeldCommands();
        expireFrom(released, nowNanos);
        if (throttled.getSize() > 0) {
            throttled.visitCommands(commands -> expireOldest(commands, nowNanos, established));
        }
        expireFrom(unsent, nowNanos);
        long overdueCount = overdueCancels.getReviewedCount();
        if (overdueCount > 0) {
            context.getCounter("gateway_overdue_cancel_reviews").add(overdueCount);
        }
        // An estimate for the whole loop, whose other shards may have as many.
        long loopOverdueCount = Math.min(
                overdueCount * Protocol.MAX_SHARD_COUNT, pool.getMemoryLimit().getUsedUnits());
        nextExpiryNanos =
                nowNanos + Math.max(MIN_EXPIRY_INTERVAL_NANOS, loopOverdueCount * EXPIRY_INTERVAL_NANOS_PER_CANCEL);
    }

    private void lowerHeldThreshold(Cursor requiredCursor) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            if (requiredCursor.get(origin) > progress.getCursor().get(origin)) {
                heldThreshold.set(origin, Math.min(heldThreshold.get(origin), requiredCursor.get(origin)));
            }
        }
    }

    private void requeueCommands(ArrayDeque<PendingCommand> commands) {
        while (!commands.isEmpty()) {
            windows.setInWindow(commands.getLast(), false);
            unsent.addFirst(commands.removeLast());
        }
    }

    /**
     * A throttled queue can be long, so an order in it expires only when it is among the oldest. While the queue moves,
     * one behind a cancel expires in {@link #writeCommand}.
     */
    private void expireOldest(ArrayDeque<PendingCommand> commands, long nowNanos, boolean established) {
        ArrayDeque<PendingCommand> oldest = new ArrayDeque<>();
        while (oldest.size() < inFlight.length
                && !commands.isEmpty()
                && !(established && commands.element().cancel)
                && nowNanos - commands.element().arrivalNanos >= ShardProgress.WAIT_TIMEOUT_NANOS) {
            oldest.add(commands.remove());
        }
        expireFrom(oldest, nowNanos);
        oldest.reversed().forEach(commands::addFirst);
    }

    /** A cancel waits for any length of time, and so does a command whose outcome only a leader can tell. */
    private void expireFrom(ArrayDeque<PendingCommand> commands, long nowNanos) {
        for (int remainingCount = commands.size(); remainingCount > 0; remainingCount--) {
            PendingCommand command = commands.remove();
            boolean overdue = nowNanos - command.arrivalNanos >= ShardProgress.WAIT_TIMEOUT_NANOS;
            if (overdue && command.cancel && !overdueCancels.reviewCancel(command)) {
                // The copy that is kept can be refused.
                recordMassCancelRefusal(command);
                pool.releaseCommand(command);
            } else if (!overdue || command.cancel || command.transmitted) {
                commands.add(command);
            } else {
                boolean caughtUp = progress.getCursor().covers(command.requiredCursor);
                withdrawIfOvertaken(command);
                context.rejectCommand(command, caughtUp ? UNAVAILABLE : ShardProgress.NOT_CAUGHT_UP);
            }
        }
    }

    /**
     * The withdrawals must be committed before the mass cancel is accepted, because this node may fail while it holds
     * their targets.
     */
    private void withdrawHeldCommands(Session session) {
        for (PendingCommand command : held) {
            if (command.getSession().equals(session) && !command.withdrawnWhileHeld) {
                command.withdrawnWhileHeld = withdrawIfOvertaken(command);
            }
        }
    }

    /**
     * Appends a withdrawal to {@link #unsent}, and returns true, if the session created a mass cancel after
     * {@code command}.
     */
    private boolean withdrawIfOvertaken(PendingCommand command) {
        Session session = command.getSession();
        long massCancelId = session.findCoveringMassCancelId(command.requestId, command.instrumentId);
        if (massCancelId == SessionMassCancels.NOT_COVERED || !command.withdrawable) {
            return false;
        }
        unsent.add(pool.acquireWithdrawal(
                session, massCancelId, command.instrumentId, command.requestId, /* atAllSites= */ false));
        context.requestChannelPoll(shardId);
        return true;
    }

    private boolean followsRefusedMassCancel(PendingCommand command) {
        RefusedMassCancels refused = command.getSession().findRefusedMassCancels(shardId);
        return refused != null && command.withdrawable && refused.blocksRequest(command.arrivalNanos);
    }

    private void recordMassCancelRefusal(PendingCommand command) {
        if (command.isMassCancel()) {
            command.getSession()
                    .getOrCreateRefusedMassCancels(shardId)
                    .addRefusal(command.requestId, context.getNowNanos());
        }
    }

    private void recordMassCancelRetry(PendingCommand command) {
        RefusedMassCancels refused =
                command.isMassCancel() ? command.getSession().findRefusedMassCancels(shardId) : null;
        if (refused != null) {
            refused.recordRetry(command.requestId);
        }
    }

    /** Without its session, an order must not run long after it was placed, nor a post after cancel-on-disconnect. */
    private static boolean isAbandoned(PendingCommand command) {
        Session session = command.getSession();
        return session.isClosed()
                && !command.cancel
                && (command.transmitted || session.getDisconnectTimeoutMillis() > 0);
    }

    private void acknowledgeCancel(PendingCommand command, long targetRequestId) {
        command.cancelTargetId = PendingCommand.NO_TARGET;
        Session session = command.getSession();
        new ReportWriter(shardId, false)
                .writeDeferredCancel(
                        session.getOutput(),
                        context.getNode().getSite(),
                        session.getReportAccountId(),
                        command.instrumentId,
                        command.requestId,
                        targetRequestId);
    }

    private void completeCommand(PendingCommand command) {
        // The logged answer never reaches a session without this shard, and can wait for seconds behind a replay.
        if (command.cancelTargetId != PendingCommand.NO_TARGET
                && (!command.getSession().hasShard(shardId)
                        || command.getSession().isStreamReplaying(shardId))) {
            acknowledgeCancel(command, command.cancelTargetId);
        }
        // The refusal of an earlier copy can arrive after this one was sent.
        recordMassCancelRetry(command);
        PendingCommand.MassCancelProgress massCancel = command.massCancel;
        if (massCancel != null && --massCancel.remainingShardCount == 0 && !massCancel.refused) {
            answerMassCancel(command.getSession(), command.requestId, massCancel);
        }
        pool.releaseCommand(command);
    }

    private void answerMassCancel(Session session, long requestId, PendingCommand.MassCancelProgress massCancel) {
        session.getMassCancels().recordFinalAnswer(requestId);
        boolean repeated = massCancel.effectiveShardCount == 0;
        if (!repeated || massCancel.mayBeResend) {
            FrameWriter output = session.getOutput();
            output.endFrame(output.beginFrame(new MassCancelAcceptedEncoder())
                    .requestId(requestId)
                    .repeated(Protocol.encodeBoolean(repeated)));
        } else {
            context.rejectRequest(session, requestId, MASS_CANCEL_ID_REUSED);
        }
    }

    private int getSize() {
        int backlogSize = hasBacklog ? held.size() + throttled.getSize() + released.size() : 0;
        return backlogSize + unsent.size() + (int) (nextNumber - firstNumber);
    }

    private int getSlot(long commandNumber) {
        return (int) (commandNumber - slotOriginNumber) & (inFlight.length - 1);
    }

    private @Nullable PendingCommand findInFlight(long commandNumber) {
        return commandNumber >= firstNumber && commandNumber < nextNumber ? inFlight[getSlot(commandNumber)] : null;
    }

    private @Nullable PendingCommand takeInFlight(long commandNumber) {
        PendingCommand command = findInFlight(commandNumber);
        if (command != null) {
            inFlight[getSlot(commandNumber)] = null;
        }
        return command;
    }

    private static String describeShardRefusal(Reason reason) {
        return switch (reason) {
            case OUTCOME_UNKNOWN ->
                "requestId is older than the requests that the shard remembers, or its repeat follows a refused mass cancel;"
                        + " query its status";
            case REQUEST_ID_REUSED -> "requestId was already used on this instrument, with other arguments";
            case OVERLOADED -> "the shard is at its capacity and takes only cancels";
            case DISK_FULL -> "the disk of the shard's leader is nearly full, and it takes only cancels";
            case CLOCK_UNSYNCHRONIZED -> "the clock of the shard's leader failed its check, and it takes only cancels";
            case UNAVAILABLE ->
                "the shard takes only cancels until it has the site's halts, and the other sites have verified its log";
            case NOT_CAUGHT_UP -> "a mass cancel that this site has yet to import would end the request; retry in 1 s";
            case SITE_RETIRED -> "this site has been retired";
            default -> "the shard refused the request";
        };
    }
}
