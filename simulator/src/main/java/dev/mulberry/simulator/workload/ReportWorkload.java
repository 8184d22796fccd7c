package dev.mulberry.simulator.workload;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.OperatorBust;
import dev.mulberry.client.report.OperatorCancel;
import dev.mulberry.client.report.Reports;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.BustChecker;
import dev.mulberry.simulator.check.CommittedLogs;
import dev.mulberry.simulator.check.RecordReadChecker;
import dev.mulberry.simulator.check.ReportChecker;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Reads trades and open requests as one account, follows the trades across sites and, as an operator, cancels some
 * requests.
 */
public final class ReportWorkload {
    private static final Duration STABILITY_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_INTERVAL_MILLIS = 600;

    private final Cluster cluster;
    private final RandomGenerator random;
    private final ReferenceData referenceData;
    private final Account reader;
    private final ReportChecker checker;
    private final BustChecker bustChecker;
    private final RecordReadChecker recordChecker;
    private final Supplier<String> siteChooser;
    private final int site;

    /** Stays at one site, and tells the checker its reports. */
    private final Reports reports;

    private EventToken followToken;
    private BooleanSupplier isTrading = () -> false;
    private boolean followExpired;
    private boolean isRunning = true;

    public ReportWorkload(
            Cluster cluster,
            CommittedLogs logs,
            ReferenceData referenceData,
            Account reader,
            Supplier<String> siteChooser) {
        this.cluster = cluster;
        this.referenceData = referenceData;
        this.reader = reader;
        this.siteChooser = siteChooser;
        random = cluster.getScheduler().getRandom();
        checker = new ReportChecker(
                logs,
                reader,
                referenceData.getAccounts(),
                referenceData.getInstruments(),
                cluster.getSettings().getSiteCount());
        recordChecker = new RecordReadChecker(logs, reader);
        bustChecker = new BustChecker(logs, reader, cluster.getSettings().getSiteCount());
        site = NodeId.parseSiteName(siteChooser.get());
        SessionOptions options = SessionOptions.of(reader.name(), Cluster.SECRET);
        reports = createReports(new SessionDriver(
                cluster,
                site,
                AccountRoles.readsAllAccounts(reader.role()) ? options.withDropCopy() : options,
                new SessionListener() {
                    @Override
                    public void onReport(Report report) {
                        checker.recordReport(report);
                    }
                }));
        followToken = EventToken.ofBeginning(cluster.getSettings().shardCount());
    }

    /**
     * An operator cancels only while {@code tradingCondition} holds, because the final verification needs its own
     * postings.
     */
    public void start(BooleanSupplier tradingCondition) {
        isTrading = tradingCondition;
        scheduleRead();
        followAtAnySite();
    }

    public void recordPriceType(Instrument instrument, PriceType priceType) {
        checker.recordPriceType(instrument, priceType);
    }

    /** Ends the random reads, and describes a trade that the follower lacks, unless retention overtook it. */
    public Optional<String> findUnfollowedTrade() {
        isRunning = false;
        return checker.findUnfollowedTrade().or(bustChecker::findUnfollowedBust).filter(_ -> !followExpired);
    }

    public void checkFinalLogs() {
        checker.checkFinalLogs();
        bustChecker.checkFinalLogs();
    }

    private void scheduleRead() {
        cluster.getScheduler().schedule(Duration.ofMillis(random.nextInt(1, MAX_INTERVAL_MILLIS)), () -> {
            if (isRunning) {
                (random.nextInt(3) == 0 ? (Runnable) this::readTrades : (Runnable) this::listOpenRequests).run();
            }
        });
    }

    private void listOpenRequests() {
        ReportFilter filter = chooseFilter();
        Consumer<List<OpenRequest>> check = checker.beginList(filter);
        awaitResult(reports.listOpenRequests(filter), _ -> scheduleRead(), list -> {
            cluster.getRecorder()
                    .recordOccurrence(
                            list.requests().isEmpty() ? "reports.empty_lists" : "reports.lists",
                            filter,
                            list.requests().size());
            check.accept(list.requests());
            if (isTrading.getAsBoolean()
                    && reader.role() == AccountRole.OPERATOR
                    && !list.requests().isEmpty()) {
                cancelRequest(list.requests().get(random.nextInt(list.requests().size())));
            }
            scheduleRead();
        });
    }

