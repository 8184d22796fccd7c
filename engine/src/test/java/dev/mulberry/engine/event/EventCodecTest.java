package dev.mulberry.engine.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.ManualExecutor;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryArchive;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.HistorySettings;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
    private final Event decoded = new Event();

    @ParameterizedTest
    @EnumSource
    void roundTripsEveryField(EventType type) {
        for (int round = 0; round < 100; round++) {
            Event event = createRandomEvent(type);
            int length = EventCodec.encode(event, round % 2 == 0, buffer, 0);

            assertThat(EventCodec.decode(buffer, 0, length - 1, decoded)).isFalse();
            assertThat(EventCodec.decode(buffer, 0, length, decoded)).isTrue();
            assertThat(decoded.values).isEqualTo(event.values);
            assertThat(decoded.getWallNanos()).isEqualTo(event.getWallNanos());
            assertThat(Arrays.copyOf(decoded.items, decoded.getItemCount() * Event.ITEM_WIDTH))
                    .isEqualTo(Arrays.copyOf(event.items, event.getItemCount() * Event.ITEM_WIDTH));
        }
    }

    @ParameterizedTest
    @EnumSource
    void mutatedEventIsRejectedOrDecodedWithinItsBounds(EventType type) {
        for (int round = 0; round < 2000; round++) {
            int length = EventCodec.encode(createRandomEvent(type), round % 2 == 0, buffer, 0);
            buffer.putByte(random.nextInt(length), (byte) random.nextInt());

            if (EventCodec.decode(new UnsafeBuffer(buffer, 0, length), 0, length, decoded)) {
                assertThat(decoded.getLength()).isLessThanOrEqualTo(length);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 128, 1 << 21, -1})
    void aTagSurvivesAndHidesNoRemainderOfAFill(int senderTag) {
        for (long remainingQuantity : new long[] {0, 1, 128, Long.MAX_VALUE}) {
            Event fill = createRandomEvent(EventType.FILL)
                    .set(EventField.REMAINING_QUANTITY, remainingQuantity)
                    .set(EventField.FLAGS, remainingQuantity % 2 * Event.FLAG_FIRST)
                    .setSenderTag(senderTag);
            int length = EventCodec.encode(fill, buffer, 0);

            assertThat(EventCodec.decode(buffer, 0, length, decoded)).isTrue();
            assertThat(decoded.getType()).isEqualTo(EventType.FILL);
            assertThat(decoded.values).isEqualTo(fill.values);
            assertThat(decoded.getSenderTag()).isEqualTo(senderTag);
            assertThat(EventCodec.isPartialFill(buffer, 0)).isEqualTo(remainingQuantity > 0);
        }
    }

    @Test
    void extendedLayoutShortensIdsNearTheTimestamp() {
        long nowMicros = 1_800_000_000_000_000L;
        Event fill = new Event()
                .reset(EventType.FILL)
                .set(EventField.REQUEST_ID, nowMicros + 3000)
                .set(EventField.POSTING_REQUEST_ID, nowMicros - 60_000_000)
                .setTime(nowMicros * 1000, nowMicros * 1000);

        int savedBytes = EventCodec.encode(fill, buffer, 0) - EventCodec.encode(fill, /* extended= */ true, buffer, 0);

        assertThat(savedBytes).isEqualTo((8 - 2) + (8 - 4));
    }

    @Test
    void keepsTheEncodingOfFormatVersion1() {
        Event event = new Event()
                .reset(EventType.FENCE_VOTE)
                .set(EventField.SITE, 2)
                .set(EventField.EPOCH, 300)
                .setTime(0x50001, 0x20000);

        int length = EventCodec.encode(event, buffer, 0);

        assertThat(HexFormat.of().formatHex(buffer.byteArray(), 0, length)).isEqualTo("0f101b01000500000000000302ac02");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyReturnsEveryEventWithItsKeysFromPackedBlocks(boolean compress) throws IOException {
        ManualExecutor executor = new ManualExecutor();
        HistorySettings settings = new HistorySettings(8192, 2, 1 << 20, 0).withEncoding(new HistoryPacker(), compress);
        MemoryFileSystem disk = new MemoryFileSystem();
        OriginLog log = ShardHistory.open(
                        disk,
                        executor,
                        new HistoryArchive(disk, executor),
                        settings,
                        0,
                        List.of(IndexAndHash.START),
                        () -> {})
                .getLog(0);
        List<EventType> types = List.of(EventType.values());
        List<String> expected = new ArrayList<>();
        for (int index = 1; index <= 500; index++) {
            Event event = createRandomEvent(types.get(index % types.size()));
            long hash = RunningHash.extend(
                    log.getRunningHash(), buffer, 0, EventCodec.encode(event, index % 3 == 0, buffer, 0));
            HistoryEvent appended =
                    HistoryPacker.describeEvent(event, new HistoryEvent()).setPosition(index, hash);
            log.append(appended);
            expected.add(formatEvent(appended));
            executor.runPendingTasks();
        }

        List<String> actual = new ArrayList<>();
        for (int index = 1; index <= expected.size(); index++) {
            log.read(
                    HistoryQuery.ofRange(index, index, EventCodec.MAX_EVENT_BYTES),
                    page -> actual.add(formatEvent(page.getEvent(0))));
            executor.runPendingTasks();
        }

        assertThat(log.readRecent(200, new HistoryEvent())).isFalse();
        assertThat(actual).isEqualTo(expected);
    }

    private static String formatEvent(HistoryEvent event) {
        return "%x %x %d %d %d"
                .formatted(
                        event.getRunningHash(),
                        event.getTimestamp(),
                        event.getFirstAccount(),
                        event.getSecondAccount(),
                        event.getInstrument());
    }

    private Event createRandomEvent(EventType type) {
        long timestamp = random.nextLong(1, Long.MAX_VALUE);
        Event event = new Event().reset(type).setTime(timestamp, random.nextLong(timestamp));
        type.getFields().forEach(field -> event.set(field, random.nextLong() >> random.nextInt(Long.SIZE)));
        type.getFields().stream()
                .filter(field -> field.name().endsWith("REQUEST_ID"))
                .forEach(field -> event.set(field, createRandomId(timestamp)));
        int itemCount = type.hasItems() ? random.nextInt(Event.MAX_ITEM_COUNT + 1) : 0;
        for (int item = 0; item < itemCount; item++) {
            event.addItem(random.nextInt(), createRandomId(timestamp), random.nextInt(), random.nextLong());
        }
        return event;
    }

    private long createRandomId(long timestamp) {
        return (random.nextBoolean() ? timestamp / 1000 : 0) + (random.nextLong() >> random.nextInt(Long.SIZE));
    }
}
