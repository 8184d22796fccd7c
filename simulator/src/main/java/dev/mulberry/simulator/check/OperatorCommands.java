package dev.mulberry.simulator.check;

import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.simulator.check.OperatorCommand.Scope;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The closes and disables that operators have sent, and which of them each site and shard has. */
public final class OperatorCommands {
    /** Orders the data of one incarnation of a site. */
    private static final Comparator<ReferenceData> DATA_ORDER = Comparator.comparing(
                    ReferenceData::getRestrictionVersion,
                    Comparator.comparingInt(version -> version.sequenceA() + version.sequenceB() + version.sequenceC()))
            .thenComparingLong(ReferenceData::getVersion);

    private final List<OperatorCommand> changes = new ArrayList<>();
    private final ScheduledCloses scheduledCloses = new ScheduledCloses();
    private final Map<Integer, ReferenceData> dataBySite = new HashMap<>();
    private final Map<ViewKey, RestrictionVersion> appliedVersions = new HashMap<>();
    private final Scheduler scheduler;
    private final Supplier<List<SimulatedNode>> nodes;
    private boolean hasAcceptedHistoryLoss;

    public OperatorCommands(Scheduler scheduler, Supplier<List<SimulatedNode>> nodes) {
        this.scheduler = scheduler;
        this.nodes = nodes;
    }

    /** Records an attempt of any command, and returns the consumer of whether it has succeeded. */
    public Consumer<Boolean> beginAttempt(int site, String name, List<List<String>> rows) {
        if (name.equals("schedule.load")) {
            scheduledCloses.recordLoad(rows, scheduler.getWallNanos());
        }
        List<String> arguments = rows.stream().flatMap(List::stream).toList();
        String argument = arguments.isEmpty() ? "" : arguments.getFirst();
        String id = arguments.size() > 1 ? arguments.get(1) : "";
        hasAcceptedHistoryLoss |= name.equals("site.retire") && arguments.contains("accept-history-loss");
        boolean hasId = streamRunningNodes(site)
                .allMatch(node -> node.getSiteState().getSiteRulesVersion() >= OperatorCommand.ID_RULES_VERSION);
        Optional<OperatorCommand> attempt = readData(site)
                .flatMap(data -> parseScope(name, argument, data)
                        .map(scope -> new OperatorCommand(
                                site, scope, id, hasId, scheduler.getWallNanos(), data.getRestrictionVersion())));
        attempt.ifPresent(changes::add);
        return hasSucceeded -> attempt.ifPresent(command -> recordOutcome(command, hasSucceeded));
    }

    /** Records each version on which a shard can act. Its node can lose power before the shard applies any event. */
    public ShardService createReplicaObserver(Shard shard) {
        return new ShardObserver() {
            private long recordedVersion;

            @Override
            public long poll(long nowNanos) {
                ReferenceData data = shard.getNodeContext().getReferenceData();
                if (data.getVersion() != recordedVersion) {
                    recordedVersion = data.getVersion();
                    recordData(shard.getNodeContext().getSite(), data);
                }
                return Loop.NO_DEADLINE;
            }
        };
    }

    /** Sees each event's replica before the checkers do. */
    void recordCommit(ViewKey view, Shard shard) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        recordData(view.site(), data);
        if (shard.getEngine().getControls().getControlVersion() >= data.getVersion()) {
            appliedVersions.merge(view, data.getRestrictionVersion(), OperatorCommand::mergeVersions);
        }
    }

    public boolean hasAcceptedHistoryLoss() {
        return hasAcceptedHistoryLoss;
    }

    public boolean hasScheduleLoad() {
        return scheduledCloses.hasLoad();
    }

    /** Returns the closes and disables. */
    List<OperatorCommand> getChanges() {
        return changes;
    }

    /** Returns the closes and disables that {@code site} has or may get. */
    List<OperatorCommand> listChangesAt(int site) {
        return changes.stream().filter(command -> command.canReachSite(site)).toList();
    }

    /** Returns a version that the shard has certainly applied. */
    RestrictionVersion getAppliedVersion(ViewKey view) {
        return appliedVersions.getOrDefault(view, RestrictionVersion.INITIAL);
    }

    /** Returns {@code command} and the other attempts with its scope and id, as far as {@code site} may get them. */
    Stream<OperatorCommand> findSameChange(OperatorCommand command, int site) {
        return changes.stream()
                .filter(other -> other.canReachSite(site))
                .filter(other -> other.equals(command)
                        || (command.hasId
                                && other.hasId
                                && !command.id.isEmpty()
                                && other.id.equals(command.id)
                                && other.scope.equals(command.scope)));
    }

    RestrictionVersion readVersion(int site) {
        return readData(site).map(ReferenceData::getRestrictionVersion).orElse(RestrictionVersion.INITIAL);
    }

    private void recordOutcome(OperatorCommand command, boolean hasSucceeded) {
        command.hasFailed = !hasSucceeded;
        if (hasSucceeded) {
            command.versionAtAnswer = readVersion(command.site);
            for (OperatorCommand earlier : changes) {
                if (earlier.hasFailed && earlier.versionAtAnswer == null && earlier.site == command.site) {
                    earlier.versionAtAnswer = command.versionAtAnswer;
                }
            }
        }
    }

    /** Returns the newest data that a node of {@code site} has or had. */
    private Optional<ReferenceData> readData(int site) {
        streamRunningNodes(site).forEach(node -> recordData(site, node.getReferenceData()));
        return Optional.ofNullable(dataBySite.get(site));
    }

    private Stream<NodeContext> streamRunningNodes(int site) {
        return nodes.get().stream()
                .filter(node -> node.getSite() == site && node.isRunning())
                .map(node -> node.getNode().getContext());
    }

    private void recordData(int site, ReferenceData data) {
        scheduledCloses.addCloses(data, dataBySite, changes);
        // A replacement lacks the changes that were lost with its predecessor, and can have others.
        Comparator<ReferenceData> incarnationOrder = Comparator.comparingInt(
                candidate -> candidate.getSiteState(site).incarnation());
        dataBySite.merge(site, data, BinaryOperator.maxBy(incarnationOrder.thenComparing(DATA_ORDER)));
    }

    private static Optional<Scope> parseScope(String name, String argument, ReferenceData data) {
        return switch (name) {
            case "close" -> Optional.of(new Scope(OperatorCommand.ALL_ACCOUNTS, argument.equals("cancel-postings")));
            case "accounts.disable" ->
                Optional.ofNullable(data.findAccount(argument))
                        .map(Account::id)
                        .map(accountId -> new Scope(accountId, true));
            default -> Optional.empty();
        };
    }
}
