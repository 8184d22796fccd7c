package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DisconnectCheckTest extends CheckFixture {
    @Test
    void acceptsUnsolicitedCancelAfterDisconnect() {
        disconnectDealer();
        cancelWithoutRequest();

        assertThat(builder.findViolatedRules()).isEmpty();
    }
}
