package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import java.util.SplittableRandom;

/** The seeded distributions that all workloads share. {@link StrictMath} keeps generator machines in agreement. */
final class Sampler {
    static final int PRICE_LEVEL_COUNT = 5;
    static final double BUY_FRACTION = 0.7;
    static final LogNormal POSTING_SIZE = new LogNormal(500, 0.8);

    private static final long MID_PRICE = 100 * Prices.SCALE;
    private static final long TICK = Prices.SCALE / 100;

    record LogNormal(double median, double sigma) {
        double getMean() {
            return median * StrictMath.exp(sigma * sigma / 2);
        }
    }

    private final SplittableRandom random;
    private final Population population;

    Sampler(Workload workload) {
        random = new SplittableRandom(workload.seed());
        population = workload.population();
    }

    /** Returns the price of a posting on {@code postingSide} at {@code level}, where 1 is the best. */
    static long getLevelPrice(Side postingSide, int level) {
        return postingSide == Side.SELL ? MID_PRICE + level * TICK : MID_PRICE - level * TICK;
    }

    double drawFraction() {
        return random.nextDouble();
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    int drawIndex(int count) {
        return random.nextInt(count);
    }

    long drawBetween(long minimum, long maximum) {
        return random.nextLong(minimum, maximum + 1);
    }

    double drawExponential(double mean) {
        return mean * random.nextExponential();
    }

    double drawLogUniform(double minimum, double maximum) {
        return minimum * StrictMath.pow(maximum / minimum, random.nextDouble());
    }

    long drawSize(LogNormal distribution) {
        return Math.max(
                1, Math.round(distribution.median() * StrictMath.exp(distribution.sigma() * random.nextGaussian())));
    }

    /** Draws the side of the postings that an order takes, which is also the side that dealers must replenish. */
    Side drawPostingSide() {
        return drawBoolean(BUY_FRACTION) ? Side.SELL : Side.BUY;
    }

    int drawPriceLevel() {
        return 1 + random.nextInt(PRICE_LEVEL_COUNT);
    }

    int drawDealer() {
        return random.nextInt(population.dealerCount());
    }

    int drawSite() {
        return random.nextInt(population.siteCount());
    }

    int drawTrader(int site) {
        int siteCount = population.siteCount();
        int firstTrader = population.dealerCount() + Math.floorMod(site - population.dealerCount(), siteCount);
        return firstTrader
                + siteCount * random.nextInt(Math.ceilDiv(population.getAccountCount() - firstTrader, siteCount));
    }
}
