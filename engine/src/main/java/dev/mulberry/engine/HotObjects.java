package dev.mulberry.engine;

import java.util.Arrays;
import java.util.List;

/**
 * The objects that over half of a leader's entries use, for {@link ObjectPrefetcher}. A missing object costs about 50
 * ns per entry, and a superfluous one 10 ns per cache line.
 */
final class HotObjects {
    /**
     * Each line has a path of final, non-null fields from {@link ShardEngine}, and then paths from that object. A
     * suffix limits the loads: {@code #name} to one field, and {@code #n} to the first n elements of an array, which
     * must have that many.
     */
    private static final String LINES = """
            state settings clock budget membership transitions frontierSamples store#pageReleaseRequested
            state.logs table table.cells#18
            state.contacts sites sites.cells#15
            state.controls counterparties preOpen quoteProtections unloggedHalts unloggedHalts.changeCounts#count
            state.controls haltedInstruments#count disabledAccounts#count
            state.store.loader addresses#16
            state.store.rowMeter requestCounts
            state.books rows rows.buckets table replenishedBooks
            state.postings table buckets reviewQueue#head frozenPostings treeWriter
            state.postings.trees firstRowCache#10 nodes nodes.table
            state.escrow shardTotals shardTotals.cells#12
            state.reserves custodians custodians.cells#18
            state.pending#unfinishedAcknowledgements reviewQueue#head
            state.requests accounts entries entries.entries remoteIds#coverage
            state.withdrawals unsweptAccounts#count
            state.allowances#activeCount
            prefetcher rows rows.requestAccountIds#4 rows.controls rows.postingLookups
            prefetcher.rows.bookLookups cells#8
            processor header entryHeader budget siteEvents scheduler scheduler.scopeEvictor
            processor.siteSnapshots#stagedIndexes
            controls
            processor.log ledger encoding sharedEvent sharedEvent.values#36 trailerWriter trailerWriter.buffer
            processor.intake request order orderDecoder optionsDecoder rules orders orders.allowanceQueues#orderCount
            processor.handlers workSignal closes maintenance earlyCancels
            processor.handlers.rules5MassCancels#awaitedMassCancels awaitedMassCancels#highestTimestamp
            processor.orderProcessor mover policies policies.forecastPolicy quotaGranter#nextGrantNanos
            processor.orderProcessor.reviewer#unfinishedBooks unfinishedBooks#head
            processor.orderProcessor.claims deferredSupplies#nextDueNanos
            processor.orderProcessor.reserveAllocator blockDetector blockScan forecast orderSizes
            processor.orderProcessor.executor search pacer protection blockMatcher blockMatcher.reductions
            processor.orderProcessor.executor allowanceGate#allowances allowancePriority#queues
            processor.orderProcessor.executor.matcher evidence suspensions
            """;

    static final List<String> PATHS =
            LINES.lines().flatMap(line -> expandLine(line).stream()).distinct().toList();

    private HotObjects() {}

    private static List<String> expandLine(String line) {
        String[] words = line.split(" ", -1);
        String prefix = words[0].split("#", 2)[0] + ".";
        Arrays.setAll(words, index -> index == 0 ? words[0] : prefix + words[index]);
        return List.of(words);
    }
}
