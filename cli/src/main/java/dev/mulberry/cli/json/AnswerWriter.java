package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Writes the answers on a thread of its own, and counts the calls that lack one. Thread-safe. */
final class AnswerWriter {
    /** Calls that wait for the venue do not count, because the next line can be a cancel or the end of the input. */
    private static final int MAX_UNWRITTEN_COUNT = 16_384;

    private final PrintWriter output;
    private List<ObjectNode> queuedAnswers = new ArrayList<>();
    private int unwrittenCount;
    private long openCallCount;

    AnswerWriter(PrintWriter output) {
        this.output = output;
    }

    void start() {
        Thread.ofPlatform().name("json-writer").daemon().start(this::writeAnswers);
    }

    /** Counts a call that will get one {@link #addAnswer}. Blocks while the other process does not read. */
    synchronized void beginCall() throws InterruptedException {
        while (unwrittenCount >= MAX_UNWRITTEN_COUNT) {
            wait();
        }
        openCallCount++;
    }

    synchronized void addAnswer(ObjectNode answer) {
        queuedAnswers.add(answer);
        unwrittenCount++;
        notifyAll();
    }

    /** Returns whether the answers of all calls were written within {@code timeout}. */
    synchronized boolean awaitAllAnswers(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (openCallCount > 0 && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return openCallCount == 0;
    }

    private void writeAnswers() {
        try {
            while (true) {
                List<ObjectNode> answers = takeAnswers();
                answers.forEach(answer -> output.print(answer + "\n"));
                output.flush();
                endCalls(answers.size());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized List<ObjectNode> takeAnswers() throws InterruptedException {
        while (queuedAnswers.isEmpty()) {
            wait();
        }
        List<ObjectNode> answers = queuedAnswers;
        queuedAnswers = new ArrayList<>();
        return answers;
    }

    private synchronized void endCalls(int callCount) {
        unwrittenCount -= callCount;
        openCallCount -= callCount;
        notifyAll();
    }
}
