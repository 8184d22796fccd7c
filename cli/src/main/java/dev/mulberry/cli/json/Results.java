package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyPermission;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.QuoteProtection;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * The JSON form of the library's values. A price is a string, so that no reader rounds it, and a value that does not
 * apply is absent.
 */
final class Results {
    private Results() {}

    static ObjectNode createObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    static <T> ArrayNode describeAll(Collection<T> values, Function<T, JsonNode> describer) {
        return JsonNodeFactory.instance
                .arrayNode()
                .addAll(values.stream().map(describer).toList());
    }

    static ArrayNode describeTexts(Collection<?> values) {
        return describeAll(values, value -> JsonNodeFactory.instance.textNode(value.toString()));
    }

    static ArrayNode describeSites(Collection<Integer> sites) {
        return describeTexts(sites.stream().map(Protocol::formatSite).toList());
    }

    static ObjectNode describeLogon(LogonDetails logon) {
        return createObject()
                .put("account_id", logon.accountId())
                .put("role", logon.role().name())
                .put("site", Protocol.formatSite(logon.getSite()))
                .put("site_count", logon.siteCount());
    }

    static ObjectNode describeReport(Report report, String symbol) {
        ObjectNode object = createObject()
                .put("event_id", report.eventId().toString())
                .put("timestamp", report.timestamp())
                .put("type", report.type().name())
                .put("reason", report.reason().name())
                .put("account_id", report.accountId())
                .put("instrument", symbol)
                .put("request_id", report.requestId());
        if (report.targetRequestId() != 0) {
            object.put("target_request_id", report.targetRequestId());
        }
        if (report.side() == Side.BUY || report.side() == Side.SELL) {
            object.put("side", report.side().name());
        }
        if (report.price() > 0) {
            object.put("price", Prices.format(report.price()));
        }
        if (report.quantity() > 0) {
            object.put("quantity", report.quantity());
        }
        if (report.filledQuantity() != Protocol.UNKNOWN_QUANTITY) {
            object.put("filled_quantity", report.filledQuantity());
        }
        if (report.remainingQuantity() != Protocol.UNKNOWN_QUANTITY) {
            object.put("remaining_quantity", report.remainingQuantity());
        }
        return report.isFill()
                ? object.put("maker", report.maker())
                        .put("counterparty_account_id", report.counterpartyAccountId())
                        .put("counterparty_firm", report.counterpartyFirm())
                : object;
    }

    static ObjectNode describeBust(FillBust bust, String symbol) {
        return createObject()
                .put("fill_id", bust.fillId().toString())
                .put("bust_id", bust.eventId().toString())
                .put("timestamp", bust.timestamp())
                .put("account_id", bust.accountId())
                .put("instrument", symbol)
                .put("request_id", bust.requestId())
                .put("side", bust.side().name())
                .put("price", Prices.format(bust.price()))
                .put("quantity", bust.quantity())
                .put("reason", bust.reason());
    }

    static ObjectNode describeBook(Book book) {
        ObjectNode object =
                createObject().put("instrument", book.instrument().symbol()).put("halted", book.halted());
        object.set("bids", describeAll(book.bids(), Results::describeLevel));
        return object.set("offers", describeAll(book.offers(), Results::describeLevel));
    }

    static ObjectNode describeOpenRequest(OpenRequest request) {
        return createObject()
                .put("kind", request.kind().name())
                .put("account", request.owner().account())
                .put("firm", request.owner().firm())
                .put("instrument", request.instrument().symbol())
                .put("request_id", request.requestId())
                .put("site", Protocol.formatSite(request.site()))
                .put("side", request.side().name())
                .put("state", request.state().name())
                .put("price", Prices.format(request.price()))
                .put("quantity", request.quantity())
                .put("filled_quantity", request.filledQuantity())
                .put("remaining_quantity", request.remainingQuantity());
    }

    static ObjectNode describeInstrument(InstrumentDetails details) {
        return createObject()
                .put("symbol", details.instrument().symbol())
                .put("tick_size", Prices.format(details.rules().tickSize()))
                .put("lot_size", details.rules().lotSize())
                .put("min_quantity", details.rules().minQuantity())
                .put("reference_price", Prices.format(details.riskRules().referencePrice()))
                .put("price_band_percent", Prices.format(details.riskRules().priceBandPercent()))
                .put("max_order_value", details.riskRules().maxOrderValue())
                .put("price_type", details.riskRules().priceType().name())
                .put("halted", details.halted())
                .put("delisted", details.delisted());
    }

    static ObjectNode describeChange(ControlChange change) {
        return createObject()
                .put("summary", change.summary())
                .set("pending_sites", describeTexts(change.pendingSites()));
    }

    static ObjectNode describePermission(CounterpartyPermission permission) {
        return createObject()
                .put("dealer_firm", permission.dealerFirm())
                .put("client_firm", permission.clientFirm())
                .put("allowed", permission.isAllowed())
                .put("blocked_by_operator", permission.blockedByOperator())
                .put("blocked_by_dealer", permission.blockedByDealer());
    }

    static ObjectNode describeProtection(QuoteProtection protection) {
        return createObject()
                .put("account", protection.account())
                .put("max_value", protection.maxValue())
                .put("interval_ms", protection.interval().toMillis());
    }

    static ObjectNode describeError(Throwable thrown) {
        Throwable failure =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        Reason reason = switch (failure) {
            case MulberryException refusal -> refusal.getReason();
            case IllegalArgumentException _ -> Reason.INVALID_ARGUMENT;
            default -> Reason.OUTCOME_UNKNOWN;
        };
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        return createObject()
                .put("reason", reason.name())
                .put("detail", message.replaceFirst("^" + reason + "(: )?", ""));
    }

    private static ObjectNode describeLevel(Book.Level level) {
        return createObject()
                .put("price", Prices.format(level.price()))
                .put("local_quantity", level.localQuantity())
                .put("venue_quantity", level.venueQuantity())
                .put("posting_count", level.postingCount());
    }
}
