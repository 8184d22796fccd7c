package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.protocol.AccessLogPageDecoder;
import dev.mulberry.protocol.AccessLogQueryEncoder;
import dev.mulberry.protocol.OrderEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The record of logons and unlogged refusals, as clients of node a2 read it. */
class AccessLogTest extends VenueFixture {
    private record Page(List<JsonNode> records, boolean truncated, long droppedCount) {}

    private static final ObjectMapper JSON = new ObjectMapper();

    private final FakeClient operator = venue.openConnection("a2").logOn("operator", FakeVenue.SECRET);
    private final MemoryFileSystem disk = venue.getAccessDisk("a2");

    @Test
    void refusalHasTheTermsWhetherOrNotItBecameACommand() throws IOException {
        sendOrder(trader, 5, /* instrumentId= */ 0, /* quantity= */ 0, "\"bad\"\nsize");
        sendOrder(trader, 6, /* instrumentId= */ 77, /* quantity= */ 3, "unknown");

        assertThat(readLog(trader, "", 5).records())
                .singleElement()
                .asString()
                .contains(
                        "\"account\":\"trader-1\",\"request_id\":5,\"reason\":\"INVALID_QUANTITY\"",
                        "\"instrument\":\"BOND0\"",
                        "\"side\":\"SELL\",\"price\":\"100\",\"quantity\":0",
                        "\"time_in_force\":\"FOK\"",
                        "\"client_order_id\":\"\\\"bad\\\"?size\"");
        assertThat(readLog(operator, "", 6).records())
                .singleElement()
                .asString()
                .contains("UNKNOWN_INSTRUMENT", "\"quantity\":3", "\"client_order_id\":\"unknown\"");
    }

    @Test
    void accountReadsOnlyItsOwnRecordsAndAnUnknownNameIsNotRecorded() throws IOException {
        venue.openConnection("a2").logOn("trader-2", "wrong secret");
        venue.openConnection("a2").logOn("a mistyped secret", "");
        venue.runMillis(5);

        assertThat(readLog(operator, "", 0).records())
                .map(record -> record.path("type").asText() + " "
                        + record.path("account").asText())
                .containsExactlyInAnyOrder(
                        "LOGON trader-1", "LOGON operator", "REFUSED_LOGON trader-2", "REFUSED_LOGON ");
        assertThat(readLog(trader, "", 0).records()).hasSize(1);
        trader.sendMessage(new AccessLogQueryEncoder(), query -> query.account("trader-2"));
        venue.runMillis(5);
        assertThat(trader.reasons).containsExactly(Reason.NOT_PERMITTED);
    }

    @Test
    void floodOfOneAccountIsCountedAndDisplacesNoOther() throws IOException {
        FakeClient other = venue.connect("a2", "trader-2");
        for (int requestId = 1; requestId <= 2000; requestId++) {
            sendOrder(trader, requestId, 0, /* quantity= */ 0, "");
        }
        sendOrder(other, 2000, 0, /* quantity= */ 0, "");

        Page page = readLog(operator, "", 2000);

        assertThat(page.records())
                .map(record -> record.path("account").asText())
                .containsExactly("trader-2");
        assertThat(page.droppedCount()).isEqualTo(2000 - 600);
        assertThat(readLog(trader, "", 600).records()).hasSize(1);
        assertThat(readLog(trader, "", 0).truncated()).isTrue();
    }

    @Test
    void fullDiskDropsAndCountsRecordsAndAPartialLineHidesNoLaterOne() throws IOException {
        sendOrder(trader, 1, 0, /* quantity= */ 0, "");
        readLog(trader, "", 1);
        String path = disk.listPaths("access/refusals").getFirst();
        disk.setContents(path, Arrays.copyOf(disk.getContents(path), 100));
        disk.setCapacityBytes(disk.getUsedBytes());
        sendOrder(trader, 2, 0, /* quantity= */ 0, "");
        assertThat(readLog(trader, "", 2)).isEqualTo(new Page(List.of(), false, 1));

        disk.setCapacityBytes(Long.MAX_VALUE);
        sendOrder(trader, 3, 0, /* quantity= */ 0, "");

        Page page = readLog(trader, "", 3);
        assertThat(page.records()).hasSize(1);
        assertThat(page.droppedCount()).isEqualTo(1);
        assertThat(readLog(trader, "", 1).records()).isEmpty();
    }

    @Test
    void oldestFileIsDeletedWhenTheLastIsFull() throws IOException {
        for (int number = 1; number <= 16; number++) {
            disk.setContents("access/refusals/%09d.jsonl".formatted(number), new byte[number == 16 ? 4 << 20 : 1]);
        }
        sendOrder(trader, 1, 0, /* quantity= */ 0, "");

        assertThat(readLog(trader, "", 1).records()).hasSize(1);
        assertThat(disk.listFiles("access/refusals")).hasSize(16).startsWith("000000002.jsonl");
    }

    private static void sendOrder(FakeClient client, long requestId, int instrumentId, long quantity, String id) {
        client.sendMessage(
                new OrderEncoder(),
                order -> order.requestId(requestId)
                        .instrumentId(instrumentId)
                        .side(Side.SELL)
                        .timeInForce(TimeInForce.FOK)
                        .price(FakeClient.PRICE)
                        .quantity(quantity)
                        .clientOrderId(id)
                        .clientAccount("")
                        .parties(""));
    }

    private Page readLog(FakeClient client, String account, long requestId) throws IOException {
        venue.runMillis(20);
        client.clearMessages();
        client.sendMessage(
                new AccessLogQueryEncoder(), query -> query.account(account).requestId(requestId));
        venue.runMillis(50);
        String text = client.mapMessages(new AccessLogPageDecoder(), AccessLogPageDecoder::records)
                .getFirst();
        List<JsonNode> records =
                JSON.readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
        return client.mapMessages(
                        new AccessLogPageDecoder(),
                        page -> new Page(records, page.truncatedRaw() != 0, page.droppedCount()))
                .getFirst();
    }
}