    private void cancelRequest(OpenRequest target) {
        checker.recordCancel(target);
        OperatorCancel cancel =
                reports.cancelForAccount(target.owner().account(), target.instrument(), target.requestId());
        awaitResult(
                cancel.getAcceptance(), _ -> {}, _ -> checker.recordCancelAnswer(target, site, /* isFinal= */ false));
        awaitResult(cancel.getCompletion(), _ -> {}, _ -> {
            cluster.getRecorder()
                    .recordOccurrence(
                            "reports.cancels." + target.kind() + (target.site() == site ? ".local" : ".remote"),
                            target);
            checker.recordCancelAnswer(target, site, /* isFinal= */ true);
        });
    }

    private void readTrades() {
        long minTimestamp =
                cluster.getScheduler().getWallNanos() - TimeUnit.MILLISECONDS.toNanos(random.nextInt(1, 4000));
        TradeSelection selection = new TradeSelection(
                chooseFilter(),
                minTimestamp,
                random.nextBoolean()
                        ? Long.MAX_VALUE
                        : minTimestamp + TimeUnit.MILLISECONDS.toNanos(random.nextInt(3000)));
        Consumer<List<Trade>> bustCheck = bustChecker.beginRead(site);
        boolean isLive = random.nextBoolean();
        awaitResult(
                isLive ? reports.readLiveTrades(selection) : reports.readCompleteTrades(selection, STABILITY_TIMEOUT),
                _ -> scheduleRead(),
                tradeReader -> {
                    List<Trade> trades = new ArrayList<>();
                    readBatches(tradeReader, trades::add, _ -> scheduleRead(), () -> {
                        cluster.getRecorder()
                                .recordOccurrence(
                                        isLive ? "reports.live_reads" : "reports.complete_reads",
                                        selection,
                                        trades.size());
                        checker.checkTrades(selection, trades, tradeReader.getCompleteThroughTimestamp());
                        bustCheck.accept(trades);
                        if (!trades.isEmpty()) {
                            Trade trade = trades.get(random.nextInt(trades.size()));
                            readOrderRecord(trade);
                            if (isTrading.getAsBoolean() && reader.role() == AccountRole.OPERATOR) {
                                bustAtTwoSites(trade.fillId());
                            }
                        }
                        scheduleRead();
                    });
                });
    }

    /** The second copy goes to any site at the same time, so both can be logged. */
    private void bustAtTwoSites(EventId fillId) {
        int otherSite = NodeId.parseSiteName(siteChooser.get());
        SessionDriver driver = new SessionDriver(cluster, otherSite, reader.name(), SessionListener.NONE);
        cluster.getScheduler().schedule(Duration.ofSeconds(1), driver::close);
        bustFill(reports, site, fillId);
        bustFill(createReports(driver), otherSite, fillId);
    }

    private void bustFill(Reports session, int sessionSite, EventId fillId) {
        String reason = "error at site " + sessionSite;
        bustChecker.recordRequest(fillId, reason);
        OperatorBust bust = session.bustFill(fillId, reason);
        awaitResult(bust.getAcceptance(), _ -> {}, status -> bustChecker.recordAnswer(status, sessionSite));
        awaitResult(bust.getConfirmation(), _ -> {}, status -> {
            cluster.getRecorder().recordOccurrence("reports.busts", status);
            bustChecker.recordAnswer(status, sessionSite);
        });
    }

    /** Reads what {@code explain} does, for a side of {@code trade} whose account the reader may see. */
    private void readOrderRecord(Trade trade) {
        boolean selectsBuyer =
                trade.seller().account().isEmpty() || (!trade.buyer().account().isEmpty() && random.nextBoolean());
        Party party = selectsBuyer ? trade.buyer() : trade.seller();
        long requestId = selectsBuyer ? trade.buyerRequestId() : trade.sellerRequestId();
        awaitResult(reports.readRequestHistory(party.account(), trade.instrument(), requestId), _ -> {}, events -> {
            cluster.getRecorder().recordOccurrence("reports.request_histories", requestId, events.size());
            recordChecker.checkRequestHistory(
                    party.accountId(),
                    requestId,
                    events,
                    trade.fillId(),
                    cluster.getSettings().mayArchive(0, Long.MAX_VALUE));
        });
        String account = random.nextBoolean() ? party.account() : "";
        awaitResult(reports.readAccessLog(account, /* requestId= */ 0, /* minTimestamp= */ 0), _ -> {}, page -> {
            cluster.getRecorder()
                    .recordOccurrence(
                            "reports.access_logs", account, page.records().size());
            recordChecker.checkAccessLog(account, page.records());
        });
    }

