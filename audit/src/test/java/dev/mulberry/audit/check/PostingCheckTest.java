package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostingCheckTest extends CheckFixture {
    @Test
    void acceptsVoidFillOfQuantityInDoubt() {
        Post post = builder.addPosting(SITE_A, 10);
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, 4), post));
        builder.addDealerReport(SITE_A, ReportType.IN_DOUBT, post.requestId(), 0, 5, Protocol.UNKNOWN_QUANTITY);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void detectsResaleOfQuantityThatLostSiteSold() {
        Post post = builder.addPosting(SITE_A, 10);
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, 4), post));
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 10), post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.NO_OVERSELL);
    }

    @Test
    void detectsOversellThatLaterIncreaseCovers() {
        builder.addFill(SITE_C, builder.sendOrder(SITE_C, 1), soldOutPosting);
        builder.addAmend(SITE_A, soldOutPosting, 101, 101);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.NO_OVERSELL);
    }

    @ParameterizedTest
    @CsvSource({"false, 12, false", "true, 12, true", "true, 13, false"})
    void acceptsVoidFillBeyondPostingOnlyWithinIncreaseForwardedToLostHome(
            boolean forwarded, long fillQuantity, boolean valid) {
        Post post = builder.addPosting(SITE_C, 10);
        if (forwarded) {
            forwardAmend(post, 12);
        }
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, fillQuantity), post));

        assertThat(builder.findViolatedRules().contains(Rule.NO_OVERSELL)).isEqualTo(!valid);
    }

    @ParameterizedTest
    @CsvSource({"60, true", "61, false"})
    void countsAnIncreaseOnceIfTheNewHomeExecutesItToo(long survivingQuantity, boolean valid) {
        Post post = builder.addPosting(SITE_C, 90);
        Amend amend = forwardAmend(post, 1000);
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, 940), post));
        builder.addDealerReport(
                SITE_A, ReportType.AMENDED, amend.requestId(), post.requestId(), 1000, Protocol.UNKNOWN_QUANTITY);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, survivingQuantity), post);

        assertThat(builder.findViolatedRules().contains(Rule.NO_OVERSELL)).isEqualTo(!valid);
    }

    @ParameterizedTest
    @CsvSource({"1000, true", "1001, false"})
    void countsOnlyTheLargestOfSeveralVoidTotals(long voidQuantity, boolean valid) {
        Post post = builder.addPosting(SITE_C, 90);
        forwardAmend(post, 1000);
        forwardAmend(post, 1000);
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, voidQuantity), post));

        assertThat(builder.findViolatedRules().contains(Rule.NO_OVERSELL)).isEqualTo(!valid);
    }

    private Amend forwardAmend(Post post, long quantity) {
        Amend amend = builder.sendRequest(builder.dealer, SITE_A, Amend.ofQuantity(++builder.nowNanos, post, quantity));
        builder.addDealerReport(
                SITE_A,
                ReportType.AMEND_PENDING,
                amend.requestId(),
                post.requestId(),
                quantity,
                Protocol.UNKNOWN_QUANTITY);
        return amend;
    }
}
