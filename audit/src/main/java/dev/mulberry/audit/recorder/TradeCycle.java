package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.Bust;
import dev.mulberry.audit.record.Controls.TradeRead;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.OperatorBust;
import dev.mulberry.client.report.Reports;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.protocol.Instrument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * An operator who reads the live or the complete trades of an instrument, and busts one of the latest at two random
 * sites.
 */
record TradeCycle(SiteCommands commands, Controls controls, List<Instrument> instruments) {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(30);
    private static final int BUST_CANDIDATE_COUNT = 20;

    void runCycles(Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        RandomGenerator random = commands.random();
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(STEP_INTERVAL);
            Instrument instrument = instruments.get(random.nextInt(instruments.size()));
            boolean isLive = random.nextBoolean();
            List<Trade> trades = commands.runAtRandomSite(site -> readTrades(site, instrument, isLive, TIMEOUT))
                    .orElse(List.of());
            if (!trades.isEmpty()) {
                EventId fillId = trades.reversed()
                        .get(random.nextInt(Math.min(BUST_CANDIDATE_COUNT, trades.size())))
                        .fillId();
                for (int copy = 0; copy < 2; copy++) {
                    commands.runAtRandomSite(site -> bustFill(site, fillId)).ifPresent(controls.busts()::add);
                }
            }
        }
    }

    /** Fails if one of {@code liveSites} cannot give the complete trades. */
    void readFinalTrades(List<Integer> liveSites) {
        for (int site : liveSites) {
            instruments.forEach(instrument -> readTrades(site, instrument, /* isLive= */ false, FINAL_READ_TIMEOUT)
                    .join());
        }
    }

    private CompletableFuture<List<Trade>> readTrades(
            int site, Instrument instrument, boolean isLive, Duration timeout) {
        TradeSelection selection = TradeSelection.ALL.withFilter(ReportFilter.ALL.withInstrument(instrument));
        Reports reports = getReports(site);
        return (isLive ? reports.readLiveTrades(selection) : reports.readCompleteTrades(selection, timeout))
                .thenCompose(reader -> appendBatches(reader, new ArrayList<>()).thenApply(trades -> {
                    controls.tradeReads()
                            .add(new TradeRead(site, instrument, reader.getCompleteThroughTimestamp(), trades));
                    return trades;
                }));
    }

    private static CompletableFuture<List<Trade>> appendBatches(TradeReader reader, List<Trade> trades) {
        return reader.nextBatch()
                .thenCompose(batch -> trades.addAll(batch)
                        ? appendBatches(reader, trades)
                        : CompletableFuture.completedFuture(trades));
    }

    private CompletableFuture<Bust> bustFill(int site, EventId fillId) {
        String reason = "Bust \"" + controls.busts().size() + "\" of " + fillId;
        OperatorBust bust = getReports(site).bustFill(fillId, reason);
        return bust.getConfirmation()
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, failure) -> failure == null
                        ? Bust.Stage.CONFIRMED
                        : bust.getAcceptance().state() == CompletableFuture.State.SUCCESS
                                ? Bust.Stage.ACCEPTED
                                : Bust.Stage.UNANSWERED)
                .thenApply(stage -> new Bust(fillId, site, reason, stage));
    }

    private Reports getReports(int site) {
        return commands.operatorsBySite().get(site).getReports();
    }
}
