package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FixCheckTest extends CheckFixture {
    @Test
    void acceptsFixBustOnlyOfFillThatHistoryLacks() {
        builder.fix.bustFill();
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_FILLS_MATCH_HISTORY);

        builder.fix.history.clear();
        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsUnknownOutcomeOnlyAsSoleAnswerToResend() {
        builder.fix.requests.add("35=D|11=8|54=1|38=2");
        builder.fix.answers.add("35=j|379=8|58=OUTCOME_UNKNOWN");
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_REQUEST_HAS_ONE_OUTCOME);

        builder.fix.resentIds.add("8");
        assertThat(builder.findViolatedRules()).isEmpty();

        builder.fix.answers.add("35=8|11=8|37=80|150=4|38=2|14=0|151=0");
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_REQUEST_HAS_ONE_OUTCOME);
    }

    @Test
    void countsFillOfEarlierQuoteOnlyAfterAnswerOfCurrentOne() {
        builder.fix.convertToQuote(4);
        builder.fix.requests.add("35=S|117=2|133=100|135=3");
        builder.fix.currentQuoteIds.add("2");
        builder.fix.answers.add("35=AI|117=2|297=0");
        assertThat(builder.findViolatedRules()).isEmpty();

        builder.fix.answers.addFirst(builder.fix.answers.removeLast());
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_QUOTE_FILLS_WITHIN_TERMS);
    }

    @Test
    void addsUpFillsOfEarlierQuotes() {
        builder.fix.convertToQuote(4);
        builder.fix.requests.addAll(List.of("35=S|117=2|133=100|135=4", "35=S|117=3|133=100|135=5"));
        builder.fix.currentQuoteIds.add("3");
        builder.fix.answers.addAll(0, List.of("35=AI|117=2", "35=AI|117=3|297=0"));
        assertThat(builder.findViolatedRules()).isEmpty();

        builder.fix.answers.add("35=8|150=F|11=2|37=2|17=z|527=a0-0-8|31=100|32=4");
        assertThat(builder.findViolatedRules()).contains(Rule.FIX_QUOTE_FILLS_WITHIN_TERMS);
    }

    @Test
    void rejectsUnknownOutcomeOfResentCancel() {
        builder.fix.requests.add("35=F|11=9|41=8|54=1");
        builder.fix.answers.add("35=j|379=9|58=OUTCOME_UNKNOWN");
        builder.fix.resentIds.add("9");

        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_REQUEST_HAS_ONE_OUTCOME);
    }

    @Test
    void acceptsUnacknowledgedFixOrderOnlyIfItsCancelEndedIt() {
        builder.fix.requests.add("35=D|11=8|54=1|38=2");
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_REQUEST_HAS_ONE_OUTCOME);

        builder.fix.requests.add("35=F|11=9|41=8|54=1");
        builder.fix.answers.add("35=8|11=9|41=8|37=80|150=4|38=2|14=0|151=0");
        assertThat(builder.findViolatedRules()).isEmpty();
    }
}
