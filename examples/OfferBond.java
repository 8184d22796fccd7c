import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;

/**
 * Posts one offer as a dealer, and prints its fills from all sites. Each line of standard input is a new price, and the
 * end of the input cancels the offer. Arguments: HOST PORT CA_FILE ACCOUNT SYMBOL PRICE QUANTITY. The account's secret
 * is read from MULBERRY_SECRET.
 */
public final class OfferBond {
    public static void main(String[] arguments) throws IOException {
        List<InetSocketAddress> site =
                List.of(InetSocketAddress.createUnresolved(arguments[0], Integer.parseInt(arguments[1])));
        // If this process dies, the venue cancels all postings of the account 5 s later.
        SessionOptions options = SessionOptions.of(arguments[3], System.getenv("MULBERRY_SECRET"))
                .withCancelOnDisconnect(Duration.ofSeconds(5));
        long price = Prices.parse(arguments[5]);
        long quantity = Long.parseLong(arguments[6]);

        try (MulberryClient client = MulberryClient.create(Path.of(arguments[2]))) {
            Session session = client.connect(site, options, new FillPrinter()).join();
            Instrument bond = session.findInstrument(arguments[4]).join();
            Post offer = Post.offer(session.nextRequestId(), bond, price, quantity);
            if (runRequest(session, offer).isRejected()) {
                return;
            }

            Scanner input = new Scanner(System.in);
            while (input.hasNext()) {
                runRequest(session, Amend.ofPrice(session.nextRequestId(), offer, Prices.parse(input.next())));
            }

            // This completes once no site can fill the offer, so the total is final.
            long soldQuantity = session.cancelAndResolve(Cancel.of(session.nextRequestId(), offer))
                    .join()
                    .getFilledQuantity();
            System.out.println("cancelled; sold " + soldQuantity + " in total");
        }
    }

    private static Outcome runRequest(Session session, Request request) {
        Outcome outcome = session.submit(request).getOutcome().join();
        System.out.println(
                outcome.isRejected() ? "REJECTED " + outcome.reason() + " " + outcome.detail() : outcome.type());
        return outcome;
    }

    /** Runs on the session's event loop, so its methods must not block. */
    private static final class FillPrinter implements SessionListener {
        @Override
        public void onReport(Report report) {
            if (report.isFill()) {
                System.out.println(
                        "fill " + report.eventId() + ": " + report.quantity() + " at " + Prices.format(report.price()));
            }
        }

        @Override
        public void onFillBusted(FillBust bust) {
            System.out.println("fill " + bust.fillId() + " was busted");
        }

        @Override
        public void onSiteReachabilityChanged(int site, boolean reachable) {
            System.out.println("site " + site + (reachable ? " is reachable" : " may fill at previous prices"));
        }
    }
}
