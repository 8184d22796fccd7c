package dev.mulberry.testbed.venue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Values;
import dev.mulberry.testbed.record.Schedule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Creates a run's accounts and instruments and sets its quota policy. Every step is idempotent. */
public final class VenueProvisioner {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private static final int CONCURRENT_DEALER_COUNT = 20;

    private final Operator operator;
    private final Session session;
    private boolean hasControls;

    public VenueProvisioner(Operator operator) {
        this.operator = operator;
        session = operator.getSession(0);
    }

    /** Creates the missing accounts, as {@link TestAccounts} defines them, and the missing instruments. */
    public void createReferenceData(List<String> accounts, List<String> symbols) throws InterruptedException {
        Administration administration = new Administration(session);
        runWithRetries(() -> administration.loadInstruments(symbols));
        runWithRetries(
                () -> administration.loadAccounts(TestAccounts.defineAccounts(operator.getConfiguration(), accounts)));
    }

    /** Gives the accounts of {@code schedule} firms, and turns on the {@link VenueControls}. */
    public void enableControls(Schedule schedule) throws InterruptedException {
        Administration administration = new Administration(session);
        VenueControls controls = new VenueControls(
                schedule, TestAccounts.defineAccounts(operator.getConfiguration(), schedule.accounts()));
        hasControls = true;
        runWithRetries(() -> administration.loadAccounts(controls.getAccounts()));
        runWithRetries(() -> administration.defineInstruments(controls.defineInstruments()));
        List<List<String>> dailyLimits = controls.defineDailyLimits();
        if (!dailyLimits.isEmpty()) {
            runWithRetries(() -> session.runOperatorCommand("firms.limit", dailyLimits));
        }
        List<CounterpartyDefinition> blocks = controls.defineBlocks();
        runWithRetries(() -> administration.loadCounterparties(blocks));
        for (List<AccountDefinition> dealers : controls.listDealers().stream()
                .gather(Gatherers.windowFixed(CONCURRENT_DEALER_COUNT))
                .toList()) {
            runWithRetries(() -> CompletableFuture.allOf(
                    dealers.stream().map(this::protectDealer).toArray(CompletableFuture<?>[]::new)));
        }
    }

    /** The dealer's fills are counted, and never reach the limit. */
    private CompletableFuture<ControlChange> protectDealer(AccountDefinition dealer) {
        return operator.connectAccount(dealer)
                .thenCompose(dealerSession -> dealerSession
                        .setQuoteProtection(Values.MAX_LIMIT, Duration.ofSeconds(1))
                        .whenComplete((_, _) -> dealerSession.close()));
    }

    public void setPolicy(Map<String, String> settings) throws InterruptedException {
        if (!settings.isEmpty()) {
            List<List<String>> rows = settings.entrySet().stream()
                    .map(entry -> List.of(entry.getKey(), entry.getValue()))
                    .toList();
            runWithRetries(() -> session.runOperatorCommand("policy.set", rows));
        }
    }

    public VenueMapping readMapping(Schedule schedule, long requestIdOffset) throws IOException {
        return new VenueMapping(
                schedule,
                listAccountNames(),
                session.listInstruments().join(),
                requestIdOffset,
                /* hasClientOrderIds= */ hasControls);
    }

    private List<String> listAccountNames() throws IOException {
        List<String> names = new ArrayList<>();
        ObjectMapper json = new ObjectMapper();
        JsonNode page;
        do {
            page = json.readTree(session.runOperatorCommand("accounts.list", Integer.toString(names.size()))
                    .join());
            page.forEach(account -> names.add(account.required("name").asText()));
        } while (!page.isEmpty());
        return names;
    }

    private static void runWithRetries(Supplier<CompletableFuture<?>> command) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                command.get().join();
                return;
            } catch (CompletionException e) {
                boolean isTransient = e.getCause() instanceof MulberryException cause
                        && (Protocol.isTransient(cause.getReason()) || cause.getReason() == Reason.OUTCOME_UNKNOWN);
                if (!isTransient || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }
}
