package dev.mulberry.cli.trading;

import dev.mulberry.cli.reference.PriceConverter;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of dealers and traders. */
public final class TradingCommands {
    private TradingCommands() {}

    /** The options that a posting and an order share. */
    static final class Terms {
        @Option(names = "--side", required = true, paramLabel = "buy|sell", description = "What this account does.")
        private Side side = Side.NULL_VAL;

        @Option(
                names = "--price",
                required = true,
                converter = PriceConverter.class,
                description = PriceConverter.DESCRIPTION)
        private BigDecimal price = BigDecimal.ZERO;

        @Option(names = "--quantity", required = true, description = "A positive integer.")
        private long quantity;

        @Option(names = "--min-quantity", description = "The smallest fill of a posting, or sum of fills of an order.")
        private long minQuantity;

        @Option(
                names = "--client-order-id",
                paramLabel = "TEXT",
                description = "Your own id, which the history records.")
        private String clientOrderId = "";

        @Option(
                names = "--client-account",
                paramLabel = "TEXT",
                description = "Your own account, which the history records.")
        private String clientAccount = "";

        @Option(
                names = "--parties",
                paramLabel = "TEXT",
                description = "Who else takes part, which the history records.")
        private String parties = "";

        ClientReference createClientReference() {
            return new ClientReference(clientOrderId, clientAccount, parties);
        }
    }

    @Command(name = "post", description = "Post a firm offer or bid as a dealer. Its request id names the posting.")
    public static final class PostCommand extends RequestCommand {
        @Mixin
        private Terms terms = new Terms();

        @Option(
                names = "--suspend-after-ms",
                paramLabel = "MS",
                description =
                        "Stop fills at a site that has not heard from this one for so long. Default: the account's suspend_after_ms, or never.")
        private int suspendAfterSilenceMillis;

        @Override
        Request createRequest(long id, Instrument instrument) {
            return new Post(
                            id,
                            instrument,
                            terms.side,
                            Prices.fromDecimal(terms.price),
                            terms.quantity,
                            terms.minQuantity,
                            suspendAfterSilenceMillis)
                    .withClientReference(terms.createClientReference());
        }
    }

    @Command(name = "order", description = "Place a limit order as a trader.")
    public static final class OrderCommand extends RequestCommand {
        @Mixin
        private Terms terms = new Terms();

        @Option(names = "--time-in-force", paramLabel = "ioc|fok|day", description = "Default: ${DEFAULT-VALUE}.")
        private TimeInForce timeInForce = TimeInForce.IOC;

        @Option(
                names = "--quota-wait-ms",
                paramLabel = "MS",
                description = "The longest wait for quota from other sites. Default: ${DEFAULT-VALUE}.")
        private int quotaWaitMillis = Protocol.DEFAULT_QUOTA_WAIT_MILLIS;

        @Option(
                names = "--price-protection-bps",
                paramLabel = "BPS",
                description =
                        "Wait for a better price rather than fill more than this many basis points worse. Default: ${DEFAULT-VALUE}.")
        private int priceProtectionBps = Protocol.DEFAULT_PRICE_PROTECTION_BPS;

        @Override
        Request createRequest(long id, Instrument instrument) {
            return new Order(
                            id,
                            instrument,
                            terms.side,
                            Prices.fromDecimal(terms.price),
                            terms.quantity,
                            terms.minQuantity,
                            timeInForce,
                            quotaWaitMillis,
                            priceProtectionBps)
                    .withClientReference(terms.createClientReference());
        }
    }

    @Command(name = "amend", description = "Change the price or total quantity of a posting.")
    public static final class AmendCommand extends RequestCommand {
        @Parameters(index = "1", paramLabel = "TARGET_ID", description = "The posting's request id.")
        private long targetRequestId;

        @Option(
                names = "--price",
                converter = PriceConverter.class,
                description = "The new price. " + PriceConverter.DESCRIPTION)
        private @Nullable BigDecimal price;

        @Option(names = "--quantity", description = "The new lifetime total, which includes fills.")
        private @Nullable Long quantity;

        @Override
        Request createRequest(long id, Instrument instrument) {
            if ((price == null && quantity == null)
                    || (price != null && price.signum() <= 0)
                    || (quantity != null && quantity <= 0)) {
                throw new IllegalArgumentException(
                        "give a positive --price, a positive --quantity or both; to withdraw a posting, cancel it");
            }
            return new Amend(
                    id,
                    instrument,
                    targetRequestId,
                    price == null ? Protocol.UNCHANGED : Prices.fromDecimal(price),
                    quantity == null ? Protocol.UNCHANGED : quantity);
        }
    }

    @Command(name = "cancel", description = "Cancel a posting or a resting order, at any site.")
    public static final class CancelCommand extends RequestCommand {
        @Parameters(index = "1", paramLabel = "TARGET_ID", description = "The request id of the posting or order.")
        private long targetRequestId;

        @Option(
                names = "--for",
                paramLabel = "ACCOUNT",
                description = "As an operator: the account whose posting or order it is.")
        private @Nullable String owner;

        @Override
        protected int runSession(Session session) {
            return owner == null ? super.runSession(session) : cancelForAccount(session, owner, targetRequestId);
        }

        @Override
        Request createRequest(long id, Instrument instrument) {
            return new Cancel(id, instrument, targetRequestId);
        }
    }
}
