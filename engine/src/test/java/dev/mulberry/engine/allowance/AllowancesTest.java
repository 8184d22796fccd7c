package dev.mulberry.engine.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.EngineSettings;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each site has one shard, which is the pool of a firm whose limit is 901. */
class AllowancesTest {
    private static final int FIRM_ID = 1;
    private static final int SITE_C = 2;

    private final List<ShardState> sites =
            IntStream.range(0, 3).mapToObj(AllowancesTest::createSite).toList();

    @Test
    void sharesAddUpToTheLimit() {
        assertThat(sites).map(site -> readShare(site, "2030-01-01T12:00:00Z")).containsExactly(300L, 300L, 301L);
    }

    @Test
    void survivorsInheritOnlyADayThatBeginsAnHourAfterTheClosure() {
        List<ShardState> survivors = sites.subList(0, 2);
        survivors.forEach(site -> closeSiteC(site, "2030-01-01T23:30:00Z"));

        assertThat(survivors)
                .map(site -> readShare(site, "2030-01-02T12:00:00Z"))
                .containsExactly(300L, 300L);
        assertThat(survivors)
                .map(site -> readShare(site, "2030-01-03T00:00:00Z"))
                .containsExactly(450L, 451L);
    }

    @Test
    void replacementHasAShareOnceTheSurvivorsHaveEndedTheirs() {
        sites.forEach(site -> closeSiteC(site, "2030-01-01T12:00:00Z"));
        assertThat(readShare(sites.getFirst(), "2030-01-05T09:00:00Z")).isEqualTo(450);
        for (ShardState site : sites) {
            site.membership().applyJoinVote(0, SITE_C, toNanos("2030-01-05T10:00:00Z"));
            site.membership().applyJoinVote(1, SITE_C, toNanos("2030-01-05T10:00:00Z"));
        }

        assertThat(sites).map(site -> readShare(site, "2030-01-05T23:00:00Z")).containsExactly(450L, 300L, 0L);
        assertThat(sites).map(site -> readShare(site, "2030-01-06T00:00:00Z")).containsExactly(300L, 300L, 301L);
    }

    @Test
    void leaderWhoseClockIsBehindStampsNoFillWithThePreviousDate() {
        ShardState site = sites.getFirst();
        readShare(site, "2030-01-02T00:00:00.1Z");

        site.clock().beginEntry(toNanos("2030-01-01T23:59:59.8Z"), 0);

        assertThat(site.clock().issueTimestamp()).isGreaterThan(toNanos("2030-01-02T00:00:00Z"));
    }

    private static ShardState createSite(int site) {
        ShardState state = ShardState.createEmpty(EngineSettings.createDefault(site, 3));
        state.allowances().setLimit(FIRM_ID, DailyLimit.NONE.withMaxValue(901), 0, 1);
        return state;
    }

    private static void closeSiteC(ShardState site, String time) {
        site.membership().applyRetireVote(0, SITE_C);
        site.membership().applyRetireVote(1, SITE_C);
        site.allowances().getDays().recordClosure(toNanos(time), DailyLimit.FIRST_RULES_VERSION);
    }

    private static long readShare(ShardState site, String time) {
        site.clock().beginEntry(toNanos(time), 0);
        site.allowances().advanceDay(FIRM_ID);
        return site.allowances().getAvailable(FIRM_ID);
    }

    private static long toNanos(String time) {
        return Instant.parse(time).toEpochMilli() * 1_000_000;
    }
}
