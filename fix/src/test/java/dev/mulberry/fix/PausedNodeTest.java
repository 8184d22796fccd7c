package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An order reaches its age limit of 30 s in the socket of a paused node. */
@Timeout(180)
class PausedNodeTest extends SharedVenueFixture {
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS");

    @Test
    void orderThatExpiresInTheSocketDoesNotFill() throws Exception {
        String bond = venue.addInstrument();
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "");
                FixClient trader = venue.logOn(0, venue.addAccount(AccountRole.TRADER), "")) {
            dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
            dealer.expectMessage("150=0");
            trader.sendRequest("D", "11=first|54=1|40=2|44=90|38=10|" + bond);
            trader.expectMessage("150=0");

            venue.getCluster().applyFault(Fault.parse("pause", "a1", ""));
            try {
                String sendingTime =
                        TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC).minusSeconds(28));
                trader.sendRequest("D", "122=" + sendingTime + "|11=order|54=1|40=2|44=100|38=10|59=3|" + bond);
                Thread.sleep(2_200);
            } finally {
                venue.getCluster().applyFault(Fault.parse("resume", "a1", ""));
            }

            String report;
            do {
                report = trader.expectMessage("11=order");
            } while (!FixClient.getField(report, 151).equals("0"));
            assertThat(FixClient.getField(report, 14))
                    .as("CumQty in %s", report)
                    .isEqualTo("0");
        }
    }
}
