package dev.mulberry.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.engine.event.PassOverCause;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Describes the events and refusals of one request id in sentences. It states only what the records hold. */
final class Timeline {
    /**
     * One row of the timeline.
     *
     * @param source the event's id, or the node that refused the request
     */
    record Step(long timestamp, String source, String account, String type, String description, JsonNode fields) {}

    private static final BigDecimal BPS_PER_UNIT = BigDecimal.valueOf(10_000);

    private final List<Step> steps = new ArrayList<>();

    /** The fields of each order's first event, by account and origin. The same id can run at several sites. */
    private final Map<List<Integer>, JsonNode> firstEvents = new HashMap<>();

    private final long requestId;
    private final String selectedAccount;
    private final IntFunction<String> accountNames;

    /** @param selectedAccount empty for all */
    Timeline(long requestId, String selectedAccount, IntFunction<String> accountNames) {
        this.requestId = requestId;
        this.selectedAccount = selectedAccount;
        this.accountNames = accountNames;
    }

    /** Takes the events in history order. */
    void addEvent(HistoryPage.Event event) {
        JsonNode fields = AccessRecords.parseObject(event.fieldsJson());
        boolean namesOwnRequest = fields.path("request_id").asLong() == requestId
                || fields.path("target_request_id").asLong() == requestId;
        String account = getName(fields, "account_id");
        if (namesOwnRequest && isSelected(account)) {
            List<Integer> orderKey =
                    List.of(fields.path("account_id").asInt(), event.eventId().origin());
            if (fields.has("time_in_force")) {
                firstEvents.put(orderKey, fields);
                String terms = describeTerms(fields, formatPrice(fields, "limit_price"), "order_quantity");
                addStep(event, account, "ORDER", terms, fields);
            }
            addStep(event, account, event.type(), describeEvent(event, fields, firstEvents.get(orderKey)), fields);
        }
        if (fields.path("posting_request_id").asLong() == requestId
                && isSelected(getName(fields, "posting_account_id"))) {
            String description = event.type().equals("FILL")
                    ? "Traded %s at %s, the posting's price, with order %s of %s."
                            .formatted(
                                    fields.path("quantity"),
                                    formatPrice(fields, "price"),
                                    fields.path("request_id"),
                                    account)
                    : describeBust(fields);
            addStep(event, getName(fields, "posting_account_id"), event.type(), description, fields);
        }
    }

    /** Takes a record of the access log. */
    void addRefusal(JsonNode refusal) {
        String reason = refusal.path("reason").asText();
        String description = "%s: %s. %s"
                .formatted(
                        reason,
                        refusal.path("detail").asText(),
                        reason.equals("OUTCOME_UNKNOWN") ? "A copy may have run." : "This copy changed nothing.");
        if (refusal.has("side")) {
            description += " " + describeTerms(refusal, refusal.path("price").asText(), "quantity");
        }
        steps.add(new Step(
                refusal.path("timestamp").asLong(),
                "node " + refusal.path("node").asText(),
                refusal.path("account").asText(),
                "REFUSED",
                description,
                refusal));
    }

    List<Step> listSteps() {
        return steps.stream().sorted(Comparator.comparingLong(Step::timestamp)).toList();
    }

    private void addStep(HistoryPage.Event event, String account, String type, String description, JsonNode fields) {
        steps.add(new Step(event.timestamp(), event.eventId().toString(), account, type, description, fields));
    }

    private boolean isSelected(String account) {
        return selectedAccount.isEmpty() || selectedAccount.equals(account);
    }

    private String getName(JsonNode fields, String idName) {
        return accountNames.apply(fields.path(idName).asInt());
    }

