package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShippingFuzzTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("shipping.seedCount", 20));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void sitesConvergeAfterLossReplayReorderingCutsAndFailovers(long seed) {
        ThreeSites sites = new ThreeSites(seed, 128);
        RandomGenerator random = sites.random;
        for (int round = 0; round < 20; round++) {
            int site = random.nextInt(3);
            switch (random.nextInt(6)) {
                case 0 -> sites.getShard(site).failOver();
                case 1 -> sites.network.cutDirection(site, random.nextInt(3));
                case 2 -> sites.network.isolateSite(site);
                case 3 -> sites.network.setFaultProbability(random.nextDouble(0.3));
                case 4 -> sites.restartSite(site, sites.getShard(site).copyCommandLog());
                default -> sites.network.healLinks();
            }
            long offerId = sites.postOffer(site, 300);
            sites.runLoad(random.nextInt(100), 1);
            sites.cancelOffer(random.nextInt(3), offerId);
            sites.advanceMillis(random.nextInt(1_500));
        }
        sites.network.setFaultProbability(0);
        sites.network.healLinks();
        sites.advanceMillis(5_000);
        sites.waitUntilConverged();

        assertThat(List.of(A, B, C)).allSatisfy(site -> {
            assertThat(sites.measureConfirmation(site)).isBetween(70, 90);
            assertThat(sites.getEngine(site).getQueries().getPendingRequestCount())
                    .isZero();
            assertThat(sites.getShard(site).statusTable.listProblems()).isEmpty();
        });
    }

    @Test
    void truncatedAndCorruptedMessagesNeverThrowOrEnterTheLog() {
        ThreeSites sites = new ThreeSites(1, 128);
        List<FakeNetwork.Message> samples = new ArrayList<>();
        sites.network.setObserver(samples::add);
        long offerId = sites.postOffer(A, 9_000);
        sites.runLoad(100, 1);
        sites.network.isolateSite(C);
        sites.advanceMillis(2_000);
        sites.cancelOffer(A, offerId);
        sites.network.healLinks();

        for (int iteration = 0; iteration < 100_000; iteration++) {
            FakeNetwork.Message sample = samples.get(sites.random.nextInt(samples.size()));
            sites.getShard(Address.getSite(sample.destination()))
                    .deliverMessage(
                            sample.source(), sample.destination(), corruptMessage(sample.bytes(), sites.random));
            if (iteration % 100 == 0) {
                sites.runLoad(1, 1);
            }
        }

        for (int origin = 0; origin < 3; origin++) {
            assertCopyIsPrefix(sites, (origin + 1) % 3, origin);
            assertCopyIsPrefix(sites, (origin + 2) % 3, origin);
        }
    }

    private static void assertCopyIsPrefix(ThreeSites sites, int site, int origin) {
        long copyHash = sites.getEngine(site).getRunningHash(origin);
        List<OptionalLong> originHashes = new ArrayList<>();
        sites.getShard(origin)
                .getHistory()
                .getLog(origin)
                .readRunningHash(sites.getEngine(site).getLastIndex(origin), originHashes::add);
        sites.advanceMillis(1);
        assertThat(originHashes).containsExactly(OptionalLong.of(copyHash));
    }

    private static byte[] corruptMessage(byte[] message, RandomGenerator random) {
        byte[] corrupted =
                Arrays.copyOf(message, random.nextInt(4) == 0 ? random.nextInt(8, message.length + 8) : message.length);
        do {
            corrupted[random.nextInt(corrupted.length)] = (byte) random.nextInt();
        } while (random.nextBoolean());
        return corrupted;
    }
}
