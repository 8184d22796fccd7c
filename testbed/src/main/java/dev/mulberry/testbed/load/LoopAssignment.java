package dev.mulberry.testbed.load;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Schedule;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Divides a generator's accounts among its event loops. Each loop gets an equal share of each site's messages, so that
 * the loops stay even when the demand moves to another site. An account has one loop, which keeps its requests in
 * order.
 */
final class LoopAssignment {
    /** Includes a margin for orders that sweep postings. */
    private static final double FILLS_PER_ORDER = 1.2;

    private static final double RESPONSES_PER_OTHER_REQUEST = 1.2;

    /** The expected numbers of one account, or of one loop. */
    private static final class Traffic {
        final double[] messageCountsBySite = new double[Protocol.MAX_SITE_COUNT];
        double messageCount;
        double responseCount;

        void addMessages(int site, double count) {
            messageCountsBySite[site] += count;
            messageCount += count;
        }

        /** Returns how much of this traffic is at the sites of {@code other}. */
        double getOverlap(Traffic other) {
            return IntStream.range(0, Protocol.MAX_SITE_COUNT)
                    .mapToDouble(site -> messageCountsBySite[site] * other.messageCountsBySite[site])
                    .sum();
        }
    }

    private final Traffic[] accounts;
    private final Traffic[] loops;
    private final int[] loopIndexesByAccount;

    LoopAssignment(Schedule schedule, GeneratorPartition partition, int siteCount, int maxLoopCount) {
        accounts = createTraffic(schedule.accounts().size());
        estimateTraffic(schedule.requests(), partition, siteCount);
        int[] busiestFirst = IntStream.range(0, accounts.length)
                .filter(account -> accounts[account].messageCount > 0)
                .boxed()
                .sorted(Comparator.comparingDouble(account -> -accounts[account].messageCount))
                .mapToInt(Integer::intValue)
                .toArray();
        loops = createTraffic(Math.clamp(busiestFirst.length, 1, maxLoopCount));
        loopIndexesByAccount = new int[accounts.length];
        for (int account : busiestFirst) {
            assignAccount(account);
        }
    }

    int getLoopCount() {
        return loops.length;
    }

    int getLoopIndex(int account) {
        return loopIndexesByAccount[account];
    }

    /** Returns whether this generator sends any request on the connection with {@code key}. */
    boolean hasConnection(int key) {
        return accounts[Connection.getAccount(key)].messageCountsBySite[Connection.getSite(key)] > 0;
    }

    long getExpectedResponseCount(int loopIndex) {
        return (long) loops[loopIndex].responseCount;
    }

    private void estimateTraffic(RequestTable requests, GeneratorPartition partition, int siteCount) {
        // A fill is followed by a confirmation if there is a second site.
        double responsesPerOrder = FILLS_PER_ORDER * Math.min(2, siteCount);
        double makerResponsesPerPost = responsesPerOrder
                * countRequests(requests, Action.ORDER)
                / Math.max(1, countRequests(requests, Action.POST));
        for (int index = 0; index < requests.getCount(); index++) {
            if (partition.ownsConnection(requests.getAccount(index), requests.getSite(index), siteCount)) {
                double responseCount = switch (requests.getAction(index)) {
                    case ORDER -> responsesPerOrder;
                    case POST -> RESPONSES_PER_OTHER_REQUEST + makerResponsesPerPost;
                    case AMEND, CANCEL -> RESPONSES_PER_OTHER_REQUEST;
                };
                Traffic account = accounts[requests.getAccount(index)];
                account.responseCount += responseCount;
                account.addMessages(requests.getSite(index), 1 + responseCount);
            }
        }
    }

    private void assignAccount(int account) {
        Traffic added = accounts[account];
        int loopIndex = IntStream.range(0, loops.length)
                .boxed()
                .min(Comparator.comparingDouble(
                        index -> loops[index].getOverlap(added) + loops[index].messageCount * added.messageCount))
                .orElseThrow();
        loopIndexesByAccount[account] = loopIndex;
        loops[loopIndex].responseCount += added.responseCount;
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            loops[loopIndex].addMessages(site, added.messageCountsBySite[site]);
        }
    }

    private static Traffic[] createTraffic(int count) {
        return IntStream.range(0, count).mapToObj(_ -> new Traffic()).toArray(Traffic[]::new);
    }

    private static long countRequests(RequestTable requests, Action action) {
        return IntStream.range(0, requests.getCount())
                .filter(index -> requests.getAction(index) == action)
                .count();
    }
}
