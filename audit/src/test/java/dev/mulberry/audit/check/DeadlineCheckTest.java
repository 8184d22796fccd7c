package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeadlineCheckTest extends CheckFixture {
    @Test
    void acceptsFillsBeforeTheirDeadlines() {
        fillQueuedOrder(1);
        fillWithoutLastEventOfHome(2);

        assertThat(builder.findViolatedRules()).isEmpty();
    }
}
