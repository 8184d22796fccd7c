package dev.mulberry.node.shipping;

import static dev.mulberry.engine.matching.Matcher.MAX_FILLS_TO_MINIMUM;
import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lost site's log can close after any import command, so no command may end while an order is below its minimum. */
class LargeMatchTest {
    /** Large ids, prices and quantities make each event nearly as long as it can be. */
    private static final int DEALER = 1_000_000;

    private static final int TRADER = DEALER + 1;
    private static final long PRICE = Long.MAX_VALUE / 2;
    private static final long POSTING_QUANTITY = 10_000_000_000L;
    private static final int POSTING_COUNT = 6 * MAX_FILLS_TO_MINIMUM;

    private final ThreeSites sites = new ThreeSites(1, 1);
    private final CommandWriter commands = new CommandWriter();
    private long lastRequestId = Long.MAX_VALUE / 2;

    /** An isolated site keeps the whole quantity of its postings. */
    @BeforeEach
    void isolateOrigin() {
        sites.network.isolateSite(A);
        sites.advanceMillis(5_000);
    }

    @Test
    void fillOrKillOrderIsNeverImportedInPart() {
        postOffers(PRICE);
        sendOrder(TimeInForce.FOK, POSTING_COUNT * POSTING_QUANTITY, 0);

        assertThat(listImportedFillCounts()).isSubsetOf(0, POSTING_COUNT);
    }

    @Test
    void matchAboveTheCommandSizeIsSplitOnlyAfterItsMinimum() {
        postOffers(PRICE);
        sendOrder(TimeInForce.IOC, POSTING_COUNT * POSTING_QUANTITY, MAX_FILLS_TO_MINIMUM * POSTING_QUANTITY);

        assertThat(listImportedFillCounts())
                .endsWith(POSTING_COUNT)
                .allMatch(fillCount -> fillCount == 0 || fillCount >= MAX_FILLS_TO_MINIMUM);
    }

    @Test
    void consecutiveMatchesOfRestingOrdersAreSplitBetweenOrders() {
        long minQuantity = MAX_FILLS_TO_MINIMUM * POSTING_QUANTITY;
        for (int count = 0; count < POSTING_COUNT / MAX_FILLS_TO_MINIMUM; count++) {
            // No posting fills the remainder of 1, so no event separates the fills of two orders.
            sendOrder(TimeInForce.DAY, minQuantity + 1, minQuantity);
        }
        long firstPostingId = lastRequestId + 1;
        postOffers(PRICE + 1);
        proposeCommand(commands.writeHalt(1, 0, true));
        for (int index = 0; index < POSTING_COUNT; index++) {
            proposeCommand(
                    commands.writeAmend(DEALER, ++lastRequestId, 0, firstPostingId + index, PRICE, Protocol.UNCHANGED));
        }
        proposeCommand(commands.writeHalt(2, 0, false));

        assertThat(listImportedFillCounts())
                .endsWith(POSTING_COUNT)
                .allMatch(fillCount -> fillCount % MAX_FILLS_TO_MINIMUM == 0);
    }

    private void postOffers(long price) {
        for (int count = 0; count < POSTING_COUNT; count++) {
            proposeCommand(commands.writePost(
                    DEALER, ++lastRequestId, 0, Side.SELL, price, POSTING_QUANTITY, POSTING_QUANTITY, 0));
        }
    }

    private void sendOrder(TimeInForce timeInForce, long quantity, long minQuantity) {
        proposeCommand(commands.writeOrder(
                TRADER, ++lastRequestId, 0, Side.BUY, timeInForce, PRICE, quantity, minQuantity, 0));
    }

    private void proposeCommand(int length) {
        sites.getShard(A).propose(commands.getBuffer(), 0, length);
    }

    /** Heals the links, and returns how many fills site b had after each of its import commands. */
    private List<Integer> listImportedFillCounts() {
        sites.advanceMillis(10);
        sites.network.healLinks();
        sites.waitUntilConverged();
        return sites.getShard(B).getFillCountsAfterImports();
    }
}
