package dev.mulberry.testbed.workload;

/** A Poisson process whose rate may alternate between a base level and short bursts, with a given overall mean. */
final class ArrivalProcess {
    private static final double BURST_NANOS = 5e6;

    private final Sampler sampler;
    private final double baseGapNanos;
    private final double burstGapNanos;
    private final double meanBasePhaseNanos;
    private double timeNanos;
    private double phaseEndNanos;
    private boolean inBurst;

    private ArrivalProcess(Sampler sampler, double meanPerSecond, double burstFactor, double burstTimeFraction) {
        this.sampler = sampler;
        double meanGapNanos = 1e9 / meanPerSecond;
        burstGapNanos = meanGapNanos / burstFactor;
        baseGapNanos = meanGapNanos * (1 - burstTimeFraction) / (1 - burstFactor * burstTimeFraction);
        meanBasePhaseNanos = BURST_NANOS * (1 - burstTimeFraction) / burstTimeFraction;
        phaseEndNanos = burstTimeFraction == 0 ? Double.POSITIVE_INFINITY : sampler.drawExponential(meanBasePhaseNanos);
    }

    static ArrivalProcess createSteady(Sampler sampler, double meanPerSecond) {
        return new ArrivalProcess(sampler, meanPerSecond, 1, 0);
    }

    /** Runs at {@code burstFactor} times the mean for {@code burstTimeFraction} of the time, in bursts of 5 ms. */
    static ArrivalProcess createBursty(
            Sampler sampler, double meanPerSecond, double burstFactor, double burstTimeFraction) {
        return new ArrivalProcess(sampler, meanPerSecond, burstFactor, burstTimeFraction);
    }

    long drawNextTimeNanos() {
        while (true) {
            timeNanos += sampler.drawExponential(inBurst ? burstGapNanos : baseGapNanos);
            if (timeNanos < phaseEndNanos) {
                return (long) timeNanos;
            }
            // Exponential gaps are memoryless, so a gap that crosses the phase boundary restarts there.
            timeNanos = phaseEndNanos;
            inBurst = !inBurst;
            phaseEndNanos += inBurst ? BURST_NANOS : sampler.drawExponential(meanBasePhaseNanos);
        }
    }
}
