package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Prices;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request that has run at one site does not run again at another. */
@Timeout(180)
class ResendSiteTest extends SmallClusterFixture {
    @BeforeAll
    void postOffer() throws IOException, InterruptedException {
        commands.repeatUntilSuccessful("instruments load " + writeFile("symbol\nBOND"));
        commands.repeatUntilSuccessful("accounts load "
                + writeFile("account,role,secret\nbank,dealer,%1$s\nfund,trader,%1$s".formatted(SECRET)));
        runAs("bank", "post BOND --side sell --price 1 --quantity 9000");
    }

    @Test
    void aResendThatFollowsAMoveHasTheOutcomeOfTheFirstSite() throws IOException {
        try (MulberryClient client =
                MulberryClient.create(cluster.getConfiguration().getAuthorityCertificateFile())) {
            Session session = client.connect(
                            cluster.getConfiguration().getClientAddresses(0), SessionOptions.of("fund", SECRET))
                    .join();
            Order order = Order.buy(
                    session.nextRequestId(), session.findInstrument("BOND").join(), Prices.parse("1"), 10);
            Outcome first = session.submit(order).getConfirmation().join();

            var _ = session.moveToSite(cluster.getConfiguration().getClientAddresses(1), MovePolicy.ACCEPT_OLDER_STATE);
            RequestHandle resend = session.resend(order, /* firstSite= */ 0);
            RequestHandle newOrder = session.submit(
                    Order.buy(session.nextRequestId(), order.instrument(), order.price(), 10), /* site= */ 0);

            assertThat(first.getFilledQuantity()).isEqualTo(10);
            assertThat(newOrder.getOutcome().join().detail()).isEqualTo("the session is not at site a");
            assertThat(resend.getConfirmation().join().reports())
                    .map(Report::eventId)
                    .isEqualTo(first.reports().stream().map(Report::eventId).toList());
        }
    }

    @Test
    void aCommandRefusesAnIdThatHasRunAtAnotherSite() {
        String order = "order BOND --side buy --price 1 --quantity 10 --request-id 5";
        runAs("fund", order);
        // A final cancel shows that every site has the order.
        commands.runCommand("cancel BOND 5 --wait 60" + formatLogon("fund"));

        commands.assertFails(order + " --site b --wait 60" + formatLogon("fund"), "has run at site a");
    }
}