    /**
     * Each round has a new session, as a restarted command does. A round that outlasts its session fails, and keeps
     * what it has delivered.
     */
    private void followAtAnySite() {
        SessionDriver driver = new SessionDriver(
                cluster, NodeId.parseSiteName(siteChooser.get()), reader.name(), SessionListener.NONE);
        cluster.getScheduler().schedule(Duration.ofSeconds(3), driver::close);
        Consumer<Reason> nextRound = reason -> {
            followExpired = reason == Reason.HISTORY_EXPIRED;
            if (!followExpired) {
                cluster.getScheduler()
                        .schedule(
                                Duration.ofMillis(random.nextInt(MAX_INTERVAL_MILLIS, 2 * MAX_INTERVAL_MILLIS)),
                                this::followAtAnySite);
            }
        };
        awaitResult(
                createReports(driver).readStableTrades(TradeSelection.ALL, followToken),
                nextRound,
                tradeReader -> readBatches(
                        tradeReader,
                        trade -> {
                            checker.recordFollowedTrade(trade);
                            if (trade.bustId() != null) {
                                bustChecker.recordFollowedBust(trade);
                            }
                            followToken =
                                    followToken.withEvent(Objects.requireNonNullElse(trade.bustId(), trade.fillId()));
                        },
                        nextRound,
                        () -> {
                            cluster.getRecorder()
                                    .recordOccurrence(
                                            "reports.follow_rounds",
                                            tradeReader.getEndToken().cursors());
                            followToken = tradeReader.getEndToken();
                            nextRound.accept(Reason.NONE);
                        }));
    }

    private void readBatches(
            TradeReader tradeReader, Consumer<Trade> consumer, Consumer<Reason> failureHandler, Runnable endAction) {
        awaitResult(tradeReader.nextBatch(), failureHandler, trades -> {
            trades.forEach(consumer);
            if (trades.isEmpty()) {
                endAction.run();
            } else {
                readBatches(tradeReader, consumer, failureHandler, endAction);
            }
        });
    }

    private ReportFilter chooseFilter() {
        List<Account> accounts = referenceData.getAccounts();
        Account account = random.nextBoolean()
                ? accounts.get(random.nextInt(1, 4))
                : Objects.requireNonNull(referenceData.findAccount("trader-" + random.nextInt(1, 4)));
        return switch (random.nextInt(5)) {
            case 0 -> ReportFilter.ALL.withFirm(account.firm().name());
            case 1 ->
                ReportFilter.ALL.withAccount((AccountRoles.readsAllAccounts(reader.role()) ? account : reader).name());
            case 2 ->
                ReportFilter.ALL.withInstrument(referenceData.getInstruments().getFirst());
            default -> ReportFilter.ALL;
        };
    }

    /** The result is handled in a step of its own, because a future would swallow a violation. */
    private <T> void awaitResult(CompletableFuture<T> result, Consumer<Reason> failureHandler, Consumer<T> handler) {
        var _ = result.whenComplete((value, thrown) -> cluster.getScheduler().schedule(Duration.ZERO, () -> {
            if (thrown == null) {
                handler.accept(value);
                return;
            }
            Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            Reason reason = failure instanceof MulberryException refusal ? refusal.getReason() : Reason.NONE;
            cluster.getRecorder().recordOccurrence("reports.failures." + reason, String.valueOf(failure));
            require(isExpected(reason), "a report failed: %s", String.valueOf(failure));
            failureHandler.accept(reason);
        }));
    }

    private boolean isExpected(Reason reason) {
        return switch (reason) {
            case HISTORY_EXPIRED -> cluster.getSettings().mayArchive(0, Long.MAX_VALUE);
            case HISTORY_LOST, SITE_RETIRED, UNKNOWN_TARGET, OUTCOME_UNKNOWN, UNSUPPORTED_VERSION -> true;
            default -> Protocol.isTransient(reason);
        };
    }

    private Reports createReports(SessionDriver driver) {
        return new Reports(
                new SimulatedHistorySource(cluster, () -> driver, AccountRoles.readsAllAccounts(reader.role())),
                cluster.getSettings().shardCount());
    }
}
