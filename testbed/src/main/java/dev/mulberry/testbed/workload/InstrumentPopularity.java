package dev.mulberry.testbed.workload;

import java.util.Arrays;

/** The distribution of flow over instruments: 30% to the hot instrument, and Zipf(1.0) over instruments 1 and up. */
final class InstrumentPopularity {
    private static final double HOT_FRACTION = 0.3;

    private final Sampler sampler;

    /** Element {@code i} is the sum of the Zipf weights of instruments 1 to {@code i}. */
    private final double[] cumulativeWeights;

    private final double totalWeight;
    private int hotInstrument;

    InstrumentPopularity(Sampler sampler, int instrumentCount) {
        this.sampler = sampler;
        cumulativeWeights = new double[instrumentCount];
        for (int instrument = 1; instrument < instrumentCount; instrument++) {
            cumulativeWeights[instrument] = cumulativeWeights[instrument - 1] + 1.0 / instrument;
        }
        totalWeight = cumulativeWeights[instrumentCount - 1];
    }

    int getHotInstrument() {
        return hotInstrument;
    }

    void changeHotInstrument() {
        hotInstrument = sampler.drawIndex(cumulativeWeights.length);
    }

    /** Returns the fraction of the flow that {@code instrument} takes at the open, when instrument 0 is hot. */
    double getOpeningFraction(int instrument) {
        if (instrument == 0) {
            return cumulativeWeights.length == 1 ? 1 : HOT_FRACTION;
        }
        return (1 - HOT_FRACTION) / (instrument * totalWeight);
    }

    int drawInstrument() {
        if (sampler.drawBoolean(HOT_FRACTION)) {
            return hotInstrument;
        }
        int index = Arrays.binarySearch(cumulativeWeights, sampler.drawFraction() * totalWeight);
        return index >= 0 ? index : -index - 1;
    }
}
