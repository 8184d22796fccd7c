package dev.mulberry.fix;

import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.store.Store;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The step queues of one connection, and when each of them waits. They are separate so that nothing delays a cancel.
 */
final class ConnectionQueues {
    private final StepQueue inputSteps;
    private final StepQueue reportSteps;
    private final StepQueue resendSteps;
    private final StepQueue querySteps;
    private final StepQueue bookSteps;

    /**
     * @param inputPauseAction pauses or resumes reading from the client
     * @param reportPauseAction pauses or resumes the venue's reports
     */
    ConnectionQueues(
            GatewayContext context,
            MemoryBudget.Share memory,
            ConnectionOutput output,
            Consumer<Boolean> inputPauseAction,
            Consumer<Boolean> reportPauseAction) {
        Function<StepQueue.FlowControl, StepQueue> queueFactory =
                flowControl -> new StepQueue(context.eventLoop(), context.commit(), memory, flowControl);
        Store store = context.store();
        StepQueue resends = queueFactory.apply(_ -> output.isBlocked());
        resendSteps = resends;
        inputSteps = queueFactory.apply(new PausingFlowControl(inputPauseAction, store::mustWait));
        reportSteps = queueFactory.apply(new PausingFlowControl(
                reportPauseAction,
                backlogged -> output.isBlocked() || resends.getQueuedBytes() > 0 || store.mustWait(backlogged)));
        StepQueue.FlowControl background = _ -> output.isBusy() || resends.getQueuedBytes() > 0;
        querySteps = queueFactory.apply(background);
        bookSteps = queueFactory.apply(background);
    }

    /** Returns the queue of the client's messages. */
    StepQueue getInputSteps() {
        return inputSteps;
    }

    /** Returns the queue of the venue's reports. */
    StepQueue getReportSteps() {
        return reportSteps;
    }

    StepQueue getResendSteps() {
        return resendSteps;
    }

    /** Returns the queue of mass status and security list requests. */
    StepQueue getQuerySteps() {
        return querySteps;
    }

    StepQueue getBookSteps() {
        return bookSteps;
    }

    void close() {
        List.of(inputSteps, reportSteps, resendSteps, querySteps, bookSteps).forEach(StepQueue::close);
    }

    private record PausingFlowControl(Consumer<Boolean> pauseAction, StepQueue.FlowControl output)
            implements StepQueue.FlowControl {
        @Override
        public boolean isOutputBlocked(boolean backlogged) {
            return output.isOutputBlocked(backlogged);
        }

        @Override
        public void setSourcePaused(boolean paused) {
            pauseAction.accept(paused);
        }
    }
}