    private String describeEvent(HistoryPage.Event event, JsonNode fields, @Nullable JsonNode firstEvent) {
        String site = "site " + Protocol.formatSite(event.eventId().origin());
        String remainder = fields.path("remaining_quantity").asText();
        String requester = fields.path("request_id").asLong() == 0
                ? "the venue or an operator"
                : "request " + fields.path("request_id");
        String target = "request " + fields.path("target_request_id");
        return switch (event.type()) {
            case "FILL" ->
                "%s %s at %s, the price of posting %s of %s; %s left. %s"
                        .formatted(
                                fields.path("side").asText().equals("BUY") ? "Bought" : "Sold",
                                fields.path("quantity"),
                                formatPrice(fields, "price"),
                                fields.path("posting_request_id"),
                                getName(fields, "posting_account_id"),
                                remainder,
                                explainPrice(fields, site, firstEvent));
            case "FILL_BUSTED" -> describeBust(fields);
            case "ORDER_QUEUED" -> remainder + " waits at " + site + "." + describeBestPrice(fields, site);
            case "ORDER_RESTING" -> remainder + " rests at " + site + "." + describeBestPrice(fields, site);
            case "ORDER_EXPIRED" ->
                remainder + " expired: " + describeReason(fields) + "." + describeBestPrice(fields, site);
            case "ORDER_CANCELLED" -> remainder + " of " + target + " was cancelled by " + requester + ".";
            case "POSTED" -> describeTerms(fields, formatPrice(fields, "price"), "quantity");
            case "REJECTED", "REDUCTION_REJECTED" ->
                "%s rejected %s: %s.%s"
                        .formatted(
                                capitalize(site),
                                requester,
                                describeReason(fields),
                                describeRejectedTerms(fields, target));
            case "REPRICED", "AMENDED" ->
                "%s set the price to %s and the total to %s."
                        .formatted(capitalize(requester), formatPrice(fields, "price"), fields.path("quantity"));
            case "AMEND_REQUESTED", "REDUCTION_STARTED" -> "The amend of " + requester + " waits for other sites.";
            case "CANCEL_PENDING" -> capitalize(site) + " accepted a cancel of " + target + " by " + requester + ".";
            case "TARGET_CHECKED" -> capitalize(site) + " searched for " + target + ": " + describeReason(fields) + ".";
            case "TOMBSTONE_REMOVED" -> capitalize(site) + " ended its search for " + target + ".";
            case "CANCELLED" ->
                "The cancel of " + target + " by " + requester + " " + describeCancelOutcome(fields) + ".";
            case "MASS_CANCEL_APPLIED", "MASS_CANCELLED", "MASS_CANCEL_ACCEPTED" ->
                capitalize(site) + " applied the mass cancel.";
            case "PRIORITY_INHERITED" -> "It took the time priority of the posting that it replaced.";
            case "OPERATOR_CANCEL" -> "The operator '" + getName(fields, "sender_id") + "' cancelled it.";
            case "SUSPENDED" -> capitalize(site) + " stopped filling it, because its home was silent.";
            case "RESUMED" -> capitalize(site) + " fills it again.";
            case "POSTING_CLOSED" -> "Nothing is left of it; " + fields.path("filled_quantity") + " was filled.";
            case "IN_DOUBT" -> "Lost sites held " + fields.path("quantity") + " of it, which is never sold.";
            case "INCREASE_IN_DOUBT", "ISSUED_IN_DOUBT" ->
                "A lost site may have sold the increase of " + fields.path("quantity") + ", which is never sold again.";
            default -> fields.toString();
        };
    }

    private static String describeCancelOutcome(JsonNode cancelled) {
        return switch (cancelled.path("reason").asText()) {
            case "NONE" -> "is final at all sites";
            case "TARGET_CLOSED" -> "cancelled nothing: the target had already ended (TARGET_CLOSED)";
            case "UNKNOWN_TARGET" -> "cancelled nothing: no site knew the target (UNKNOWN_TARGET)";
            default -> "is final, but the sites cannot tell whether the target ran (" + describeReason(cancelled) + ")";
        };
    }

    /** An amend has no side. An order's terms have a step of their own. */
    private static String describeRejectedTerms(JsonNode rejected, String target) {
        if (!rejected.has("price")) {
            return "";
        }
        if (rejected.has("side")) {
            return " " + describeTerms(rejected, formatPrice(rejected, "price"), "quantity");
        }
        return " Amend %s to %s and %s."
                .formatted(
                        target,
                        rejected.path("price").asLong() == Protocol.UNCHANGED
                                ? "the same price"
                                : "the price " + formatPrice(rejected, "price"),
                        rejected.path("quantity").asLong() == Protocol.UNCHANGED
                                ? "the same total"
                                : "the total " + rejected.path("quantity"));
    }

