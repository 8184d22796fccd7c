import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * Places one buy order. Arguments: HOST PORT CA_FILE ACCOUNT SYMBOL PRICE QUANTITY. The account's secret is read from
 * MULBERRY_SECRET.
 */
public final class BuyBond {
    public static void main(String[] arguments) throws IOException {
        // List every node of the site here, and the session survives the failure of any of them.
        List<InetSocketAddress> site =
                List.of(InetSocketAddress.createUnresolved(arguments[0], Integer.parseInt(arguments[1])));
        SessionOptions options = SessionOptions.of(arguments[3], System.getenv("MULBERRY_SECRET"));
        long price = Prices.parse(arguments[5]);
        long quantity = Long.parseLong(arguments[6]);

        try (MulberryClient client = MulberryClient.create(Path.of(arguments[2]))) {
            Session session = client.connect(site, options).join();
            Instrument bond = session.findInstrument(arguments[4]).join();
            RequestHandle order = session.submit(Order.buy(session.nextRequestId(), bond, price, quantity));

            Outcome outcome = order.getOutcome().join();
            for (Report fill : outcome.getFills()) {
                System.out.println("filled " + fill.quantity() + " at " + Prices.format(fill.price()));
            }
            if (outcome.reason() != Reason.NONE) {
                System.out.println("ended: " + outcome.reason() + " " + outcome.detail());
            }
            if (session.getLogon().siteCount() > 1 && outcome.getFilledQuantity() > 0) {
                order.getConfirmation().join();
                System.out.println("confirmed by a second site");
            }
        }
    }
}
