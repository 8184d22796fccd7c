package dev.mulberry.audit.check;

import dev.mulberry.protocol.Protocol;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * The distribution behind {@link Rule#CANCEL_IS_LOCAL}, which shows a near miss as well as a violation. Thread-safe.
 *
 * <p>A cancel's latency runs from its sending to its first answer, and so includes any time without a leader. Its delay
 * runs from the shard's answer to a later request, and is what the rule limits.
 */
final class CancelLatencies {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final long MIN_LISTED_DELAY_MILLIS = 500;

    private record SendSecond(long epochSecond, int site) {}

    private record Maxima(int cancelCount, long latencyMillis, long delayMillis) {
        Maxima merge(Maxima other) {
            return new Maxima(
                    cancelCount + other.cancelCount,
                    Math.max(latencyMillis, other.latencyMillis),
                    Math.max(delayMillis, other.delayMillis));
        }
    }

    private final Histogram latenciesMillis = new Histogram(SIGNIFICANT_DIGITS);
    private final Histogram delaysMillis = new Histogram(SIGNIFICANT_DIGITS);
    private final Map<SendSecond, Maxima> delayedCancels =
            new TreeMap<>(Comparator.comparingInt(SendSecond::site).thenComparingLong(SendSecond::epochSecond));
    private final Map<Integer, Long> maxDelayMillisByAccount = new TreeMap<>();

    synchronized void addCancel(int site, int accountId, long sendWallNanos, long latencyNanos, long delayNanos) {
        long latencyMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, latencyNanos));
        long delayMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, delayNanos));
        latenciesMillis.recordValue(latencyMillis);
        delaysMillis.recordValue(delayMillis);
        if (delayMillis >= MIN_LISTED_DELAY_MILLIS) {
            maxDelayMillisByAccount.merge(accountId, delayMillis, Math::max);
            delayedCancels.merge(
                    new SendSecond(TimeUnit.NANOSECONDS.toSeconds(sendWallNanos), site),
                    new Maxima(1, latencyMillis, delayMillis),
                    Maxima::merge);
        }
    }

    synchronized String formatReport() {
        StringBuilder text = new StringBuilder();
        delayedCancels.forEach((second, maxima) ->
                text.append("Cancels sent to site %s at %s: %,d delayed by %d to %,d ms, with latencies up to %,d ms%n"
                        .formatted(
                                Protocol.formatSite(second.site()),
                                Instant.ofEpochSecond(second.epochSecond()),
                                maxima.cancelCount(),
                                MIN_LISTED_DELAY_MILLIS,
                                maxima.delayMillis(),
                                maxima.latencyMillis())));
        text.append("Longest of those delays in ms, by account id: %s%n".formatted(maxDelayMillisByAccount));
        return text + formatPercentiles("latency", latenciesMillis) + formatPercentiles("delay", delaysMillis);
    }

    private static String formatPercentiles(String name, Histogram millis) {
        return "Cancel %s in ms: p50 %,d, p99 %,d, p99.9 %,d, maximum %,d%n"
                .formatted(
                        name,
                        millis.getValueAtPercentile(50),
                        millis.getValueAtPercentile(99),
                        millis.getValueAtPercentile(99.9),
                        millis.getMaxValue());
    }
}
