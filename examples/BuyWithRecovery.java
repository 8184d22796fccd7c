import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/**
 * Places one buy order at most once, and books each fill once, however often the process is killed and started again at
 * any site. Arguments: HOST PORT CA_FILE ACCOUNT SYMBOL PRICE QUANTITY STATE_FILE. The account's secret is read
 * from MULBERRY_SECRET.
 *
 * <p>The state file stands for the application's database, and each write of it for one transaction. It survives a
 * killed process, but is not synced. A real application also books {@code onFillBusted} and {@code onHistoryLost}.
 */
public final class BuyWithRecovery implements SessionListener {
    private record State(long requestId, int site, long bookedQuantity, ResumeToken token) {}

    private final Path stateFile;
    /** The sum of the account's fills since the first run. Only the session's event loop changes it. */
    private long bookedQuantity;

    private BuyWithRecovery(Path stateFile, long bookedQuantity) {
        this.stateFile = stateFile;
        this.bookedQuantity = bookedQuantity;
    }

    public static void main(String[] arguments) throws Exception {
        List<InetSocketAddress> site =
                List.of(InetSocketAddress.createUnresolved(arguments[0], Integer.parseInt(arguments[1])));
        Path stateFile = Path.of(arguments[7]);
        boolean isRestart = Files.exists(stateFile);
        State state = isRestart ? readState(stateFile) : new State(0, 0, 0, ResumeToken.PRESENT);
        SessionOptions options = SessionOptions.of(arguments[3], System.getenv("MULBERRY_SECRET"))
                .withResumeToken(state.token());
        BuyWithRecovery application = new BuyWithRecovery(stateFile, state.bookedQuantity());

        try (MulberryClient client = MulberryClient.create(Path.of(arguments[2]))) {
            Session session = client.connect(site, options, application).join();
            Instrument bond = session.findInstrument(arguments[4]).join();
            long requestId = isRestart ? state.requestId() : session.nextRequestId();
            int firstSite = isRestart ? state.site() : session.getLogon().getSite();
            Order order = Order.buy(requestId, bond, Prices.parse(arguments[5]), Long.parseLong(arguments[6]));

            // The id and the site are stored before the order is sent, so that a restart repeats it and places no second order.
            application.saveState(session, requestId, firstSite);
            RequestHandle handle = isRestart ? session.resend(order, firstSite) : session.submit(order, firstSite);
            long filledQuantity = awaitFilledQuantity(session, order, handle);
            State savedState = application.saveState(session, requestId, firstSite);
            System.out.println("filled " + filledQuantity + ", booked " + savedState.bookedQuantity());
        }
    }

    /** A fill that precedes the resume token goes to {@code onRepeatedAnswer} instead, so none is booked twice. */
    @Override
    public void onReport(Report report) {
        if (report.isFill()) {
            bookedQuantity += report.quantity();
        }
    }

    private static long awaitFilledQuantity(Session session, Order order, RequestHandle handle) {
        try {
            return handle.getOutcome().join().getFilledQuantity();
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof MulberryException cause)
                    || cause.getReason() != Reason.OUTCOME_UNKNOWN) {
                throw failure;
            }
            // The order may have run. The cancel ends it at every site, and its reports then give the total.
            return session.cancelAndResolve(Cancel.of(session.nextRequestId(), order))
                    .join()
                    .getFilledQuantity();
        }
    }

    private State saveState(Session session, long requestId, int firstSite)
            throws ExecutionException, InterruptedException, IOException {
        // Reading both values on the event loop makes the token cover exactly the booked fills.
        State state = session.getExecutor()
                .submit(() -> new State(
                        requestId, firstSite, bookedQuantity, session.getResumeToken().join()))
                .get();
        Path temporaryFile = Path.of(stateFile + ".tmp");
        Files.writeString(temporaryFile, requestId + " " + firstSite + " " + state.bookedQuantity() + " " + state.token());
        Files.move(temporaryFile, stateFile, StandardCopyOption.ATOMIC_MOVE);
        return state;
    }

    private static State readState(Path stateFile) throws IOException {
        String[] fields = Files.readString(stateFile).split(" ");
        return new State(
                Long.parseLong(fields[0]),
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                ResumeToken.parse(fields[3]));
    }
}
