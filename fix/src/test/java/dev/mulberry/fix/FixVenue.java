package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.fix.order.FieldRules;
import dev.mulberry.fix.session.DailyReset;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Currency;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A real cluster of three sites, with a FIX gateway at each. */
final class FixVenue implements AutoCloseable {
    static final String PASSWORD = "a-secret-for-the-test-accounts";
    static final String PASSWORD_FIELD = "554=" + PASSWORD;
    static final String TRUST_STORE_PASSWORD = "changeit";

    private static final int MAX_PENDING_ORDER_COUNT = 1000;

    private final Path directory;
    private final LocalCluster cluster;
    private final MulberryClient client;
    private final Administration administration;
    private final SSLContext sslContext = SSLContext.getInstance("TLS");
    private final FixGateway[] gateways = new FixGateway[3];
    private int nameCount;

    private DailyReset dailyReset = DailyReset.ON_REQUEST;

    FixVenue(Path directory, UnaryOperator<LocalClusterOptions.Builder> shape) throws Exception {
        this.directory = directory;
        cluster = LocalCluster.start(shape.apply(LocalClusterOptions.builder(directory.resolve("cluster")))
                .build());
        cluster.waitUntilReady(Duration.ofMinutes(2));
        ClusterConfiguration configuration = cluster.getConfiguration();
        client = MulberryClient.create(configuration.getAuthorityCertificateFile());
        administration = new Administration(connectOperator(0));

        KeyStore trusted = KeyStore.getInstance("PKCS12");
        trusted.load(null, null);
        trusted.setCertificateEntry(
                "authority", CertificateAuthority.readCertificate(configuration.getAuthorityCertificateFile()));
        try (OutputStream file = Files.newOutputStream(getTrustStoreFile())) {
            trusted.store(file, TRUST_STORE_PASSWORD.toCharArray());
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        sslContext.init(null, trust.getTrustManagers(), null);
        for (int site = 0; site < gateways.length; site++) {
            gateways[site] = startGateway(site, site);
        }
    }

    /** Starts three sites of one node each, 10 ms apart. */
    static FixVenue startSmallVenue(Path directory) throws Exception {
        return new FixVenue(
                directory,
                options -> options.nodesPerSite(1)
                        .replicaCount(1)
                        .shardCount(2)
                        .maxClockOffset(Duration.ZERO)
                        .roundTrip(Duration.ofMillis(10))
                        .nodeSetting("cores", "2")
                        .nodeSetting("max_warm_up_seconds", "1"));
    }

    Path getTrustStoreFile() {
        return directory.resolve("trusted.p12");
    }

    GatewayContext getContext(int gateway) {
        return gateways[gateway].getContext();
    }

    int getPort(int gateway) {
        return gateways[gateway].getListenAddress().getPort();
    }

    LocalCluster getCluster() {
        return cluster;
    }

    Administration getAdministration() {
        return administration;
    }

    /** Creates an instrument and returns its Symbol field. */
    String addInstrument() throws Exception {
        String symbol = "BOND" + ++nameCount;
        administration.loadInstruments(List.of(symbol)).get();
        return "55=" + symbol;
    }

    void awaitOffer(int site, String symbolField, String price) throws Exception {
        try (Session session = connectOperator(site)) {
            Instrument instrument = findInstrument(session, symbolField);
            while (session.getBook(instrument, 1).get().offers().stream()
                    .noneMatch(level -> level.price() == Prices.parse(price))) {
                Thread.onSpinWait();
            }
        }
    }

    /** Returns the quantity that all sites offer, as {@code site} knows it. */
    long sumOffers(int site, String symbolField) throws Exception {
        try (Session session = connectOperator(site)) {
            return session.getBook(findInstrument(session, symbolField), 10).get().offers().stream()
                    .mapToLong(Book.Level::venueQuantity)
                    .sum();
        }
    }

    /** Waits until site a holds the final report of {@code requestId}. */
    void awaitFinalReport(String account, String symbolField, long requestId) throws Exception {
        try (Session session = connectAccount(0, account)) {
            Instrument instrument = findInstrument(session, symbolField);
            while (session.getRequestStatus(instrument, requestId).get().stream()
                    .noneMatch(Report::terminal)) {
                Thread.onSpinWait();
            }
        }
    }

    /**
     * Reprices a posting through a native session at site a. Amends with an id below {@code requestId} are then stale.
     */
    void amendPosting(String account, String symbolField, long postingId, long requestId) throws Exception {
        try (Session session = connectAccount(0, account)) {
            Instrument instrument = findInstrument(session, symbolField);
            session.submit(new Amend(requestId, instrument, postingId, Prices.parse("98"), 0))
                    .getOutcome()
                    .get();
        }
    }

    /** Buys {@code orderCount} single units at {@code site} through a native session. */
    void buyUnits(int site, String symbolField, int orderCount) throws Exception {
        try (Session session = connectAccount(site, addAccount(AccountRole.TRADER))) {
            Instrument instrument = findInstrument(session, symbolField);
            Queue<RequestHandle> pendingOrders = new ArrayDeque<>();
            int fillCount = 0;
            while (fillCount < orderCount) {
                while (pendingOrders.size() < Math.min(MAX_PENDING_ORDER_COUNT, orderCount - fillCount)) {
                    pendingOrders.add(
                            session.submit(Order.buy(session.nextRequestId(), instrument, Prices.parse("100"), 1)));
                }
                fillCount += (int) pendingOrders.remove().getOutcome().get().getFilledQuantity();
            }
        }
    }

    /** Buys {@code quantity} in one order at {@code site} through a native session. */
    void buyAtAnyPrice(int site, String symbolField, long quantity) throws Exception {
        try (Session session = connectAccount(site, addAccount(AccountRole.TRADER))) {
            Order order = Order.buy(
                    session.nextRequestId(), findInstrument(session, symbolField), Prices.parse("1000"), quantity);
            while (session.getBook(order.instrument(), 1).get().offers().isEmpty()) {
                Thread.onSpinWait();
            }
            assertThat(session.submit(order).getOutcome().get().getFilledQuantity())
                    .isEqualTo(quantity);
        }
    }

    String addAccount(AccountRole role) throws Exception {
        return addAccount(role, "");
    }

    String addAccount(AccountRole role, String firm) throws Exception {
        String name = "account-" + ++nameCount;
        administration
                .loadAccounts(List.of(new AccountDefinition(name, role, PASSWORD).withFirm(firm)))
                .get();
        return name;
    }

    FixClient logOn(int gateway, String account, String headerFields) throws Exception {
        FixClient fixClient = new FixClient(account, headerFields).logOn(openSocket(gateway), PASSWORD_FIELD);
        fixClient.expectMessage("35=A");
        return fixClient;
    }

    Socket openSocket(int gateway) throws IOException {
        return openSocketToPort(getPort(gateway));
    }

    Socket openSocketToPort(int port) throws IOException {
        return wrapSocket(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    /** Starts TLS on {@code plainSocket}. */
    Socket wrapSocket(Socket plainSocket) throws IOException {
        Socket socket = sslContext
                .getSocketFactory()
                .createSocket(plainSocket, "127.0.0.1", plainSocket.getPort(), /* autoClose= */ true);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(30_000);
        return socket;
    }

    /** Applies to the gateways that start later. */
    void setDailyReset(DailyReset newDailyReset) {
        dailyReset = newDailyReset;
    }

    /**
     * Stops a gateway without committing or logging out, and starts it again on its data, connected to {@code site}.
     */
    void crashAndRestartGateway(int gateway, int site) throws IOException {
        gateways[gateway].close();
        gateways[gateway] = startGateway(gateway, site);
    }

    FixGateway startGateway(int gateway, int site) throws IOException {
        return startGateway(gateway, site, /* cancelOnDisconnect= */ Duration.ZERO);
    }

    FixGateway startGateway(int gateway, int site, Duration cancelOnDisconnect) throws IOException {
        ClusterConfiguration configuration = cluster.getConfiguration();
        NodeConfiguration node = configuration.getNode("a1");
        return FixGateway.start(new FixSettings(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                configuration.getCertificateFile(node),
                configuration.getKeyFile(node),
                directory.resolve("fix-" + gateway),
                configuration.getAuthorityCertificateFile(),
                configuration.getClientAddresses(site),
                cancelOnDisconnect,
                new FieldRules(FieldRules.PriceUnit.PERCENT_OF_PAR, Currency.getInstance("USD")),
                dailyReset));
    }

    void retireSite(String site) throws Exception {
        connectOperator(0).runOperatorCommand("site.retire", site).get();
    }

    @Override
    public void close() {
        Stream.of(gateways).forEach(FixGateway::close);
        client.close();
        cluster.close();
    }

    private static Instrument findInstrument(Session session, String symbolField) throws Exception {
        return session.findInstrument(symbolField.substring("55=".length())).get();
    }

    private Session connectAccount(int site, String account) throws Exception {
        return client.connect(cluster.getConfiguration().getClientAddresses(site), SessionOptions.of(account, PASSWORD))
                .get();
    }

    Session connectOperator(int site) throws Exception {
        ClusterConfiguration configuration = cluster.getConfiguration();
        return client.connect(
                        configuration.getClientAddresses(site),
                        SessionOptions.of("operator", configuration.readOperatorSecret()))
                .get();
    }
}
