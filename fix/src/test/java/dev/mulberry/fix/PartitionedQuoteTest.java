package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dealer at site a replaces its offer of 900 while site c, which holds a share of it, is partitioned. */
@Timeout(120)
class PartitionedQuoteTest extends SharedVenueFixture {
    private static final int SIZE = 900;
    private static final int ORDER_QUANTITY = 10;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allSitesTogetherFillAtMostTheNewSize(boolean awaitsNotice) throws Exception {
        String bond = venue.addInstrument();
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "");
                FixClient localTrader = venue.logOn(0, venue.addAccount(AccountRole.TRADER), "");
                FixClient partitionedTrader = venue.logOn(2, venue.addAccount(AccountRole.TRADER), "")) {
            dealer.sendMessage("S", "117=first|133=100|135=" + SIZE + "|" + bond);
            dealer.expectMessage("117=first|297=0");
            venue.awaitOffer(2, bond, "100");
            venue.getCluster().applyFault(Fault.parse("partition", "c", ""));
            try {
                if (awaitsNotice) {
                    dealer.expectNews("148=SITE_UNREACHABLE c");
                }

                dealer.sendMessage("S", "117=second|133=100|135=" + SIZE + "|" + bond);
                while (!dealer.receiveMessage().contains("|297=0|")) {}

                long partitionedQuantity = buyAll(partitionedTrader, bond);
                long localQuantity = buyAll(localTrader, bond);
                assertThat(partitionedQuantity).isPositive();
                assertThat(localQuantity).isPositive();
                assertThat(partitionedQuantity + localQuantity).isLessThanOrEqualTo(SIZE);
                if (!awaitsNotice) {
                    dealer.expectNews("148=SITE_UNREACHABLE c");
                }
            } finally {
                venue.getCluster().applyFault(Fault.parse("heal", "c", ""));
            }
            dealer.expectNews("148=SITE_REACHABLE c");
        }
    }

    @Test
    void theNewsOfAnUnreachableSiteFollowsAGapFill() throws Exception {
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "")) {
            venue.getCluster().applyFault(Fault.parse("partition", "c", ""));
            try {
                dealer.expectNews("148=SITE_UNREACHABLE c");

                dealer.requestFullResend();

                dealer.expectNews("148=SITE_UNREACHABLE c");
            } finally {
                venue.getCluster().applyFault(Fault.parse("heal", "c", ""));
            }
            dealer.expectNews("148=SITE_REACHABLE c");
        }
    }

    /** Sends IOC orders until one gets nothing, and returns the quantity bought. */
    private static long buyAll(FixClient trader, String bond) throws Exception {
        long boughtQuantity = 0;
        for (int clOrdId = 1; ; clOrdId++) {
            trader.sendRequest("D", "11=" + clOrdId + "|54=1|40=2|44=100|59=3|38=" + ORDER_QUANTITY + "|" + bond);
            String report;
            do {
                report = trader.receiveMessage();
            } while (!report.contains("|151=0|"));
            long quantity = Long.parseLong(FixClient.getField(report, 14));
            if (quantity == 0) {
                return boughtQuantity;
            }
            boughtQuantity += quantity;
        }
    }
}
