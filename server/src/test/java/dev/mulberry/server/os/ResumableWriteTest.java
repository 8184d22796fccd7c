package dev.mulberry.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResumableWriteTest {
    private record Submission(long position, long sourceAddress, int length) {}

    private static final class MockQueue implements WriteQueue {
        final List<Submission> submissions = new ArrayList<>();
        int submissionResult = 1;
        int completionResult;

        @Override
        public int submitWrite(long position, long sourceAddress, int length) {
            submissions.add(new Submission(position, sourceAddress, length));
            return submissionResult;
        }

        @Override
        public boolean hasCompletion() {
            return true;
        }

        @Override
        public int takeCompletion() {
            return completionResult;
        }
    }

    private static final Submission WHOLE_RANGE = new Submission(1000, 5000, 300);

    private final MockQueue queue = new MockQueue();
    private final ResumableWrite write = new ResumableWrite(queue);

    @BeforeEach
    void resetRange() {
        write.resetRange(WHOLE_RANGE.position(), WHOLE_RANGE.sourceAddress(), WHOLE_RANGE.length());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -4, -11, -16})
    void resubmitsAfterATransientSubmissionError(int result) throws IOException {
        queue.submissionResult = result;
        assertThat(write.submitRemainder()).isFalse();
        queue.submissionResult = 1;

        assertThat(completeWith(300)).isTrue();
        assertThat(queue.submissions).containsExactly(WHOLE_RANGE, WHOLE_RANGE);
    }

    @ParameterizedTest
    @ValueSource(ints = {-4, -11})
    void resumesAtTheFirstUnwrittenByte(int transientResult) throws IOException {
        assertThat(completeWith(100)).isFalse();
        assertThat(completeWith(transientResult)).isFalse();
        assertThat(completeWith(200)).isTrue();

        Submission remainder = new Submission(1100, 5100, 200);
        assertThat(queue.submissions).containsExactly(WHOLE_RANGE, remainder, remainder);
    }

    @ParameterizedTest
    @CsvSource({"-5, failed with errno 5", "-28, failed with errno 28", "0, ended after 100 bytes"})
    void failsOnAPermanentCompletionError(int result, String expectedMessage) throws IOException {
        assertThat(completeWith(100)).isFalse();

        assertThatIOException().isThrownBy(() -> completeWith(result)).withMessageContaining(expectedMessage);
    }

    @Test
    void failsOnAPermanentSubmissionError() {
        queue.submissionResult = -9;

        assertThatIOException().isThrownBy(write::submitRemainder).withMessageContaining("errno 9");
    }

    private boolean completeWith(int result) throws IOException {
        assertThat(write.submitRemainder()).isTrue();
        queue.completionResult = result;
        return write.takeCompletion();
    }
}