    private static String explainPrice(JsonNode fill, String site, @Nullable JsonNode firstEvent) {
        if (!fill.has("pass_over_cause")) {
            return firstEvent == null
                    ? "Better prices were not recorded for this order, or its first event is archived."
                    : capitalize(site) + " knew no better price that the account could trade.";
        }
        String bound = firstEvent == null ? "" : " of " + firstEvent.path("price_protection_bps") + " bps";
        String cause = switch (PassOverCause.valueOf(
                fill.path("pass_over_cause").asText())) {
            case MINIMUM_QUANTITY -> "a minimum quantity excluded what the order had left";
            case PROTECTION_OFF -> site + " had no usable share of it, and the order has no price protection";
            case WITHIN_BOUND ->
                site + " had no usable share of it, and the difference is within the order's protection bound" + bound;
            case SITE_UNREACHABLE -> "the rest of it needed a site that " + site + " could not reach";
            case WAIT_TOO_SHORT ->
                site + " had no usable share of it, and the order's quota wait is shorter than a round trip";
            case QUOTA_NOT_RECEIVED -> "the order had waited, and no usable quota of it had reached " + site;
            case QUOTA_UNOBTAINABLE ->
                site + " had no usable share of it, and did not expect a request for more to succeed";
            case SEARCH_LIMIT -> "";
        };
        if (cause.isEmpty()) {
            return "Too many postings that the account cannot trade preceded it to record a better price.";
        }
        BigDecimal best = Prices.toDecimal(fill.path("best_price").asLong());
        BigDecimal differenceBps = Prices.toDecimal(fill.path("price").asLong())
                .subtract(best)
                .abs()
                .multiply(BPS_PER_UNIT)
                .divide(best, 2, RoundingMode.HALF_UP);
        return "It passed over %s, %s bps better: %s."
                .formatted(
                        formatPrice(fill, "best_price"),
                        differenceBps.stripTrailingZeros().toPlainString(),
                        cause);
    }

    private String describeBust(JsonNode bust) {
        return "The operator '%s' busted fill %s of %s at %s: %s"
                .formatted(
                        getName(bust, "sender_id"),
                        bust.path("fill_id").asText(),
                        bust.path("quantity"),
                        formatPrice(bust, "price"),
                        bust.path("note").asText());
    }

    private static String describeTerms(JsonNode fields, String price, String quantityName) {
        StringBuilder text = new StringBuilder("%s %s at %s%s"
                .formatted(
                        capitalize(fields.path("side").asText().toLowerCase(Locale.ROOT)),
                        fields.path(quantityName),
                        fields.has("time_in_force") ? "the limit " : "",
                        price));
        if (fields.has("time_in_force")) {
            text.append(", %s, quota wait %s ms, price protection %s bps"
                    .formatted(
                            fields.path("time_in_force").asText(),
                            fields.path("quota_wait_millis"),
                            fields.path("price_protection_bps")));
        }
        if (fields.path("min_quantity").asLong() > 0) {
            text.append(", minimum ").append(fields.path("min_quantity"));
        }
        for (String name : List.of("client_order_id", "client_account", "parties")) {
            if (fields.has(name)) {
                text.append(", ").append(name.replace('_', ' ')).append(' ').append(fields.path(name));
            }
        }
        return text + ".";
    }

    private static String describeBestPrice(JsonNode fields, String site) {
        return fields.has("best_price")
                ? " The best price that " + site + " knew was " + formatPrice(fields, "best_price") + "."
                : "";
    }

    private static String describeReason(JsonNode fields) {
        String reason = fields.path("reason").asText();
        return switch (reason) {
            case "SOLD_OUT" -> "no site was known to have quantity that matches its terms (SOLD_OUT)";
            case "NO_LOCAL_QUOTA" -> "matching quantity was elsewhere, and did not arrive in time (NO_LOCAL_QUOTA)";
            default -> reason;
        };
    }

    private static String formatPrice(JsonNode fields, String name) {
        return Prices.format(fields.path(name).asLong());
    }

    private static String capitalize(String text) {
        return Character.toUpperCase(text.charAt(0)) + text.substring(1);
    }
}
