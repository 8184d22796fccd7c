package dev.mulberry.client.session;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.CommandBody;
import dev.mulberry.protocol.DigestDecoder;
import dev.mulberry.protocol.DigestQueryEncoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryQueryEncoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentListDecoder;
import dev.mulberry.protocol.InstrumentQueryEncoder;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.PendingSitesDecoder;
import dev.mulberry.protocol.PendingSitesQueryEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QuotaDecoder;
import dev.mulberry.protocol.QuotaQueryEncoder;
import dev.mulberry.protocol.RiskRules;
import dev.mulberry.protocol.ShardLeadersDecoder;
import dev.mulberry.protocol.ShardLeadersQueryEncoder;
import dev.mulberry.protocol.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Creates each kind of {@link Query}: its message, and the decoding of its answer. */
public final class Queries {
    private static final int PENDING_SITES_SCHEMA_VERSION = 5;

    /** One page of instruments, and the number that the venue has. */
    public record InstrumentPage(List<InstrumentDetails> details, int instrumentCount) {
        public List<Instrument> instruments() {
            return details.stream().map(InstrumentDetails::instrument).toList();
        }
    }

    private static final Comparator<PostingQuota> BY_SIDE_AND_BEST_PRICE = Comparator.comparing(PostingQuota::side)
            .thenComparingLong(posting -> posting.side() == Side.BUY ? -posting.price() : posting.price());

    private Queries() {}

