package dev.mulberry.testbed.report;

import dev.mulberry.testbed.check.Checker;
import dev.mulberry.testbed.check.Outcomes;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.RunRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Finds the longest time for which one shard at one site had waiting requests and answered none of them. */
final class StallFinder {
    record Stall(int site, int shard, long startNanos, long durationNanos) {}

    private final RunRecord record;
    private final RequestTable requests;
    private final Checker.Result result;
    private final long endNanos;

    StallFinder(RunRecord record, Checker.Result result) {
        this.record = record;
        this.result = result;
        requests = record.schedule().requests();
        endNanos = record.generators().getFirst().verification().startNanos();
    }

    Stall findLongestStall() {
        int siteCount = record.description().siteCount();
        return IntStream.range(0, siteCount * record.description().shardCount())
                .parallel()
                .mapToObj(index -> findLongestStall(index % siteCount, index / siteCount))
                .max(Comparator.comparingLong(Stall::durationNanos))
                .orElseThrow();
    }

    private Stall findLongestStall(int site, int shard) {
        Outcomes outcomes = result.outcomes();
        boolean isSiteLost = record.getLostSites().contains(site);
        // A gateway's refusal is no answer from the shard, and a lost site's last requests are no stall.
        int[] indexes = result.requestsByShard()
                .get(shard)
                .intStream()
                .filter(index ->
                        requests.getSite(index) == site && requests.isSent(index) && requests.getTimeNanos(index) >= 0)
                .filter(index -> !outcomes.isUnlogged(index)
                        && !(isSiteLost && outcomes.getFirstResponseNanos(index) == Outcomes.NEVER))
                .toArray();
        long[] answerTimes =
                Arrays.stream(indexes).mapToLong(this::getAnswerNanos).sorted().toArray();
        Stall longest = new Stall(site, shard, 0, 0);
        long previousAnswerNanos = 0;
        int oldestWaiting = 0;
        for (long answerNanos : answerTimes) {
            while (getAnswerNanos(indexes[oldestWaiting]) < answerNanos) {
                oldestWaiting++;
            }
            int index = indexes[oldestWaiting];
            long startNanos =
                    Math.max(previousAnswerNanos, requests.getTimeNanos(index) + requests.getSendLagNanos(index));
            if (answerNanos - startNanos > longest.durationNanos()) {
                longest = new Stall(site, shard, startNanos, answerNanos - startNanos);
            }
            previousAnswerNanos = answerNanos;
        }
        return longest;
    }

    private long getAnswerNanos(int index) {
        long answerNanos = result.outcomes().getFirstResponseNanos(index);
        return answerNanos == Outcomes.NEVER ? endNanos : answerNanos;
    }
}
