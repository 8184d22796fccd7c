package dev.mulberry.node.gateway;

import static dev.mulberry.protocol.ReportType.FILL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.DigestDecoder;
import dev.mulberry.protocol.DigestQueryEncoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.HistoryPageDecoder;
import dev.mulberry.protocol.HistoryQueryEncoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.InstrumentListDecoder;
import dev.mulberry.protocol.InstrumentQueryEncoder;
import dev.mulberry.protocol.QuotaDecoder;
import dev.mulberry.protocol.QuotaQueryEncoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestStatusDecoder;
import dev.mulberry.protocol.RequestStatusQueryEncoder;
import dev.mulberry.protocol.StreamPositionsDecoder;
import dev.mulberry.protocol.UnsubscribeEncoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class QueryTest extends VenueFixture {
    private record Row(long timestamp, int origin, long position, String type, String fields) {}

    @Test
    void returnsTheSameStableHistoryAndDigestAtEverySite() {
        buyUnits(trader, 1, 700);
        buyUnits(venue.connect("b1", "trader-2"), 1, 300);
        buyUnits(venue.connect("c1", "trader-3"), 1, 10);
        buyUnits(trader, 701, 1);
        List<FakeClient> operators = Stream.of("a1", "b2", "c3")
                .map(node -> venue.connect(node, "operator"))
                .toList();
        operators.forEach(operator -> operator.sendMessage(new DigestQueryEncoder(), query -> query.queryId(1)));
        venue.shipping = false;
        venue.runMillis(10);
        List<Long> digests = operators.stream()
                .map(operator -> operator.mapMessages(new DigestDecoder(), DigestDecoder::digest)
                        .getFirst())
                .toList();
        long digestEventCount = operators
                .getFirst()
                .mapMessages(
                        new DigestDecoder(), digest -> Cursor.of(digest::cursor).countEvents())
                .getFirst();

        List<Row> expected = readHistory(operators.get(0), HistoryView.STABLE, 1000);
        assertThat(expected)
                .hasSizeGreaterThan(1000)
                .hasSize((int) digestEventCount)
                .isSortedAccordingTo(Comparator.comparingLong(Row::timestamp).thenComparingInt(Row::origin));
        assertThat(readHistory(operators.get(1), HistoryView.STABLE, 7)).isEqualTo(expected);
        assertThat(readHistory(operators.get(2), HistoryView.LIVE, 1000)).startsWith(expected.toArray(Row[]::new));
        assertThat(digests).containsOnly(digests.getFirst());
    }

    @Test
    void returnsAGapFreeSuffixAfterRetention() {
        FakeClient remote = venue.connect("b1", "trader-2");
        for (int round = 0; round < 20; round++) {
            buyUnits(trader, 1 + round * 1000, 1000);
            buyUnits(remote, 1 + round, 1);
        }
        List<Row> all = readHistory(venue.connect("c1", "operator"), HistoryView.STABLE, 1000);
        leader.getHistory().getLog(FakeVenue.SITE_A).archive(19_000, Long.MAX_VALUE);
        List<Row> retained = readHistory(venue.connect("a1", "operator"), HistoryView.STABLE, 1000);
        assertThat(retained)
                .hasSizeBetween(1000, 19_000)
                .isEqualTo(all.subList(all.size() - retained.size(), all.size()));
    }

    @Test
    void keepsAFillThatCanBeLostWithItsSiteOutOfTheStableHistory() {
        venue.getLeader(FakeVenue.SITE_C, 0).shipping = false;
        FakeClient isolated = venue.connect("c1", "trader-3");
        buyUnits(isolated, 1, 1);
        buyUnits(trader, 1, 1);
        buyUnits(venue.connect("b1", "trader-2"), 1, 1);
        assertThat(readHistory(isolated, HistoryView.STABLE, 100)).isEmpty();

        venue.getLeader(FakeVenue.SITE_C, 0).shipping = true;
        venue.runMillis(30);
        assertThat(readHistory(isolated, HistoryView.STABLE, 100)).hasSize(1);
    }

    @Test
    void stallsTheStableHistoryButNotTheLiveOneDuringAPartition() {
        venue.shipping = false;
        buyUnits(trader, 1, 5);
        assertThat(readHistory(trader, HistoryView.STABLE, 100)).isEmpty();
        assertThat(readHistory(trader, HistoryView.LIVE, 100)).hasSize(5);
    }

    @Test
    void showsAnAccountOnlyItsOwnEventsAndHidesTheOrderFromTheDealer() {
        buyUnits(trader, 1, 1000);
        assertThat(readHistory(venue.connect("a1", "dealer-2"), HistoryView.LIVE, 100))
                .isEmpty();
        assertThat(readHistory(trader, HistoryView.LIVE, 100))
                .hasSize(1000)
                .allMatch(row -> row.fields().contains("remaining_quantity"));
        assertThat(readHistory(dealer, HistoryView.LIVE, 100))
                .hasSize(1001)
                .noneMatch(row -> row.fields().contains("remaining_quantity"));
    }

    @Test
    void findsTheReportsOfARequestAtAnotherSite() {
        buyUnits(trader, 1, 600);
        dealer.cancel(2, 0, 1);
        venue.runMillis(50);
        assertThat(readStatus("trader-1", 17)).containsExactly(FILL);
        assertThat(readStatus("trader-2", 17)).isEmpty();
        assertThat(readStatus("dealer-1", 1)).isEqualTo(dealer.getReportTypes());
    }

    @Test
    void includesEarlierEventsOfOtherSitesInAStatus() {
        venue.shipping = false;
        dealer.cancel(2, 0, 1);
        trader.cancel(2, 0, 1);
        venue.connect("c1", "trader-1").buy(1, 0, 1);
        venue.connect("c1", "dealer-1").cancel(2, 0, 1);
        venue.runMillis(10);
        venue.shipping = true;
        venue.runMillis(100);
        assertThat(readStatus("dealer-1", 2)).startsWith(ReportType.CANCEL_PENDING, ReportType.CANCEL_PENDING);
        assertThat(readStatus("trader-1", 1)).startsWith(ReportType.CANCEL_PENDING, FILL);
    }

    @Test
    void showsQuotaOnlyToItsDealerAndToOperators() {
        Map.of("dealer-1", 1, "operator", 1, "dealer-2", 0, "trader-1", 0).forEach((account, expectedCount) -> {
            FakeClient client = venue.connect("b1", account);
            client.sendMessage(new QuotaQueryEncoder(), query -> query.queryId(1));
            venue.runMillis(5);
            assertThat(client.mapMessages(
                            new QuotaDecoder(), quota -> quota.postings().count()))
                    .containsExactly(expectedCount);
        });
    }

    @Test
    void listsTheQuotaOfASmallBookInOnePageHoweverLargeItsShardIs() {
        for (int requestId = 2; requestId <= 1200; requestId++) {
            dealer.post(requestId, FakeVenue.SHARD_COUNT, 3);
            venue.runMillis(1);
        }
        dealer.post(1201, 0, 3);
        venue.runMillis(5);

        dealer.sendMessage(new QuotaQueryEncoder(), query -> query.queryId(1));
        venue.runMillis(100);

        assertThat(dealer.mapMessages(
                        new QuotaDecoder(), quota -> quota.postings().count()))
                .containsExactly(2);
    }

    @Test
    void listsEachPostingOnceAlthoughTheBookChangesBetweenQuotaPages() {
        for (int requestId = 2; requestId <= 1200; requestId++) {
            dealer.post(requestId, 0, 3);
            venue.runMillis(1);
        }
        dealer.sendMessage(new QuotaQueryEncoder(), query -> query.queryId(1));
        venue.forwardRequests();
        dealer.sendMessage(
                new AmendEncoder(),
                amend -> amend.requestId(2000).targetRequestId(1).price(2 * FakeClient.PRICE));
        venue.runMillis(100);
        List<List<Long>> pages = dealer.mapMessages(new QuotaDecoder(), quota -> {
            List<Long> requestIds = new ArrayList<>();
            quota.postings().forEach(posting -> requestIds.add(posting.requestId()));
            return requestIds;
        });
        assertThat(pages)
                .hasSize(10)
                .flatMap(page -> page)
                .isEqualTo(LongStream.rangeClosed(1, 1200).boxed().toList());
    }

    @Test
    void conflatesBookUpdatesAndSendsNoneWithoutAChange() {
        FakeClient watcher = venue.connect("a3", "trader-2");
        watcher.queryBook(0, 100);
        venue.runMillis(20);
        buyUnits(trader, 1, 100);
        venue.runMillis(500);
        watcher.sendMessage(new UnsubscribeEncoder(), request -> request.queryId(7));
        buyUnits(trader, 101, 1);
        venue.runMillis(500);
        List<List<Long>> books = watcher.mapMessages(new BookDecoder(), book -> {
            BookDecoder.LevelsDecoder level = book.levels().next();
            return List.of(book.queryId(), level.venueQuantity(), level.localQuantity());
        });
        assertThat(books).doesNotHaveDuplicates().allMatch(book -> book.getFirst() == 7);
        assertThat(books.stream().map(book -> book.get(1)).distinct())
                .containsExactly(POSTED_QUANTITY, POSTED_QUANTITY - 100);
    }

    @Test
    void sendsNoBookThatIsOlderThanAReportBeforeIt() {
        dealer.queryBook(0, 10);
        for (int step = 1; step <= 200; step++) {
            long amendCount = step;
            dealer.sendMessage(
                    new AmendEncoder(),
                    amend -> amend.requestId(1 + amendCount).targetRequestId(1).price(FakeClient.PRICE + amendCount));
            venue.runMillis(1 + step % 3);
        }
        venue.runMillis(50);

        List<Long> prices = dealer.mapMessages(
                new BookDecoder(), book -> book.levels().next().price());
        Iterator<Long> nextPrices = prices.iterator();
        // The first report is the posting's, and each later one raises its price by 1.
        long reportedPrice = FakeClient.PRICE - 1;
        for (int templateId : dealer.getTemplateIds()) {
            if (templateId == ExecutionReportDecoder.TEMPLATE_ID) {
                reportedPrice++;
            } else if (templateId == BookDecoder.TEMPLATE_ID) {
                assertThat(nextPrices.next()).isGreaterThanOrEqualTo(reportedPrice);
            }
        }
        assertThat(prices).hasSizeGreaterThan(10).endsWith(FakeClient.PRICE + 200);
    }

    @Test
    void repeatsAQueryAtTheNextLeader() {
        trader.queryBook(0, 0);
        leader.electLeader();
        venue.runMillis(20);
        assertThat(trader.getTemplateIds()).containsOnlyOnce(BookDecoder.TEMPLATE_ID);
    }

    @Test
    void looksUpInstruments() {
        for (String symbol : List.of("BOND3", "", "NONE")) {
            trader.sendMessage(
                    new InstrumentQueryEncoder(),
                    query -> query.firstInstrumentId(1).symbol(symbol));
        }
        venue.runMillis(1);
        assertThat(trader.mapMessages(
                        new InstrumentListDecoder(), list -> list.instruments().count()))
                .containsExactly(1, 3);
        assertThat(trader.details).containsExactly("no instrument has the symbol 'NONE'");
    }

    private List<ReportType> readStatus(String account, long requestId) {
        FakeClient client = venue.connect("c1", account);
        client.sendMessage(new RequestStatusQueryEncoder(), query -> query.requestId(requestId));
        venue.runMillis(500);
        List<ReportType> types = new ArrayList<>();
        List<BooleanType> lastFlags = client.mapMessages(new RequestStatusDecoder(), status -> {
            UnsafeBuffer frames = new UnsafeBuffer();
            status.wrapReports(frames);
            new FrameReader()
                    .read(
                            frames,
                            0,
                            frames.capacity(),
                            frame -> types.add(
                                    frame.decode(new ExecutionReportDecoder()).reportType()));
            return status.last();
        });
        assertThat(lastFlags).endsWith(BooleanType.TRUE).containsOnlyOnce(BooleanType.TRUE);
        return types;
    }

    private List<Row> readHistory(FakeClient client, HistoryView view, int pageSize) {
        List<Row> rows = new ArrayList<>();
        Cursor after = new Cursor();
        for (boolean endReached = false; !endReached; ) {
            client.clearMessages();
            client.sendMessage(
                    new HistoryQueryEncoder(),
                    query -> after.writeTo(query.instrumentId(-1).view(view).maxEventCount(pageSize)::putAfter));
            venue.runMillis(3);
            endReached = client.mapMessages(new HistoryPageDecoder(), page -> {
                        page.events()
                                .forEach(event -> rows.add(new Row(
                                        event.timestamp(),
                                        event.origin(),
                                        event.position(),
                                        event.eventType(),
                                        event.fields())));
                        after.setAll(page::nextCursor);
                        return page.endReached() == BooleanType.TRUE;
                    })
                    .getFirst();
        }
        return rows;
    }

    @Test
    void answersAReadOnlyAfterTheStreamOfItsShardHasStarted() {
        FakeClient client =
                venue.openConnection("a1").logOn("dealer-1", FakeVenue.SECRET).subscribe(0, false);
        client.queryBook(0, 0);
        venue.runMillis(20);

        assertThat(client.getTemplateIds())
                .containsSubsequence(StreamPositionsDecoder.TEMPLATE_ID, BookDecoder.TEMPLATE_ID);
    }
}
