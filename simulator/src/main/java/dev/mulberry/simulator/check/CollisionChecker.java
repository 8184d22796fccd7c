package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.runtime.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the sessions of processes that have generated one request id. Only the session whose tag is in the first event
 * takes a report for its outcome, no session whose request runs reports a rejection, and each gets an answer.
 */
public final class CollisionChecker {
    private final List<Sender> senders = new ArrayList<>();
    private final TrackedRequest<?> tracked;
    private final CommittedLogs logs;
    private final Recorder recorder;

    CollisionChecker(TrackedRequest<?> tracked, CommittedLogs logs, Recorder recorder) {
        this.tracked = tracked;
        this.logs = logs;
        this.recorder = recorder;
    }

    /** Returns the listener for one more session. */
    public Sender addSender() {
        senders.add(new Sender());
        return senders.getLast();
    }

    /**
     * Describes a session without an answer, if there is one. It also checks each rejection against the events since.
     */
    public Optional<String> findMissingOutcome() {
        senders.forEach(Sender::checkRejection);
        return senders.stream()
                .filter(sender -> !sender.hasEnded && !tracked.mayHaveReachedLostSite())
                .findFirst()
                .map(sender -> "no answer to the sender " + sender.senderTag + " of the collided " + tracked);
    }

    private Optional<CommittedEvent> findFirstEvent() {
        return logs.getAccountEvents(tracked.getAccountId()).stream()
                .filter(committed -> committed.event().getAccountId() == tracked.getAccountId()
                        && committed.event().getRequestId()
                                == tracked.getRequest().requestId())
                .findFirst();
    }

    /** What the library tells one of the applications. */
    public final class Sender implements SessionListener {
        private LongPredicate isAwaitingStart = _ -> true;
        private int senderTag;
        private Runnable unknownOutcomeHandler = () -> {};
        private boolean hasEnded;
        private @Nullable Reason rejection;

        /**
         * Records that this sender has sent its request.
         *
         * @param isAwaitingStart whether the session takes the current report with an id for another process's
         */
        public void recordSend(int senderTag, LongPredicate isAwaitingStart) {
            this.senderTag = senderTag;
            this.isAwaitingStart = isAwaitingStart;
            hasEnded = false;
        }

        /**
         * Calls {@code handler} after each {@code OUTCOME_UNKNOWN}, unless a resend could reach the replacement of a
         * lost site.
         */
        public void setUnknownOutcomeHandler(Runnable handler) {
            unknownOutcomeHandler = handler;
        }

        @Override
        public void onReport(Report report) {
            long requestId = tracked.getRequest().requestId();
            if (!hasEnded && report.requestId() == requestId && !isAwaitingStart.test(requestId)) {
                recorder.recordOccurrence("collision.outcomes", senderTag, report);
                hasEnded = true;
                CommittedEvent first = findFirstEvent().orElseThrow();
                require(
                        first.event().getSenderTag() == senderTag || logs.precedesSenderFields(first),
                        "sender %d takes %s for its outcome, but sender %d has run",
                        senderTag,
                        report,
                        first.event().getSenderTag());
            }
        }

        @Override
        public void onRepeatedAnswer(Report report) {
            onReport(report);
        }

        @Override
        public void onRejected(Request request, Reason reason, String detail) {
            recorder.recordOccurrence("collision." + reason, senderTag, request, detail);
            if (!hasEnded && reason != Reason.OUTCOME_UNKNOWN) {
                rejection = reason;
                checkRejection();
            } else if (!hasEnded && !tracked.mayHaveReachedLostSite()) {
                unknownOutcomeHandler.run();
            }
            hasEnded = true;
        }

        @Override
        public void onClosed(@Nullable MulberryException cause) {
            hasEnded = true;
        }

        private void checkRejection() {
            if (rejection != null) {
                Optional<CommittedEvent> first = findFirstEvent();
                require(
                        first.filter(logs::mustSurvive).stream()
                                .noneMatch(committed -> committed.event().getSenderTag() == senderTag
                                        && committed.event().getType() != EventType.REJECTED),
                        "sender %d was refused as %s, but has run: %s",
                        senderTag,
                        rejection,
                        first);
                require(
                        rejection != Reason.REQUEST_ID_REUSED || first.isPresent(),
                        "sender %d was refused as %s, but no request has taken the id of %s",
                        senderTag,
                        rejection,
                        tracked);
            }
        }
    }
}
