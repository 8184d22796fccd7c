package dev.mulberry.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.protocol.Prices;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** The rows of {@code trades export}. */
public final class TradeFile {
    private static final List<String> COLUMNS = List.of(
            "fill_id",
            "time",
            "instrument",
            "buyer",
            "seller",
            "price",
            "quantity",
            "status",
            "buyer_firm",
            "seller_firm",
            "value",
            "taker_side",
            "buyer_id",
            "seller_id",
            "buyer_request_id",
            "seller_request_id",
            "bust_id");

    private final Path file;
    private final ExportFormat format;
    private final RowFormatter.TimeFormatter times = new RowFormatter.TimeFormatter();
    private long tradeCount;

    public TradeFile(Path file) {
        this.file = file;
        format = ExportFormat.ofFile(file);
    }

    /**
     * Creates the file from all trades of the reader, which is opened only if the file is new. Returns their number.
     */
    public long writeTrades(Supplier<TradeReader> readerSupplier) throws IOException, InterruptedException {
        NewFiles.writeFile(file, temporaryFile -> {
            FollowedFile.requireNoCheckpoint(file);
            TradeReader reader = readerSupplier.get();
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                output.write(formatHeader().getBytes(UTF_8));
                for (List<Trade> trades = reader.nextBatch().join();
                        !trades.isEmpty();
                        trades = reader.nextBatch().join()) {
                    output.write(formatTrades(trades).getBytes(UTF_8));
                    tradeCount += trades.size();
                }
            }
        });
        return tradeCount;
    }

    public String formatHeader() {
        return format.formatHeader(COLUMNS);
    }

    public String formatTrades(List<Trade> trades) throws IOException {
        RowWriter row = format.createWriter(COLUMNS);
        for (Trade trade : trades) {
            row.putValue("fill_id", trade.fillId().toString());
            row.putValue("time", times.formatTime(trade.timestamp()));
            row.putValue("instrument", trade.instrument().symbol());
            row.putValue("buyer", trade.buyer().account());
            row.putValue("seller", trade.seller().account());
            row.putValue("price", Prices.format(trade.price()));
            row.putValue("quantity", trade.quantity());
            row.putValue("status", trade.status().name());
            row.putValue("buyer_firm", trade.buyer().firm());
            row.putValue("seller_firm", trade.seller().firm());
            row.putValue("value", trade.computeValue().stripTrailingZeros().toPlainString());
            row.putValue("taker_side", trade.takerSide().name());
            row.putValue("buyer_id", trade.buyer().accountId());
            row.putValue("seller_id", trade.seller().accountId());
            row.putValue("buyer_request_id", trade.buyerRequestId());
            row.putValue("seller_request_id", trade.sellerRequestId());
            row.putValue("bust_id", Objects.toString(trade.bustId(), ""));
            row.endRow();
        }
        return row.finishText();
    }
}
