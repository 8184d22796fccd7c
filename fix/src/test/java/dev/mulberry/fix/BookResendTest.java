package dev.mulberry.fix;

import dev.mulberry.protocol.AccountRole;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gap fill replaces market data, so later increments would apply to a book that the client does not have. */
@Timeout(180)
class BookResendTest {
    @Test
    void aSnapshotFollowsAGapFillOverMarketData(@TempDir Path directory) throws Exception {
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String bond = venue.addInstrument();
            try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "");
                    FixClient reader = venue.logOn(0, venue.addAccount(AccountRole.TRADER), "")) {
                reader.sendMessage("V", "262=feed|263=1|264=5|265=1|267=1|269=1|146=1|" + bond);
                reader.expectMessage("35=W|268=0");
                dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
                reader.expectMessage("35=X|270=100");

                reader.requestFullResend();

                reader.expectMessage("35=W|262=feed|268=1|270=100|271=900");
                dealer.sendRequest("D", "11=second|54=2|40=2|44=101|38=900|" + bond);
                reader.expectMessage("35=X|268=1|270=101");
            }
        }
    }
}
