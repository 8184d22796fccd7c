package dev.mulberry.testbed.schedule;

import dev.mulberry.csv.CsvFile;
import dev.mulberry.csv.CsvRow;
import dev.mulberry.csv.SpreadsheetArtifacts;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Schedule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.agrona.collections.LongArrayList;

/**
 * Reads {@code trace.csv}. It enforces the file format only: a request that the venue should reject, such as an order
 * of zero quantity, is replayed as written.
 */
public final class TraceReader {
    private static final List<String> COLUMNS = List.of(
            "time_us",
            "site",
            "account",
            "action",
            "request_id",
            "instrument",
            "side",
            "price",
            "quantity",
            "min_quantity",
            "time_in_force",
            "target_id");
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final List<Action> ACTIONS = List.of(Action.values());
    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);
    private static final List<TimeInForce> TIMES_IN_FORCE = List.of(TimeInForce.IOC, TimeInForce.FOK, TimeInForce.DAY);
    private static final Pattern ACCOUNT_NAME = Pattern.compile("(dealer|trader)-\\d{1,18}");
    private static final long MAX_TIME_MICROS = Duration.ofDays(1).toMillis() * 1_000;

    private final int siteCount;
    private final RequestTable requests = new RequestTable();
    private final Map<String, Integer> accountIndexes = new LinkedHashMap<>();
    private final Map<String, Integer> instrumentIndexes = new LinkedHashMap<>();
    private final Set<String> upperCaseSymbols = new HashSet<>();
    private final LongArrayList lastRequestIds = new LongArrayList();
    private long lastTimeMicros = -MAX_TIME_MICROS;

    private TraceReader(int siteCount) {
        this.siteCount = siteCount;
    }

    /** Reads {@code file}. With a {@code siteCount} of 1, the requests of all sites go to site a. */
    public static Schedule readTrace(Path file, int siteCount) throws IOException {
        TraceReader reader = new TraceReader(siteCount);
        CsvFile.readRows(file, COLUMNS, List.of(), reader::appendRow);
        if (reader.requests.getCount() == 0) {
            throw new IllegalArgumentException(file + " has no requests");
        }
        return new Schedule(
                List.copyOf(reader.accountIndexes.keySet()),
                List.copyOf(reader.instrumentIndexes.keySet()),
                reader.requests,
                (Math.max(0, reader.lastTimeMicros) + 1) * 1_000);
    }

    private void appendRow(CsvRow row) {
        long timeNanos = readTimeMicros(row) * 1_000;
        int site = SITES.indexOf(row.getChoice("site", SITES)) % siteCount;
        int account = readAccount(row);
        long requestId = row.getLong("request_id");
        if (requestId <= lastRequestIds.getLong(account)) {
            throw new IllegalArgumentException("request_id " + requestId + " must be above "
                    + lastRequestIds.getLong(account) + ": ids are positive and rise per account");
        }
        lastRequestIds.setLong(account, requestId);
        requests.appendRequest(new Request(timeNanos, site, account, requestId, readInstrument(row), readTerms(row)));
    }

    private long readTimeMicros(CsvRow row) {
        long timeMicros = row.getLong("time_us");
        if (timeMicros < -MAX_TIME_MICROS || timeMicros > MAX_TIME_MICROS) {
            throw new IllegalArgumentException(
                    "time_us " + timeMicros + " is more than a day from the open, which is 0");
        }
        if (timeMicros < lastTimeMicros) {
            throw new IllegalArgumentException("time_us " + timeMicros + " is below the previous row's "
                    + lastTimeMicros + "; sort the rows by time_us");
        }
        lastTimeMicros = timeMicros;
        return timeMicros;
    }

    private int readAccount(CsvRow row) {
        return accountIndexes.computeIfAbsent(row.getRequiredText("account").toLowerCase(Locale.ROOT), name -> {
            if (!ACCOUNT_NAME.matcher(name).matches()) {
                throw new IllegalArgumentException("account '" + name + "' must be dealer-N or trader-N");
            }
            lastRequestIds.addLong(0);
            return accountIndexes.size();
        });
    }

    private int readInstrument(CsvRow row) {
        return instrumentIndexes.computeIfAbsent(row.getRequiredText("instrument"), symbol -> {
            if (!Instrument.isValidSymbol(symbol)) {
                throw new IllegalArgumentException("instrument '" + symbol + "' must be 1 to "
                        + Protocol.MAX_SYMBOL_LENGTH + " printable ASCII characters");
            }
            SpreadsheetArtifacts.describeArtifact(symbol).ifPresent(artifact -> {
                throw new IllegalArgumentException("instrument '" + symbol + "' looks like " + artifact);
            });
            if (!upperCaseSymbols.add(symbol.toUpperCase(Locale.ROOT))) {
                throw new IllegalArgumentException(
                        "instrument '" + symbol + "' differs from an earlier one only in letter case");
            }
            return instrumentIndexes.size();
        });
    }

    private static Terms readTerms(CsvRow row) {
        return switch (row.getChoice("action", ACTIONS)) {
            case POST ->
                Terms.createPost(
                        row.getChoice("side", SIDES),
                        readPrice(row),
                        row.getLong("quantity"),
                        row.getLong("min_quantity", 0));
            case ORDER ->
                Terms.createOrder(
                        row.getChoice("side", SIDES),
                        row.getChoice("time_in_force", TIMES_IN_FORCE),
                        readPrice(row),
                        row.getLong("quantity"),
                        row.getLong("min_quantity", 0));
            case AMEND -> readAmend(row);
            case CANCEL -> Terms.createCancel(row.getLong("target_id"));
        };
    }

    private static Terms readAmend(CsvRow row) {
        for (String column : List.of("price", "quantity")) {
            // On the wire 0 means "unchanged", which would silently replace the meaning of the row.
            if (row.hasValue(column) && (column.equals("price") ? readPrice(row) : row.getLong(column)) == 0) {
                throw new IllegalArgumentException(
                        "an AMEND cannot set " + column + " to 0; leave it empty to keep it, or use CANCEL");
            }
        }
        return Terms.createAmend(
                row.getLong("target_id"),
                row.hasValue("price") ? readPrice(row) : Protocol.UNCHANGED,
                row.getLong("quantity", Protocol.UNCHANGED));
    }

    private static long readPrice(CsvRow row) {
        return Prices.fromDecimal(row.getDecimal("price"));
    }
}
