package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EntryPrefetcherTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final TestVenue venue = new TestVenue(site -> EngineSettings.createDefault(site, Protocol.MAX_SITE_COUNT));
    private final ShardEngine follower =
            new ShardEngine(venue.getSite(0).engine.getSettings(), new EngineListener() {});

    @Test
    void announcingDamagedEntriesChangesNoState() {
        venue.getSite(0).entryObserver = entry -> {
            announceDamagedCopy(entry);
            follower.apply(entry.getBuffer(), 0, entry.getLength());
        };

        for (long requestId = 1; requestId <= 3000; requestId++) {
            TestSite site = venue.getSite(random.nextInt(Protocol.MAX_SITE_COUNT));
            site.commit(writeCommand(site.commands, requestId));
            venue.advance(TestVenue.TICK_MILLIS);
        }

        assertThat(follower.getLastIndex(1)).isGreaterThan(1000);
        assertThat(follower.captureSnapshot().computeHash())
                .isEqualTo(venue.getSite(0).engine.captureSnapshot().computeHash());
    }

    /** The buffer ends with the entry, so that a read beyond it throws. */
    private void announceDamagedCopy(EntryWriter entry) {
        byte[] bytes = new byte[random.nextInt(4) == 0 ? 1 + random.nextInt(entry.getLength()) : entry.getLength()];
        entry.getBuffer().getBytes(0, bytes);
        for (int count = random.nextInt(6); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        follower.announceEntry(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    private int writeCommand(CommandWriter commands, long requestId) {
        long targetRequestId = requestId - random.nextInt(10);
        return switch (random.nextInt(4)) {
            case 0 -> commands.writePost(1, requestId, 0, Side.SELL, 100, 90, 0, 0);
            case 1 -> commands.writeOrder(2, requestId, 0, Side.BUY, TimeInForce.IOC, 100, 90, 0, 250);
            case 2 -> commands.writeAmend(1, requestId, 0, targetRequestId, 99, Protocol.UNCHANGED);
            default -> commands.writeCancel(1, requestId, 0, targetRequestId);
        };
    }
}
