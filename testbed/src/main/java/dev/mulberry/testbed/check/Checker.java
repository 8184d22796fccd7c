package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.GeneratorRecord;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Verification;
import dev.mulberry.testbed.record.Verification.SiteDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** The entry point of the checker: partitions a record by shard, checks each shard, and compares the sites. */
public final class Checker {
    private static final int NO_SHARD = -1;

    /**
     * The verdict on a run, and the data that the report is computed from.
     *
     * @param requestsByShard the indexes of each shard's requests, in time order
     * @param supersededQuantity the quantity filled at a price that the dealer had replaced before the order was sent
     */
    public record Result(
            Violations violations, Outcomes outcomes, List<IntArrayList> requestsByShard, double supersededQuantity) {}

    private final RunRecord record;
    private final CheckContext context;
    private final int shardCount;

    private Checker(RunRecord record) {
        this.record = record;
        context = CheckContext.create(record);
        shardCount = record.description().shardCount();
    }

    /** Checks {@code record}, passing the fills that traders received to {@code fillConsumer} from several threads. */
    public static Result checkRecord(RunRecord record, Consumer<List<Fill>> fillConsumer) {
        return new Checker(record).checkShards(fillConsumer);
    }

    private Result checkShards(Consumer<List<Fill>> fillConsumer) {
        List<IntArrayList> requestsByShard = groupByShard(context.requests().getCount(), record::getShard);
        List<ResponseLog> logs = record.getResponseLogs();
        List<List<IntArrayList>> rowsByLogAndShard =
                logs.parallelStream().map(this::groupResponses).toList();
        double supersededQuantity = IntStream.range(0, shardCount)
                .parallel()
                .mapToDouble(shard -> {
                    ShardChecker checker = new ShardChecker(context, requestsByShard.get(shard));
                    for (int log = 0; log < logs.size(); log++) {
                        checker.checkResponses(
                                logs.get(log), rowsByLogAndShard.get(log).get(shard));
                    }
                    fillConsumer.accept(checker.getTraderFills());
                    CancelDelayCheck.checkCancels(context, requestsByShard.get(shard));
                    return checker.checkTotals();
                })
                .sum();
        for (GeneratorRecord generator : record.generators()) {
            checkSites(generator.verification());
        }
        if (context.isHistoryUnreadable()) {
            context.violations()
                    .add(
                            ViolationKind.UNREADABLE_HISTORY,
                            "no site answered a digest query after the load, so no fill was compared with the history");
        }
        return new Result(context.violations(), context.outcomes(), requestsByShard, supersededQuantity);
    }

    private List<IntArrayList> groupResponses(ResponseLog log) {
        Response response = new Response();
        return groupByShard(log.getCount(), row -> {
            log.readResponse(row, response);
            return findShard(response);
        });
    }

    private int findShard(Response response) {
        if (response.kind == Response.Kind.REJECTION) {
            int requestIndex = context.index().findRequest(response.account, response.requestId);
            if (requestIndex != RequestIndex.NOT_FOUND) {
                return record.getShard(requestIndex);
            }
            context.violations()
                    .add(ViolationKind.UNEXPECTED_RESPONSE, "rejection of unknown request id " + response.requestId);
        } else if (response.shard >= 0
                && response.shard < shardCount
                && response.origin >= 0
                && response.origin < record.description().siteCount()) {
            return response.shard;
        } else {
            context.violations()
                    .add(
                            ViolationKind.UNEXPECTED_RESPONSE,
                            "response from shard " + response.shard + " of site " + response.origin);
        }
        return NO_SHARD;
    }

    private List<IntArrayList> groupByShard(int rowCount, IntUnaryOperator shardOfRow) {
        List<IntArrayList> rowsByShard =
                Stream.generate(IntArrayList::new).limit(shardCount).toList();
        for (int row = 0; row < rowCount; row++) {
            int shard = shardOfRow.applyAsInt(row);
            if (shard != NO_SHARD) {
                rowsByShard.get(shard).addInt(row);
            }
        }
        return rowsByShard;
    }

    private void checkSites(Verification verification) {
        Violations violations = context.violations();
        Map<Integer, SiteDigest> firstDigestByShard = new HashMap<>();
        for (SiteDigest digest : verification.digests()) {
            String subject = "shard " + digest.shard() + " at site " + Protocol.formatSite(digest.site());
            SiteDigest first = firstDigestByShard.computeIfAbsent(digest.shard(), _ -> digest);
            if (!digest.converged()) {
                violations.add(ViolationKind.DIVERGED_HISTORY, subject + " lacks events that another site holds");
            } else if (digest.digest() != first.digest()) {
                violations.add(
                        ViolationKind.DIVERGED_HISTORY,
                        subject + " has digest " + Long.toHexString(digest.digest()) + ", site "
                                + Protocol.formatSite(first.site()) + " has " + Long.toHexString(first.digest()));
            }
        }
        verification.clusterFailures().forEach(failure -> violations.add(ViolationKind.CLUSTER_FAILURE, failure));
    }
}
