package dev.mulberry.cli.trading;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.client.report.OperatorCancel;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * A command that sends one request and prints its reports. It exits with 1 if the request is rejected or unresolved.
 */
abstract class RequestCommand extends SessionCommand {
    /** Lets the local site answer even with {@code --wait 0}. */
    private static final int MIN_ANSWER_TIMEOUT_SECONDS = 2;

    private static final long PENDING_SITES_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    @Parameters(index = "0", paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
    private String symbol = "";

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description =
                    "Repeating an id at its site repeats the answer, not the effect. Default: the time in microseconds.")
    private @Nullable Long requestId;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for an answer, and then for other sites to finalize or confirm."
                    + " Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 5;

    abstract Request createRequest(long id, Instrument instrument);

    @Override
    protected int runSession(Session session) {
        if (AccountRoles.readsAllAccounts(session.getLogon().role())) {
            throw new IllegalArgumentException(
                    "an operator or viewer cannot trade; name a dealer or trader with --account. An operator can cancel with --for ACCOUNT");
        }
        Instrument instrument = session.findInstrument(symbol).join();
        Request request = createRequest(requestId != null ? requestId : session.nextRequestId(), instrument);
        if (requestId != null && !request.isCancel() && session.getLogon().siteCount() > 1) {
            requireNoRunAtAnotherSite(session, instrument, requestId);
        }
        RequestHandle handle =
                requestId != null ? session.resend(request, session.getLogon().getSite()) : session.submit(request);
        addTimeout(handle.getFirstAnswer())
                .exceptionally(failure -> {
                    throw new IllegalStateException(
                            Objects.requireNonNullElse(failure.getCause(), failure)
                                            .getMessage() + "; repeat the command at this site with --request-id "
                                    + request.requestId() + ", or cancel that id at any site",
                            failure);
                })
                .join();
        boolean confirmed = handle.getConfirmation()
                .handle((_, failure) -> failure == null)
                .completeOnTimeout(false, waitSeconds, TimeUnit.SECONDS)
                .join();
        // With one site the confirmation fails at the first fill, which can precede the order's last report.
        boolean isFinal =
                session.getLogon().siteCount() == 1 || handle.getOutcome().isDone();
        if (isFinal) {
            requireNotRejected(
                    session, instrument, addTimeout(handle.getOutcome()).join());
        }
        List<Report> reports = handle.getReports();
        Optional<Resolution> resolution = resolveTarget(session, instrument, reports);
        printTable(tabulateReports(reports, confirmed, resolution));
        if (isFinal) {
            requireKnownTarget(handle.getOutcome().join(), resolution);
            if (request instanceof Cancel cancel && handle.getOutcome().join().reason() != Reason.NONE) {
                requireCancellableTarget(session, cancel);
            } else if (request instanceof Amend amend && amend.price() != Protocol.UNCHANGED) {
                requirePriceAtAllSites(session, reports.getLast());
            }
        } else if (request.isCancel()) {
            String detail = reports.isEmpty()
                    ? handle.getFirstAnswer().join().detail()
                    : "it is accepted at this site and becomes final when the other sites answer";
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "cancel " + request.requestId() + " is not final after " + waitSeconds + " s: " + detail);
        } else {
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "request " + request.requestId() + " still waits for the other sites after " + waitSeconds
                            + " s; repeat the command at this site with --request-id " + request.requestId());
        }
        return ExitCode.OK;
    }

    /** Runs an operator's cancel of a request of {@code account}. */
    final int cancelForAccount(Session session, String account, long targetRequestId) {
        if (session.getLogon().role() != AccountRole.OPERATOR) {
            throw new MulberryException(Reason.NOT_PERMITTED, "only an operator can cancel with --for");
        }
        if (requestId != null) {
            throw new IllegalArgumentException(
                    "--request-id cannot be combined with --for; that cancel is safe to repeat without an id");
        }
        OperatorCancel cancel = session.getReports()
                .cancelForAccount(account, session.findInstrument(symbol).join(), targetRequestId);
        int timeoutSeconds = Math.max(waitSeconds, MIN_ANSWER_TIMEOUT_SECONDS);
        if (cancel.getAcceptance()
                .copy()
                .completeOnTimeout(List.of(), timeoutSeconds, TimeUnit.SECONDS)
                .join()
                .isEmpty()) {
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "this site has not accepted the cancel within " + timeoutSeconds
                            + " s; repeat it here or with --site");
        }
        boolean isFinal = !cancel.getCompletion()
                .completeOnTimeout(List.of(), waitSeconds, TimeUnit.SECONDS)
                .join()
                .isEmpty();
        Table table = new Table("instrument", "request_id", "account", "state");
        table.addRow(symbol, targetRequestId, account, isFinal ? PostingState.CLOSED : PostingState.CANCEL_PENDING);
        printTable(table);
        if (!isFinal) {
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "the cancel is not final after " + waitSeconds
                            + " s: it is accepted at this site and becomes final when the other sites answer. To stop an unreachable site, repeat it there with --site");
        }
        return ExitCode.OK;
    }

    /** Catches a repeat with a wrong {@code --site}. The id may be new, so a search that fails refuses nothing. */
    private void requireNoRunAtAnotherSite(Session session, Instrument instrument, long id) {
        List<Report> reports = session.getRequestStatus(instrument, id)
                .completeOnTimeout(List.of(), Math.max(waitSeconds, MIN_ANSWER_TIMEOUT_SECONDS), TimeUnit.SECONDS)
                .exceptionally(_ -> List.of())
                .join();
        int site = session.getLogon().getSite();
        int firstSite = reports.stream()
                .filter(report -> report.requestId() == id && report.type() != ReportType.REJECTED)
                .map(report -> report.eventId().origin())
                .findFirst()
                .orElse(site);
        if (firstSite != site) {
            throw new IllegalArgumentException("request " + id + " has run at site " + Protocol.formatSite(firstSite)
                    + "; repeat the command with that --site, or cancel the id at any site");
        }
    }

    private CompletableFuture<Outcome> addTimeout(CompletableFuture<Outcome> answer) {
        int timeoutSeconds = Math.max(waitSeconds, MIN_ANSWER_TIMEOUT_SECONDS);
        return answer.thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), timeoutSeconds, TimeUnit.SECONDS)
                .thenApply(outcome -> outcome.orElseThrow(() ->
                        new MulberryException(Reason.OUTCOME_UNKNOWN, "no answer within " + timeoutSeconds + " s")));
    }

    private void requirePriceAtAllSites(Session session, Report amended) {
        long deadlineNanos =
                System.nanoTime() + TimeUnit.SECONDS.toNanos(Math.max(waitSeconds, MIN_ANSWER_TIMEOUT_SECONDS));
        List<Integer> pendingSites = session.getPendingSites(amended.eventId()).join();
        while (!pendingSites.isEmpty()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new MulberryException(
                        Reason.UNAVAILABLE,
                        "amend " + amended.requestId() + " is in force, but not final at site "
                                + pendingSites.stream()
                                        .map(Protocol::formatSite)
                                        .collect(Collectors.joining(" and "))
                                + ", which can fill at the previous price until it is reachable; to stop that, cancel the posting there with --site");
            }
            LockSupport.parkNanos(PENDING_SITES_POLL_NANOS);
            pendingSites = session.getPendingSites(amended.eventId()).join();
        }
    }

    /** The venue reports a finished amend as a closed target, while its posting stays live. */
    private static void requireCancellableTarget(Session session, Cancel cancel) {
        long targetId = cancel.targetRequestId();
        // The cancel is final, so a failed query must not fail the command.
        List<Report> reports = session.getRequestStatus(cancel.instrument(), targetId)
                .exceptionally(_ -> List.of())
                .join();
        for (Report report : reports) {
            if (report.requestId() == targetId
                    && report.targetRequestId() != 0
                    && report.targetRequestId() != targetId
                    && report.type() != ReportType.POSTED
                    && !report.isFill()) {
                throw new MulberryException(
                        Reason.UNKNOWN_TARGET,
                        "nothing was cancelled: request " + targetId + " is an amend or a cancel of request "
                                + report.targetRequestId());
            }
        }
    }

    /** The venue accepts every cancel, even one with a mistyped target, which leaves the intended posting live. */
    private void requireKnownTarget(Outcome outcome, Optional<Resolution> resolution) {
        if (outcome.reason() == Reason.UNKNOWN_TARGET
                || resolution.filter(target -> target.reports().isEmpty()).isPresent()) {
            throw new MulberryException(
                    Reason.UNKNOWN_TARGET,
                    "nothing was cancelled: the history has no request of the account with that id in " + symbol
                            + "; see `mulberry history`");
        }
    }

    private static void requireNotRejected(Session session, Instrument instrument, Outcome outcome) {
        if (!outcome.isRejected()) {
            return;
        }
        String detail = outcome.detail();
        if (detail.isEmpty()) {
            // A logged rejection has no detail, and the command has failed even if this query does.
            String cause = session.getInstrumentDetails(instrument)
                    .thenApply(details -> describeBrokenRule(outcome, details))
                    .exceptionally(_ -> "")
                    .join();
            detail = cause + "request " + outcome.request().requestId() + " changed nothing, and its id is used";
        }
        throw new MulberryException(outcome.reason(), detail);
    }

    /** Returns the instrument's rule that explains the rejection, followed by a separator, or an empty text. */
    private static String describeBrokenRule(Outcome rejection, InstrumentDetails details) {
        if (details.delisted() && rejection.reason() == Reason.HALTED) {
            return "the instrument is delisted; ";
        }
        InstrumentRules.Violation violation = switch (rejection.request()) {
            case Order order -> findViolation(details, order.price(), order.quantity());
            case Post post -> findViolation(details, post.price(), post.quantity());
            case Amend amend -> findViolation(details, amend.price(), amend.quantity());
            default -> null;
        };
        return violation != null && violation.reason() == rejection.reason() ? violation.detail() + "; " : "";
    }

    /** Checks the rules in the same order as the gateway. */
    private static InstrumentRules.@Nullable Violation findViolation(
            InstrumentDetails details, long price, long quantity) {
        InstrumentRules.Violation violation = details.rules().findViolation(price, quantity);
        return violation != null ? violation : details.riskRules().findViolation(price, quantity);
    }

    /** Reads from history what the target did, if {@code reports} end with a final cancel that does not say. */
    private static Optional<Resolution> resolveTarget(Session session, Instrument instrument, List<Report> reports) {
        return reports.stream()
                .filter(report ->
                        report.type() == ReportType.CANCELLED && report.filledQuantity() == Protocol.UNKNOWN_QUANTITY)
                .findFirst()
                .map(cancelled -> Resolution.of(
                        cancelled,
                        session.getRequestStatus(instrument, cancelled.targetRequestId())
                                .join()));
    }

    private static Table tabulateReports(List<Report> reports, boolean confirmed, Optional<Resolution> resolution) {
        Table table = new Table(
                "request_id",
                "report",
                "price",
                "quantity",
                "filled",
                "remaining",
                "reason",
                "fill_id",
                "durability",
                "counterparty_firm");
        for (Report report : reports) {
            long filledQuantity = report.filledQuantity();
            Reason reason = report.reason();
            if (report.type() == ReportType.CANCELLED && resolution.isPresent()) {
                filledQuantity = resolution.get().getFilledQuantity();
                reason = resolution.get().reports().isEmpty() ? Reason.UNKNOWN_TARGET : Reason.TARGET_CLOSED;
            }
            table.addRow(
                    report.requestId(),
                    report.type(),
                    report.price() > 0 ? Prices.toDecimal(report.price()) : "",
                    report.quantity() > 0 ? report.quantity() : "",
                    formatQuantity(filledQuantity),
                    formatQuantity(report.remainingQuantity()),
                    reason == Reason.NONE ? "" : reason,
                    report.isFill() ? report.eventId().toString() : "",
                    !report.isFill() ? "" : confirmed ? "CONFIRMED" : "ACCEPTED",
                    report.counterpartyFirm());
        }
        return table;
    }

    private static Object formatQuantity(long quantity) {
        return quantity == Protocol.UNKNOWN_QUANTITY ? "" : quantity;
    }
}
