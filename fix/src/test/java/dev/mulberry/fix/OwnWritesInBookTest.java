package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A book is never older than a report that the connection has already received. */
@Timeout(180)
class OwnWritesInBookTest extends SharedVenueFixture {
    @Test
    void theSnapshotAfterAResendHasEveryAcknowledgedPosting() throws Exception {
        String bond = venue.addInstrument();
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "")) {
            dealer.sendMessage("V", "262=feed|263=1|264=5|265=0|267=1|269=1|146=1|" + bond);
            dealer.expectMessage("35=W|268=0");
            for (int postingCount = 1; postingCount <= 10; postingCount++) {
                dealer.sendRequest("D", "11=offer" + postingCount + "|54=2|40=2|44=100|38=1|" + bond);
                receiveUntil(dealer, "|11=offer" + postingCount + "|");

                dealer.requestFullResend();

                assertThat(receiveUntil(dealer, "|35=W|")).contains("|271=" + postingCount + "|");
            }
        }
    }

    private static String receiveUntil(FixClient client, String field) throws Exception {
        String message = client.receiveMessage();
        return message.contains(field) ? message : receiveUntil(client, field);
    }
}
