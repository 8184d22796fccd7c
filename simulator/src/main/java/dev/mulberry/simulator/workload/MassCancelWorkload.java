package dev.mulberry.simulator.workload;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The patterns of mass cancels, each with postings or orders that only some of its mass cancels end. */
final class MassCancelWorkload {
    private static final int MAX_BURST_COUNT = 24;
    private static final int[] MAX_GAPS_MILLIS = {0, 5, 50, 400};
    private static final int REPEATED_COUNT = 4;

    /** More than the ids that a simulated shard remembers. */
    private static final int FLOOD_COUNT = 600;

    /** What the patterns need from the workload around them. */
    interface Trading {
        boolean isRunning();

        void sendPostOrOrder(SimulatedClient client, Instrument instrument);

        void moveClient(SimulatedClient client);
    }

    private final Map<Account, List<TrackedRequest<MassCancel>>> massCancelsByAccount = new HashMap<>();
    private final List<SimulatedClient> clients;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Trading trading;
    private final double patternProbability;

    MassCancelWorkload(Scheduler scheduler, List<SimulatedClient> clients, Trading trading) {
        this.scheduler = scheduler;
        this.clients = clients;
        this.trading = trading;
        random = scheduler.getRandom();
        patternProbability = random.nextBoolean() ? random.nextDouble() : 0;
    }

    /** Sends one mass cancel of {@code instrument} or of all, or starts a pattern. */
    void sendMassCancels(SimulatedClient client, Instrument instrument) {
        Instrument scope = random.nextBoolean() ? instrument : null;
        List<Runnable> steps = new ArrayList<>();
        Consumer<SimulatedClient> addRound = sender -> {
            steps.add(() -> sendMassCancel(sender, scope));
            steps.add(() -> trading.sendPostOrOrder(sender, instrument));
        };
        switch (random.nextDouble() < patternProbability ? random.nextInt(5) : -1) {
            case 0 ->
                Collections.nCopies(random.nextInt(2, MAX_BURST_COUNT), client).forEach(addRound);
            case 1 -> listSessions(client).forEach(addRound);
            case 2 -> {
                // The library repeats the mass cancel at the new site, which may be partitioned.
                addRound.accept(client);
                steps.add(() -> trading.moveClient(client));
                steps.add(() -> trading.sendPostOrOrder(client, instrument));
            }
            case 3 -> {
                long lowerId = client.reserveRequestId();
                addRound.accept(client);
                steps.add(() -> client.sendWithReservedId(new MassCancel(lowerId, scope)));
            }
            case 4 -> {
                addRound.accept(client);
                SimulatedClient successor = listSessions(client).getFirst();
                steps.add(() -> repeatMassCancels(successor));
                steps.add(() -> trading.sendPostOrOrder(successor, instrument));
            }
            default -> steps.add(() -> sendMassCancel(client, scope));
        }
        runSteps(steps.iterator(), MAX_GAPS_MILLIS[random.nextInt(MAX_GAPS_MILLIS.length)]);
    }

    /** Makes the shard of {@code instrument} evict the ids of its earlier mass cancels. */
    void sendFlood(SimulatedClient client, Instrument instrument) {
        Runnable step = () -> sendMassCancel(client, instrument);
        runSteps(Collections.nCopies(FLOOD_COUNT, step).iterator(), /* maxGapMillis= */ 2);
    }

    /** One in three does not state its sender, as in an application that stores none. */
    private void sendMassCancel(SimulatedClient client, @Nullable Instrument scope) {
        getMassCancels(client)
                .add(client.send(
                        id -> new MassCancel(id, scope, id % 3 == 0 ? Protocol.NO_SENDER_ID : client.getSenderId())));
    }

    private void repeatMassCancels(SimulatedClient client) {
        List<TrackedRequest<MassCancel>> massCancels = getMassCancels(client);
        massCancels.subList(Math.max(0, massCancels.size() - REPEATED_COUNT), massCancels.size()).stream()
                .filter(tracked -> tracked.isFinal() && tracked.getReason() == Reason.NONE)
                .forEach(tracked -> client.repeatMassCancel(tracked.getRequest()));
    }

    private void runSteps(Iterator<Runnable> steps, int maxGapMillis) {
        if (steps.hasNext() && trading.isRunning()) {
            steps.next().run();
            scheduler.schedule(
                    Duration.ofMillis(random.nextInt(maxGapMillis + 1)), () -> runSteps(steps, maxGapMillis));
        }
    }

    /** Returns the sessions of the account of {@code client}, in a random order. */
    private List<SimulatedClient> listSessions(SimulatedClient client) {
        List<SimulatedClient> sessions = clients.stream()
                .filter(other -> other.getAccount().equals(client.getAccount()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(sessions, random);
        return sessions;
    }

    private List<TrackedRequest<MassCancel>> getMassCancels(SimulatedClient client) {
        return massCancelsByAccount.computeIfAbsent(client.getAccount(), _ -> new ArrayList<>());
    }
}
