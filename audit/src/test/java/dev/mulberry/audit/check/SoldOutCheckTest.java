package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;

class SoldOutCheckTest extends CheckFixture {
    @Test
    void acceptsExpiryForQuotaAtAnotherSite() {
        expireOrderBesidePosting(0, Reason.NO_LOCAL_QUOTA);

        assertThat(builder.findViolatedRules()).isEmpty();
    }
}
