package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.check.Outcomes;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.RunRecord;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latency of every timed request, by measure, by site and by the second of its intended send time. */
final class LatencyReport {
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private static final class SiteLatencies {
        final Map<Measure, LatencyDistribution> distributions = new EnumMap<>(Measure.class);

        LatencyDistribution getDistribution(Measure measure) {
            return distributions.computeIfAbsent(measure, _ -> new LatencyDistribution());
        }

        synchronized void addLatencies(SiteLatencies other) {
            other.distributions.forEach(
                    (measure, distribution) -> getDistribution(measure).addDistribution(distribution));
        }
    }

    private final RequestTable requests;
    private final Outcomes outcomes;
    private final int siteCount;
    private final List<SiteLatencies> totals;
    private final List<ObjectNode> seconds;

    LatencyReport(RunRecord record, Outcomes outcomes) {
        this.outcomes = outcomes;
        requests = record.schedule().requests();
        siteCount = record.description().siteCount();
        totals = createSites();
        int secondCount = (int) Math.ceilDiv(record.schedule().durationNanos(), NANOS_PER_SECOND);
        seconds = IntStream.range(0, secondCount)
                .parallel()
                .mapToObj(this::measureSecond)
                .toList();
    }

    /** Returns the percentile at the site where it is highest, or null if no site has a sample. */
    @Nullable
    Double getWorstMillis(Measure measure, double percentile) {
        return totals.stream()
                .flatMap(site -> Stream.ofNullable(site.distributions.get(measure)))
                .map(distribution -> distribution.getPercentileMillis(percentile))
                .max(Double::compare)
                .orElse(null);
    }

    /** Returns infinity if the site has no sample. */
    double getMillis(int site, Measure measure, double percentile) {
        LatencyDistribution distribution = totals.get(site).distributions.get(measure);
        return distribution == null ? Double.POSITIVE_INFINITY : distribution.getPercentileMillis(percentile);
    }

    void writeBreakdowns(ObjectNode report) {
        writeSites(totals, report.putObject("by_site"));
        report.putArray("by_second").addAll(seconds);
    }

    private List<SiteLatencies> createSites() {
        return Stream.generate(SiteLatencies::new).limit(siteCount).toList();
    }

    private ObjectNode measureSecond(int second) {
        List<SiteLatencies> sites = createSites();
        int endIndex = requests.findFirstIndex((second + 1) * NANOS_PER_SECOND);
        for (int index = requests.findFirstIndex(second * NANOS_PER_SECOND); index < endIndex; index++) {
            if (requests.isSent(index)) {
                measureRequest(index, sites.get(requests.getSite(index)));
            }
        }
        for (int site = 0; site < siteCount; site++) {
            totals.get(site).addLatencies(sites.get(site));
        }
        ObjectNode node = JsonNodeFactory.instance.objectNode().put("second", second);
        writeSites(sites, node);
        return node;
    }

    private void measureRequest(int index, SiteLatencies site) {
        long startNanos = requests.getTimeNanos(index);
        long responseNanos = outcomes.getFirstResponseNanos(index);
        site.getDistribution(Measure.GENERATOR_LAG).recordLatency(0, requests.getSendLagNanos(index));
        site.getDistribution(Measure.RESPONSE).recordLatency(startNanos, responseNanos);
        switch (requests.getAction(index)) {
            case ORDER -> measureOrder(index, site);
            case POST -> site.getDistribution(Measure.POST).recordLatency(startNanos, responseNanos);
            case AMEND -> site.getDistribution(Measure.AMEND).recordLatency(startNanos, responseNanos);
            case CANCEL -> {
                site.getDistribution(Measure.CANCEL).recordLatency(startNanos, responseNanos);
                site.getDistribution(Measure.CANCEL_FINAL).recordLatency(startNanos, outcomes.getFinalNanos(index));
            }
        }
    }

    private void measureOrder(int index, SiteLatencies site) {
        long startNanos = requests.getTimeNanos(index);
        long finalNanos = outcomes.getFinalNanos(index);
        boolean isFilled = outcomes.getFilledQuantity(index) > 0;
        if (outcomes.isQueued(index)) {
            site.getDistribution(Measure.QUEUED).recordLatency(startNanos, finalNanos);
        } else if (outcomes.isRestedUnfilled(index)) {
            site.getDistribution(Measure.RESTING).recordLatency(startNanos, finalNanos);
        } else if (isFilled || finalNanos == Outcomes.NEVER) {
            site.getDistribution(Measure.FILL).recordLatency(startNanos, outcomes.getFirstFillNanos(index));
        } else {
            site.getDistribution(Measure.REFUSAL).recordLatency(startNanos, finalNanos);
        }
        if (isFilled && siteCount > 1 && !outcomes.isRestedUnfilled(index)) {
            site.getDistribution(Measure.CONFIRMED).recordLatency(startNanos, outcomes.getConfirmedNanos(index));
        }
    }

    private static void writeSites(List<SiteLatencies> sites, ObjectNode parent) {
        for (int site = 0; site < sites.size(); site++) {
            ObjectNode node = parent.putObject(Protocol.formatSite(site));
            sites.get(site)
                    .distributions
                    .forEach((measure, distribution) -> distribution.writeSummary(node.putObject(measure.getKey())));
        }
    }
}
