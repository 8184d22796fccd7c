package dev.mulberry.cli.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AnswerWriterTest {
    private static final int CALL_COUNT = 20_000;

    @Test
    void callsThatWaitForTheVenueDoNotStopTheInput() throws InterruptedException {
        StringWriter output = new StringWriter();
        AnswerWriter answers = new AnswerWriter(new PrintWriter(output));
        answers.start();

        for (int index = 0; index < CALL_COUNT; index++) {
            answers.beginCall();
        }
        assertThat(answers.awaitAllAnswers(Duration.ZERO)).isFalse();
        for (int index = 0; index < CALL_COUNT; index++) {
            answers.addAnswer(Results.createObject());
        }

        assertThat(answers.awaitAllAnswers(Duration.ofMinutes(1))).isTrue();
        assertThat(output.toString()).hasLineCount(CALL_COUNT);
    }
}
