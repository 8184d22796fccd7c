package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The venue gets the client's identifiers with each order and posting. */
class ClientReferencesTest {
    private static final String TERMS = "55=BOND|54=1|40=2|44=99|38=100|59=0";

    @TempDir
    Path directory;

    @Test
    void replacementHasItsOwnIdAndTheAccountAndPartiesOfItsOrder() throws IOException {
        try (OrderEntryFixture session = new OrderEntryFixture(directory, AccountRole.TRADER)) {
            session.receiveRequest(
                    "D", "11=first|1=book|453=2|448=a;b|447=D|452=11|802=1|523=desk|803=4|448=firm|452=1|" + TERMS);
            Order order = session.takeRequest(Order.class);
            session.deliverReport(order, ReportType.RESTING);
            session.receiveRequest("G", "11=second|41=first|" + TERMS);
            session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);

            String parties = "11:D:a\\;b/4:desk;1::firm";
            assertThat(order.clientReference()).isEqualTo(new ClientReference("first", "book", parties));
            assertThat(session.takeRequest(Order.class).clientReference())
                    .isEqualTo(new ClientReference("second", "book", parties));
        }
    }

    @Test
    void quoteHasItsIdAndAnUnrecordableTextIsShortenedInsteadOfRefused() throws IOException {
        try (OrderEntryFixture session = new OrderEntryFixture(directory, AccountRole.DEALER)) {
            session.receiveQuote("S", "117=quote\n1|55=BOND|1=" + "x".repeat(300) + "|132=99|134=100");

            assertThat(session.takeRequest(Post.class).clientReference())
                    .isEqualTo(new ClientReference("quote?1", "x".repeat(251) + "...", ""));
        }
    }
}
