package dev.mulberry.clock;

import static dev.mulberry.clock.ClockCluster.MILLISECOND_NANOS;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockMonitorTest {
    private static final long[] SPREAD = {-300, 0, 300};
    private static final long[] FAST = {300, 300, 300};
    private static final long[] EXACT = {0, 0, 0};
    private static final long[] SLOW = {-300, -300, -300};

    private ClockCluster cluster;

    @Test
    void nodeWithoutReferenceTimeNeitherStampsNorImports() {
        ClockGuard guard = new ClockCluster(EXACT, EXACT, EXACT).getNode("a1").guard;

        assertThat(guard.readCheckedWallNanos()).isEqualTo(HybridTimestamp.UNSTAMPED);
        assertThat(guard.getMaxImportTimestamp()).isEqualTo(HybridTimestamp.UNSTAMPED);
        assertThat(guard.getStatus().source()).isEqualTo(ReferenceSource.NONE);
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, -2_000, 8 * 3_600_000})
    void scenario27SteppedClockFailsAtOnceAndReturnsUnaided(long offsetMillis) {
        startCluster(SPREAD, SPREAD, SPREAD);

        cluster.getNode("a2").setOffsetMillis(offsetMillis);
        assertFailingThroughout(ofSeconds(10), "a2");

        cluster.getNode("a2").setOffsetMillis(0);
        assertFailingThroughout(ofSeconds(10));
    }

    @Test
    void scenario27DriftingClockStopsBeforeItIs500MillisecondsOff() {
        startCluster(SPREAD, SPREAD, SPREAD);
        assertSlewStopsOnly("b2");
    }

    @Test
    void scenario27ClockThatIsFastAtStartUpNeverStamps() {
        cluster = new ClockCluster(new long[] {2_000, 0, 300}, SPREAD, SPREAD);
        for (int step = 0; step < 100; step++) {
            cluster.advanceTime(Duration.ofMillis(10));
            assertThat(cluster.getFailingNodes()).contains("a1");
        }
        assertFailingThroughout(ofSeconds(10), "a1");
    }

    @ParameterizedTest
    @ValueSource(chars = {'a', 'b', 'c'})
    void scenario28LegalClocksStampThroughATenMinutePartition(char site) {
        startCluster(FAST, SPREAD, SLOW);

        cluster.isolateSite(site);
        assertFailingThroughout(ofMinutes(10));
        assertThat(cluster.getNode(site + "1").guard.getStatus().source()).isEqualTo(ReferenceSource.HOLDOVER);

        cluster.healPartition();
        assertFailingThroughout(ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 900, 2_000})
    void scenario28LegalClocksStampThroughLinkLag(long lagMillis) {
        startCluster(FAST, SPREAD, SLOW);
        cluster.setReplyLagMillis(lagMillis);
        assertFailingThroughout(ofMinutes(10));
    }

    @Test
    void scenario29WrongClockInAPartitionedSiteStopsOnlyItsNode() {
        startCluster(SPREAD, SPREAD, SPREAD);
        cluster.isolateSite('c');
        cluster.advanceTime(ofSeconds(5));

        cluster.getNode("c2").setOffsetMillis(2_000);

        assertFailingThroughout(ofMinutes(10), "c2");
    }

    @Test
    void scenario29SlewInAPartitionedSiteIsDetectedAgainstTheSite() {
        startCluster(SPREAD, SPREAD, SPREAD);
        cluster.isolateSite('c');
        cluster.advanceTime(ofSeconds(5));
        assertSlewStopsOnly("c2");
    }

    @Test
    void scenario30FastSiteStopsAloneThoughItHasMostNodes() {
        startCluster(EXACT, SPREAD, new long[] {2_000, 2_000, 2_000, 2_000, 2_000, 2_000, 2_000});
        assertFailingThroughout(ofSeconds(10), "c1", "c2", "c3", "c4", "c5", "c6", "c7");
    }

    @Test
    void restartedNodeOfAPartitionedSiteTakesReferenceTimeFromItsSite() {
        startCluster(SPREAD, SPREAD, SPREAD);
        cluster.isolateSite('a');
        cluster.getNode("a1").restartProcess();
        cluster.getNode("a2").setOffsetMillis(2_000);
        cluster.getNode("a2").restartProcess();
        cluster.advanceTime(ofSeconds(2));

        assertFailingThroughout(ofSeconds(10), "a2");
    }

    @Test
    void twoAgreeingSitesStampIndefinitelyAndASiteThatStartsAloneDoesNot() {
        cluster = new ClockCluster(FAST, new long[] {-150, -150, -150}, EXACT);
        cluster.isolateSite('c');
        cluster.advanceTime(Duration.ofHours(3));

        assertThat(cluster.getFailingNodes()).containsExactly("c1", "c2", "c3");
        assertThat(cluster.getNode("a1").guard.getStatus().source()).isEqualTo(ReferenceSource.TWO_SITES);
    }

    @Test
    void withNtpServersTwoSites600MillisecondsApartStampIndefinitelyAndAfterARestart() {
        cluster = new ClockCluster(FAST, SLOW, EXACT);
        cluster.isolateSite('c');
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.restartWithNtpServers(0, 0, 0);
            cluster.advanceTime(ofSeconds(1));

            assertFailingThroughout(Duration.ofHours(3));
        }
    }

    @Test
    void withNtpServersALegalOutlierStamps() {
        cluster = new ClockCluster(FAST, SLOW, SLOW);
        cluster.restartWithNtpServers(0, 0, 0);
        cluster.advanceTime(ofSeconds(1));

        assertFailingThroughout(ofMinutes(10));
    }

    @Test
    void oneImpreciseAndOneStoppedNtpServerLeaveAFullHoldover() {
        cluster = new ClockCluster(EXACT, EXACT, EXACT);
        cluster.restartWithNtpServers(0, 0, 0);
        cluster.setNtpUncertainty(2, ofSeconds(1));
        cluster.advanceTime(ofSeconds(2));

        cluster.stopNtpServer(0);

        assertFailingThroughout(ofMinutes(10));
        cluster.getNode("a2").restartProcess();
        cluster.advanceTime(ofSeconds(2));
        assertFailingThroughout(ofMinutes(140));
        cluster.getNode("a1").setOffsetMillis(501);
        assertFailingThroughout(ofSeconds(5), "a1");
    }

    /** The other sites' probes arrive 35 ms after they are sent, and the replies to the site's own after 70 ms. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void siteThatResumesWithFrozenClocksStopsOnTheFirstProbesOfTheOtherSites(boolean hasNtpServers) {
        cluster = new ClockCluster(EXACT, EXACT, EXACT);
        if (hasNtpServers) {
            cluster.restartWithNtpServers(0);
        }
        cluster.advanceTime(Duration.ofMillis(2_100));
        List.of("b1", "b2", "b3").forEach(name -> cluster.getNode(name).isNtpReachable = false);

        cluster.suspendSite('b', Duration.ofMillis(60_399));
        cluster.advanceTime(Duration.ofMillis(50));

        assertThat(cluster.getFailingNodes()).containsExactly("b1", "b2", "b3");
    }

    /** Until a message arrives, the site's state equals that of a site which was just partitioned, and must stamp. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 250, 399, 499})
    void siteThatResumesWithFrozenClocksStopsWithinOneProbeRoundAndStaysStopped(int probePhaseMillis) {
        startCluster(EXACT, EXACT, EXACT);
        cluster.advanceTime(Duration.ofMillis(1_100));

        cluster.suspendSite('b', ofMinutes(1).plusMillis(probePhaseMillis));
        cluster.advanceTime(Duration.ofMillis(570));

        assertThat(cluster.getFailingNodes()).containsExactly("b1", "b2", "b3");
        assertFailingThroughout(ofSeconds(10), "b1", "b2", "b3");
    }

    /** The probes of this cluster equal those of (+300, -300), so neither pair may stamp without a third clock. */
    @Test
    void twoSitesThatStart600MillisecondsApartDoNotStamp() {
        cluster = new ClockCluster(new long[] {900, 900, 900}, FAST, EXACT);
        cluster.isolateSite('c');
        cluster.advanceTime(ofSeconds(10));

        assertThat(cluster.getFailingNodes()).hasSize(9);
    }

    @Test
    void siteThatRestartsWithoutTheMedianSiteTakesReferenceTimeFromItsPeer() {
        startCluster(FAST, SLOW, EXACT);
        cluster.isolateSite('c');
        cluster.advanceTime(ofSeconds(5));
        List.of("a1", "a2", "a3").forEach(name -> cluster.getNode(name).restartProcess());
        cluster.advanceTime(ofSeconds(2));

        assertFailingThroughout(ofMinutes(30));
    }

    @Test
    void restartBesideAStoppedNodeDoesNotMoveReferenceTimeTowardAWrongClock() {
        startCluster(new long[] {850, 300, 200});
        cluster.getNode("a3").stopProcess();
        cluster.getNode("a1").restartProcess();

        assertFailingThroughout(ofSeconds(10), "a1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void noScheduleOfRestartsLetsAClockStampMoreThan500MillisecondsFromEveryCorrectClock(int siteCount) {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            startCluster(Collections.nCopies(siteCount, EXACT).toArray(long[][]::new));
            List<String> wrongNodes = siteCount == 1 ? List.of("a1") : List.of("a1", "a2", "a3");
            long offsetMillis = random.nextLong(501, 700) * (random.nextBoolean() ? 1 : -1);
            wrongNodes.forEach(name -> cluster.getNode(name).setOffsetMillis(offsetMillis));
            for (int step = 0; step < 50; step++) {
                injectRandomFault(random, siteCount);
                cluster.advanceTime(Duration.ofMillis(random.nextInt(1_500)));
                assertThat(wrongNodes)
                        .as("seed %d, step %d", seed, step)
                        .noneMatch(name -> cluster.getNode(name).guard.mayStamp());
            }
        }
    }

    /** 1 ms in 12 ms is the highest slew rate of chronyd's default configuration. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fastestDaemonSlewStopsTheNodeAtTheLimit(boolean hasNtpServers) {
        cluster = new ClockCluster(EXACT);
        if (hasNtpServers) {
            cluster.restartWithNtpServers(0);
        }
        cluster.advanceTime(Duration.ofMillis(2_250));

        for (int offsetMillis = 1; offsetMillis <= 501; offsetMillis++) {
            cluster.getNode("a1").slewByDaemon(1);
            cluster.advanceTime(Duration.ofMillis(12));
        }

        assertFailingThroughout(ofSeconds(5), "a1");
    }

    @Test
    void twoSitesThatDisagreeGiveNoReferenceTime() {
        cluster = new ClockCluster(EXACT, new long[] {2_000, 2_000, 2_000}, EXACT);
        cluster.isolateSite('c');
        cluster.advanceTime(ofSeconds(10));

        assertThat(cluster.getFailingNodes()).hasSize(9);
    }

    @Test
    void holdoverEndsWhenOffsetAndUncertaintyExceedTheLimit() {
        startCluster(SPREAD, SPREAD, SPREAD);
        cluster.isolateSite('c');

        cluster.advanceTime(ofMinutes(50));
        assertThat(cluster.getFailingNodes()).isEmpty();
        cluster.advanceTime(ofMinutes(10));
        assertThat(cluster.getFailingNodes()).containsExactly("c1", "c3");
    }

    @Test
    void stepOfTheMedianClockOfAOneSiteClusterStopsOnlyThatNode() {
        startCluster(SPREAD);
        cluster.getNode("a2").setOffsetMillis(2_000);
        assertFailingThroughout(ofSeconds(10), "a2");

        cluster.getNode("a3").stopProcess();
        assertFailingThroughout(ofSeconds(10), "a2");
    }

    @Test
    void singleNodeIsItsOwnReference() {
        startCluster(new long[] {2_000});
        assertFailingThroughout(ofSeconds(1));
    }

    @Test
    void withoutNtpServersALegalOutlierStops() {
        startCluster(FAST, SLOW, SLOW);
        assertFailingThroughout(ofSeconds(5), "a1", "a2", "a3");
    }

    @Test
    void majorityOfNtpServersOverridesTheSitesAndAWrongServer() {
        cluster = new ClockCluster(new long[] {-300}, new long[] {700}, new long[] {700});
        cluster.restartWithNtpServers(0, 700, 1);
        cluster.advanceTime(ofSeconds(1));

        assertFailingThroughout(ofSeconds(5), "b1", "c1");
        assertThat(cluster.getNode("a1").guard.getStatus().source()).isEqualTo(ReferenceSource.NTP);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 2_000, 3_600_000})
    void siteWhoseClocksFollowWrongNtpServersStops(long offsetMillis) {
        cluster = new ClockCluster(EXACT, EXACT, EXACT);
        cluster.restartWithNtpServers(0);
        cluster.advanceTime(ofSeconds(2));

        cluster.setSiteOffset('c', offsetMillis);
        assertFailingThroughout(ofSeconds(40), "c1", "c2", "c3");

        cluster.setSiteOffset('c', 0);
        cluster.advanceTime(ofSeconds(20));
        assertFailingThroughout(ofSeconds(5));
    }

    @Test
    void fastSlewBetweenNtpPollsIsDetectedAgainstTheSite() {
        cluster = new ClockCluster(EXACT);
        cluster.restartWithNtpServers(0);
        cluster.advanceTime(ofSeconds(2));
        cluster.getNode("a1").isNtpReachable = false;

        for (int step = 0; step < 75; step++) {
            cluster.getNode("a1").slewClocks(8);
            cluster.advanceTime(Duration.ofMillis(100));
        }

        assertFailingThroughout(ofSeconds(5), "a1");
    }

    /** No NTP poll follows the suspension, and the time limit is one probe interval and one round trip. */
    @ParameterizedTest
    @CsvSource({"true, 520", "true, 60000", "false, 2000", "false, 60000"})
    void siteThatResumesWithFrozenClocksStopsOnTheFirstProbeReplies(boolean hasNtpServers, long frozenMillis) {
        cluster = new ClockCluster(EXACT, EXACT, EXACT);
        if (hasNtpServers) {
            cluster.restartWithNtpServers(0);
        }
        cluster.advanceTime(Duration.ofMillis(2_100));

        for (String name : List.of("b1", "b2", "b3")) {
            cluster.getNode(name).isNtpReachable = false;
        }
        cluster.suspendSite('b', Duration.ofMillis(frozenMillis));
        cluster.advanceTime(Duration.ofMillis(570));
        assertFailingThroughout(ofSeconds(200), "b1", "b2", "b3");

        for (String name : List.of("b1", "b2", "b3")) {
            cluster.getNode(name).isNtpReachable = true;
            cluster.getNode(name).setOffsetMillis(0);
        }
        cluster.advanceTime(ofSeconds(2));
        assertFailingThroughout(ofSeconds(5));
    }

    @Test
    void importLimitFollowsReferenceTimeAndNotTheWallClock() {
        startCluster(SPREAD, SPREAD, SPREAD);
        cluster.getNode("a2").setOffsetMillis(2_000);
        cluster.advanceTime(ofSeconds(5));

        assertThat(cluster.getNode("a2").guard.getMaxImportTimestamp() - cluster.getTrueNanos())
                .isBetween(500 * MILLISECOND_NANOS, 700 * MILLISECOND_NANOS);
    }

    @Test
    void lossOfALocalClockDoesNotReduceTheUncertainty() {
        startCluster(SPREAD, EXACT, FAST);
        cluster.getNode("a2").stopProcess();
        cluster.advanceTime(ofSeconds(5));

        assertThat(cluster.getNode("a1").guard.getStatus().uncertaintyNanos())
                .isGreaterThanOrEqualTo(35 * MILLISECOND_NANOS);
    }

    private void startCluster(long[]... offsetsMillisBySite) {
        cluster = new ClockCluster(offsetsMillisBySite);
        cluster.advanceTime(ofSeconds(1));
    }

    private void injectRandomFault(SplittableRandom random, int siteCount) {
        char site = (char) ('a' + random.nextInt(siteCount));
        ClockCluster.Node node = cluster.getNode(site + Integer.toString(random.nextInt(1, 4)));
        switch (random.nextInt(7)) {
            case 0 -> node.stopProcess();
            case 1 -> cluster.isolateSite(site);
            case 2 -> cluster.healPartition();
            case 3 -> cluster.setReplyLagMillis(random.nextBoolean() ? 0 : random.nextInt(900));
            default -> node.restartProcess();
        }
    }

    private void assertFailingThroughout(Duration duration, String... expectedNodes) {
        Duration step = Duration.ofMillis(100);
        for (long stepCount = duration.dividedBy(step); stepCount >= 0; stepCount--) {
            assertThat(cluster.getFailingNodes()).containsExactly(expectedNodes);
            cluster.advanceTime(step);
        }
    }

    /** Slews an exact clock to 2 s ahead at 2,000 ppm. */
    private void assertSlewStopsOnly(String name) {
        for (int offsetMillis = 1; offsetMillis <= 2_000; offsetMillis++) {
            cluster.getNode(name).slewClocks(1);
            cluster.advanceTime(Duration.ofMillis(500));
            if (offsetMillis > 500) {
                assertThat(cluster.getFailingNodes())
                        .as("at %d ms", offsetMillis)
                        .containsExactly(name);
            } else {
                assertThat(cluster.getFailingNodes()).isSubsetOf(name);
            }
        }
    }
}
