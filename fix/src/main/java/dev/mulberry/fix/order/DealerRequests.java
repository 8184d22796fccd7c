package dev.mulberry.fix.order;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.Report;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quickfix.field.BusinessRejectReason;
import quickfix.field.EncodedText;
import quickfix.field.Headline;
import quickfix.field.LinesOfText;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * Runs a dealer's changes of its own controls, one at a time. FIX 4.4 has no message for them, so each is a News whose
 * Headline names the change and whose lines are its arguments.
 */
public final class DealerRequests {
    private static final String BLOCK = "BLOCK_COUNTERPARTY";
    private static final String UNBLOCK = "UNBLOCK_COUNTERPARTY";
    private static final String PROTECT = "SET_QUOTE_PROTECTION";

    private final Session venue;
    private final StepQueue steps;
    private final Consumer<OutboundMessage> output;

    public DealerRequests(Session venue, StepQueue steps, Consumer<OutboundMessage> output) {
        this.venue = venue;
        this.steps = steps;
        this.output = output;
    }

    public void onRequest(InboundMessage request) {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<ControlChange> change = started.thenCompose(_ -> sendChange(request));
        steps.addTask(
                () -> {
                    started.complete(true);
                    return change;
                },
                request.estimateHeapBytes(),
                PagedTask.of(() -> output.accept(
                        change.isCompletedExceptionally()
                                ? describeFailure(request, RequestRefusal.fromFailure(change.exceptionNow()))
                                : describeChange(request, change.join()))));
    }

    /** Returns the News for a report of the type {@code QUOTE_PROTECTION_TRIGGERED}. */
    static OutboundMessage describeTrigger(Report report) {
        String text = "site " + Protocol.formatSite(report.eventId().origin())
                + " has withdrawn all postings and quotes of account " + report.accountId();
        return OutboundMessage.ofType(MsgType.NEWS)
                .set(Headline.FIELD, report.type())
                .setGroup(LinesOfText.FIELD, List.of(new OutboundFields().set(Text.FIELD, text)));
    }

    private CompletableFuture<ControlChange> sendChange(InboundMessage request) {
        try {
            return switch (request.getText(Headline.FIELD)) {
                case BLOCK ->
                    venue.blockCounterparty(readLines(request, "the firm").getFirst());
                case UNBLOCK ->
                    venue.unblockCounterparty(readLines(request, "the firm").getFirst());
                case PROTECT -> {
                    List<String> lines = readLines(request, "the value", "the interval in milliseconds");
                    yield venue.setQuoteProtection(
                            parseInteger(lines.get(0)), Duration.ofMillis(parseInteger(lines.get(1))));
                }
                default ->
                    throw new RequestRefusal(
                            Reason.INVALID_ARGUMENT, "Headline must be " + BLOCK + ", " + UNBLOCK + " or " + PROTECT);
            };
        } catch (RequestRefusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(
                    new RequestRefusal(Reason.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
        }
    }

    private static long parseInteger(String line) throws RequestRefusal {
        try {
            return Long.parseLong(line);
        } catch (NumberFormatException _) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "'" + line + "' is not an integer");
        }
    }

    private static List<String> readLines(InboundMessage request, String... names) throws RequestRefusal {
        List<String> lines = request.listEntries(LinesOfText.FIELD).stream()
                .map(DealerRequests::readLine)
                .toList();
        if (lines.size() != names.length) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "LinesOfText must be " + names.length + ": " + String.join(" and ", names));
        }
        return lines;
    }

    /** EncodedText is UTF-8, for a name that ISO 8859-1 lacks. */
    private static String readLine(InboundFields line) {
        return line.hasField(EncodedText.FIELD)
                ? new String(line.getText(EncodedText.FIELD).getBytes(ISO_8859_1), UTF_8)
                : line.getText(Text.FIELD);
    }

    private static OutboundMessage describeChange(InboundMessage request, ControlChange change) {
        List<String> lines = new ArrayList<>(List.of(change.summary()));
        change.pendingSites().forEach(site -> lines.add("not yet in force at site " + site));
        return OutboundMessage.ofType(MsgType.NEWS)
                .reverseRoute(request)
                .set(
                        Headline.FIELD,
                        request.getText(Headline.FIELD) + (change.pendingSites().isEmpty() ? " IN_FORCE" : " PENDING"))
                .setGroup(
                        LinesOfText.FIELD,
                        lines.stream()
                                .map(line -> new OutboundFields().set(Text.FIELD, line))
                                .toList());
    }

    private static OutboundMessage describeFailure(InboundMessage request, RequestRefusal refusal) {
        return OutboundMessage.createBusinessReject(
                request,
                refusal.getReason() == Reason.NOT_PERMITTED
                        ? BusinessRejectReason.NOT_AUTHORIZED
                        : BusinessRejectReason.OTHER,
                refusal.getText());
    }
}