    /** Looks up {@code symbol} or, if it is empty, lists the instruments from {@code firstInstrumentId}. */
    public static Query<InstrumentPage> readInstruments(String symbol, int firstInstrumentId) {
        return new Query<>() {
            @Override
            void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
                writer.endFrame(writer.beginFrame(new InstrumentQueryEncoder())
                        .queryId(queryId)
                        .firstInstrumentId(firstInstrumentId)
                        .symbol(symbol));
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                InstrumentListDecoder list = frame.decode(new InstrumentListDecoder());
                getResult().complete(new InstrumentPage(decodeInstruments(list), list.instrumentCount()));
            }
        };
    }

    public static Query<Book> readBook(Instrument instrument, int depth) {
        return new BookQuery<>(instrument, depth, 0) {
            @Override
            void onBook(Book book) {
                getResult().complete(book);
            }
        };
    }

    public static Query<Void> subscribeToBook(
            Instrument instrument, int depth, Duration updateInterval, Consumer<Book> consumer) {
        return new BookQuery<>(instrument, depth, Math.max(1, Math.toIntExact(updateInterval.toMillis()))) {
            @Override
            void onBook(Book book) {
                consumer.accept(book);
            }
        };
    }

    public static Query<List<Report>> readRequestStatus(Instrument instrument, long requestId) {
        return new RequestStatusQuery(instrument, requestId, /* minTimestamp= */ 0);
    }

    public static Query<List<Integer>> readPendingSites(EventId event) {
        return new Query<>() {
            @Override
            void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
                writer.endFrame(writer.beginFrame(new PendingSitesQueryEncoder())
                        .queryId(queryId)
                        .shard((short) event.shard())
                        .origin((short) event.origin())
                        .position(event.position()));
            }

            @Override
            int getMinSchemaVersion() {
                return PENDING_SITES_SCHEMA_VERSION;
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                getResult()
                        .complete(Protocol.listSites(
                                frame.decode(new PendingSitesDecoder()).siteMask()));
            }
        };
    }

    public static Query<List<PostingQuota>> readQuota(Instrument instrument) {
        return new ShardQuery<>(instrument.shard()) {
            private final List<PostingQuota> postings = new ArrayList<>();

            @Override
            MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
                postings.clear();
                return writer.beginFrame(new QuotaQueryEncoder())
                        .queryId(queryId)
                        .instrumentId(instrument.id())
                        .putCursor(seen.a(), seen.b(), seen.c());
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                QuotaDecoder quota = frame.decode(new QuotaDecoder());
                observeCursor(cursors, quota::cursor);
                quota.postings().forEach(row -> postings.add(decodePosting(row)));
                if (quota.last() == BooleanType.TRUE) {
                    getResult()
                            .complete(postings.stream()
                                    .sorted(BY_SIDE_AND_BEST_PRICE)
                                    .toList());
                }
            }
        };
    }

    public static Query<HistoryPage> readHistory(HistoryQuery query) {
        return new HistoryPageQuery(query.shard()) {
            @Override
            MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
                Cursor after = query.after();
                return writer.beginFrame(new HistoryQueryEncoder())
                        .queryId(queryId)
                        .shard((short) query.shard())
                        .instrumentId(query.instrumentId())
                        .putCursor(seen.a(), seen.b(), seen.c())
                        .view(query.view())
                        .putAfter(after.a(), after.b(), after.c())
                        .maxEventCount(query.maxEventCount());
            }
        };
    }

    /** Reads the digest through {@code throughTimestamp}, or through the frontier if that is 0. */
    public static Query<HistoryDigest> readDigest(int shard, long throughTimestamp) {
        return new ShardQuery<>(shard) {
            @Override
            MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
                return writer.beginFrame(new DigestQueryEncoder())
                        .queryId(queryId)
                        .shard((short) shard)
                        .throughTimestamp(throughTimestamp);
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                DigestDecoder digest = frame.decode(new DigestDecoder());
                getResult()
                        .complete(new HistoryDigest(
                                shard,
                                digest.throughTimestamp(),
                                readCursor(digest::cursor),
                                digest.digest(),
                                readCursor(digest::liveCursor)));
            }
        };
    }

    /** Reads the leader's node id for each shard that has one. */
    public static Query<Map<Integer, Integer>> readShardLeaders() {
        return new Query<>() {
            @Override
            void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
                writer.endFrame(
                        writer.beginFrame(new ShardLeadersQueryEncoder()).queryId(queryId));
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                Map<Integer, Integer> leaders = new TreeMap<>();
                for (ShardLeadersDecoder.LeadersDecoder row :
                        frame.decode(new ShardLeadersDecoder()).leaders()) {
                    if (row.nodeId() != 0) {
                        leaders.put((int) row.shard(), row.nodeId());
                    }
                }
                getResult().complete(leaders);
            }
        };
    }

    public static Query<String> runOperatorCommand(String command, List<List<String>> rows) {
        return new OperatorQuery(command, CommandBody.encodeRows(rows));
    }

    private static List<InstrumentDetails> decodeInstruments(InstrumentListDecoder list) {
        Map<Integer, InstrumentDetails> detailsById = new LinkedHashMap<>();
        for (InstrumentListDecoder.InstrumentsDecoder row : list.instruments()) {
            Instrument instrument = new Instrument(row.instrumentId(), row.symbol(), row.shard());
            detailsById.put(
                    instrument.id(),
                    new InstrumentDetails(instrument, InstrumentRules.NONE, row.halted() == BooleanType.TRUE, false));
        }
        for (InstrumentListDecoder.RulesDecoder row : list.rules()) {
            InstrumentRules rules = new InstrumentRules(row.tickSize(), row.lotSize(), row.minQuantity());
            detailsById.computeIfPresent(
                    row.instrumentId(),
                    (id, details) -> new InstrumentDetails(
                            details.instrument(), rules, details.halted(), row.delisted() == BooleanType.TRUE));
        }
        for (InstrumentListDecoder.FillRulesDecoder row : list.fillRules()) {
            detailsById.computeIfPresent(
                    row.instrumentId(),
                    (id, details) -> new InstrumentDetails(
                            details.instrument(),
                            details.rules().withMinFillQuantity(row.minFillQuantity()),
                            details.halted(),
                            details.delisted()));
        }
        for (InstrumentListDecoder.RiskRulesDecoder row : list.riskRules()) {
            RiskRules rules =
                    new RiskRules(row.referencePrice(), row.priceBandPercent(), row.maxOrderValue(), row.priceType());
            detailsById.computeIfPresent(
                    row.instrumentId(),
                    (id, details) -> new InstrumentDetails(
                            details.instrument(), details.rules(), details.halted(), details.delisted(), rules));
        }
        return List.copyOf(detailsById.values());
    }

    private static PostingQuota decodePosting(QuotaDecoder.PostingsDecoder row) {
        return new PostingQuota(
                row.accountId(),
                row.requestId(),
                row.homeSite(),
                row.side(),
                row.state(),
                row.price(),
                row.issued(),
                row.filled(),
                row.retired(),
                List.of(row.shares(0), row.shares(1), row.shares(2)),
                List.of(row.reserves(0), row.reserves(1), row.reserves(2)),
                row.inFlight(),
                row.inDoubt(),
                row.stranded());
    }
}
