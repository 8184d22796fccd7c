package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.SplittableRandom;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

class CommandFuzzTest {
    private static final long[] EDGE_VALUES = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, EngineSettings.MAX_QUANTITY};

    @Test
    void mutatedCommandsNeverBreakAnInvariant() {
        for (long seed = 1; seed <= 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            TestVenue venue = new TestVenue();
            for (long requestId = 1; requestId <= 300; requestId++) {
                TestSite site = venue.getSite(random.nextInt(MAX_SITE_COUNT));
                int length = writeValidCommand(site.commands, random, requestId);
                site.commit(mutateCommand((MutableDirectBuffer) site.commands.getBuffer(), length, random));
                venue.advance(TestVenue.TICK_MILLIS);
            }
            assertThat(venue.getSite(0).findEvents(EventType.FILL))
                    .as("fills with seed %d", seed)
                    .isNotEmpty();
        }
    }

    private static int writeValidCommand(CommandWriter commands, SplittableRandom random, long requestId) {
        long targetRequestId = requestId - random.nextInt(10);
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> commands.writePost(1, requestId, 0, Side.SELL, 100, 90, random.nextInt(40), 0);
            case 3, 4, 5 -> commands.writeOrder(1, requestId, 0, Side.BUY, TimeInForce.DAY, 100, 50, 0, 250);
            case 6, 7 -> commands.writeAmend(1, requestId, 0, targetRequestId, 100, 20);
            case 8 -> commands.writeCancel(1, requestId, 0, targetRequestId);
            case 9 -> commands.writeMassCancel(1, targetRequestId - 20, 0);
            case 10 -> commands.writePolicy(0, PolicySettings.DEFAULT.policy(), 0, 50, 20);
            default -> commands.writeSiteContact(random.nextInt(MAX_SITE_COUNT), true, 70_000_000, 0);
        };
    }

    private static int mutateCommand(MutableDirectBuffer buffer, int length, SplittableRandom random) {
        switch (random.nextInt(6)) {
            case 0 -> buffer.putByte(random.nextInt(length), (byte) random.nextInt());
            case 1 ->
                buffer.putLong(
                        random.nextInt(length - Long.BYTES + 1), EDGE_VALUES[random.nextInt(EDGE_VALUES.length)]);
            case 2 -> {
                return random.nextInt(length);
            }
            default -> {}
        }
        return length;
    }
}
