package dev.mulberry.cli.export;

import dev.mulberry.cli.export.ConcurrentCloses.Position;
import dev.mulberry.engine.settings.EngineSettings;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Recomputes each posting's filled quantity from rows in history order. It holds only the postings that are open. */
final class PostingAudit {
    private static final List<String> SITES = List.of("a", "b", "c");

    private record PostingKey(long accountId, long requestId, long instrumentId, String site) {
        static PostingKey of(ExportRow row, String accountColumn, String requestColumn, String site) {
            return new PostingKey(
                    row.getNumber(accountColumn), row.getNumber(requestColumn), row.getNumber("instrument_id"), site);
        }

        @Override
        public String toString() {
            return "posting " + requestId + " of account " + accountId + " on instrument " + instrumentId;
        }
    }

    private static final class Posting {
        final Position posted;
        long postedQuantity;
        long filledQuantity;
        long inDoubtQuantity;

        Posting(Position posted) {
            this.posted = posted;
        }
    }

    private final Map<PostingKey, Posting> openPostings = new HashMap<>();
    private final ConcurrentCloses concurrentCloses = new ConcurrentCloses();
    private final Consumer<String> violations;
    private long postingCount;
    private long fillCount;
    private BigInteger filledQuantity = BigInteger.ZERO;

    PostingAudit(Consumer<String> violations) {
        this.violations = violations;
    }

    String formatTotals() {
        return String.format(
                Locale.ROOT, "%,d postings and %,d fills of %,d units", postingCount, fillCount, filledQuantity);
    }

    void checkEvent(ExportRow row, Position event) {
        switch (row.getText("type")) {
            case "POSTED" -> openPosting(row, event);
            case "FILL" -> {
                long quantity = getQuantity(row);
                fillCount++;
                filledQuantity = filledQuantity.add(BigInteger.valueOf(quantity));
                updatePosting(
                        row, "posting_account_id", "posting_request_id", posting -> posting.filledQuantity += quantity);
            }
            case "AMENDED" ->
                updatePosting(
                        row, "account_id", "target_request_id", posting -> posting.postedQuantity = getQuantity(row));
            case "IN_DOUBT" ->
                recordDoubt(row, PostingKey.of(row, "account_id", "request_id", row.getText("posting_site")));
            case "POSTING_CLOSED" -> closePostings(row, "request_id", event);
            case "CANCELLED" -> {
                if (row.getText("reason").equals("NONE")) {
                    closePostings(row, "target_request_id", event);
                }
                if (row.getText("posting_site").isEmpty()) {
                    concurrentCloses.removeTombstone(row, event);
                }
            }
            case "CANCEL_PENDING" -> {
                if (row.getText("posting_site").isEmpty()) {
                    concurrentCloses.addTombstone(row, event);
                }
            }
            case "TOMBSTONE_REMOVED" -> concurrentCloses.removeTombstone(row, event);
            case "IMPORTED" ->
                SITES.forEach(site -> concurrentCloses.recordImport(event, site, row.getNumber("index_" + site)));
            default -> {
                // No other event changes what is posted or filled.
            }
        }
    }

    private void openPosting(ExportRow row, Position event) {
        PostingKey key = PostingKey.of(row, "account_id", "request_id", event.site());
        postingCount++;
        Posting posting = new Posting(event);
        posting.postedQuantity = getQuantity(row);
        long shareSum = SITES.stream()
                .mapToLong(site -> row.getNumber("quantity_" + site))
                .sum();
        if (shareSum != posting.postedQuantity) {
            violations.accept(
                    row.formatMessage(key + " has quantity " + posting.postedQuantity + " but shares of " + shareSum));
        }
        if (openPostings.putIfAbsent(key, posting) != null) {
            violations.accept(row.formatMessage(key + " is posted twice"));
        }
    }

    private void updatePosting(ExportRow row, String accountColumn, String requestColumn, Consumer<Posting> change) {
        PostingKey key = PostingKey.of(row, accountColumn, requestColumn, row.getText("posting_site"));
        Posting posting = openPostings.get(key);
        if (posting == null) {
            violations.accept(
                    row.formatMessage(row.getText("type") + " of " + key + ", which is closed or was never posted"));
        } else {
            change.accept(posting);
            checkBalance(row, key, posting);
        }
    }

    private void recordDoubt(ExportRow row, PostingKey key) {
        Posting posting = openPostings.get(key);
        if (posting != null) {
            posting.inDoubtQuantity = getQuantity(row);
            checkBalance(row, key, posting);
        }
    }

    private void checkBalance(ExportRow row, PostingKey key, Posting posting) {
        if (posting.filledQuantity + posting.inDoubtQuantity > posting.postedQuantity) {
            violations.accept(row.formatMessage(key + " is oversold: posted " + posting.postedQuantity + ", filled "
                    + posting.filledQuantity + ", in doubt " + posting.inDoubtQuantity));
        }
    }

    /** A cancel that overtook its target names no site, and closes the posting of that id from any site. */
    private void closePostings(ExportRow row, String requestColumn, Position event) {
        String namedSite = row.getText("posting_site");
        List<String> postingSites = namedSite.isEmpty() ? SITES : List.of(namedSite);
        List<Posting> closed = postingSites.stream()
                .map(site -> openPostings.remove(PostingKey.of(row, "account_id", requestColumn, site)))
                .filter(Objects::nonNull)
                .toList();
        long expectedTotal =
                closed.stream().mapToLong(posting -> posting.filledQuantity).sum();
        if (namedSite.isEmpty()) {
            expectedTotal += concurrentCloses.sumConcurrentlyClosedFills(row, requestColumn, event);
        }
        closed.forEach(posting ->
                concurrentCloses.addClosedPosting(row, requestColumn, posting.posted, posting.filledQuantity));
        concurrentCloses.recordClose(row, requestColumn, event, postingSites);
        long reportedTotal = row.getNumber("filled_quantity");
        if (!closed.isEmpty() && reportedTotal != expectedTotal) {
            violations.accept(row.formatMessage(PostingKey.of(row, "account_id", requestColumn, namedSite)
                    + " ends with filled_quantity " + reportedTotal + ", but its fills sum to " + expectedTotal));
        }
    }

    /** The limit keeps every sum from overflowing before it is reported as oversold. */
    private long getQuantity(ExportRow row) {
        long quantity = row.getNumber("quantity");
        if (quantity < 1 || quantity > EngineSettings.MAX_QUANTITY) {
            violations.accept(row.formatMessage("quantity " + quantity + " is out of range"));
            return 0;
        }
        return quantity;
    }
}
