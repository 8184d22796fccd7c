package dev.mulberry.simulator.check;

import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The closes and disables that operators have sent, the commands that end them, and which of them each site and shard has. */
public final class OperatorCommands {
    /** A replacement's data has fewer versions than its predecessor's. */
    private static final Comparator<ReferenceData> DATA_ORDER = Comparator.comparing(
                    ReferenceData::getRestrictionVersion,
                    Comparator.comparingInt(version -> version.sequenceA() + version.sequenceB() + version.sequenceC()))
            .thenComparingLong(ReferenceData::getVersion);

    private final List<OperatorCommand> changes = new ArrayList<>();
    private final List<OperatorCommand> ends = new ArrayList<>();
    private final Map<Integer, ReferenceData> dataBySite = new HashMap<>();
    private final Map<ViewKey, RestrictionVersion> appliedVersions = new HashMap<>();
    private final Scheduler scheduler;
    private final Supplier<List<SimulatedNode>> nodes;

    public OperatorCommands(Scheduler scheduler, Supplier<List<SimulatedNode>> nodes) {
        this.scheduler = scheduler;
        this.nodes = nodes;
    }

    /** Records an attempt of any command, and returns the consumer of whether it has succeeded. */
    public Consumer<Boolean> beginAttempt(int site, String name, List<List<String>> rows) {
        List<OperatorCommand> commands = name.equals("close") || name.equals("accounts.disable") ? changes : ends;
        String argument = rows.stream().flatMap(List::stream).findFirst().orElse("");
        Optional<OperatorCommand> attempt = readData(site)
                .flatMap(data -> parseScope(name, argument, data)
                        .map(scope -> new OperatorCommand(site, scope, scheduler.getWallNanos(), data)));
        attempt.ifPresent(commands::add);
        return hasSucceeded -> attempt.ifPresent(command -> recordOutcome(command, hasSucceeded, commands));
    }

    /** Sees each event's replica before the checkers do. */
    void recordCommit(ViewKey view, Shard shard) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        recordData(view.site(), data);
        if (shard.getEngine().getControlVersion() >= data.getVersion()) {
            appliedVersions.merge(view, data.getRestrictionVersion(), OperatorCommand::mergeVersions);
        }
    }

    /** Returns the closes and disables. */
    List<OperatorCommand> getChanges() {
        return changes;
    }

    /** Returns a version that the shard has certainly applied. */
    RestrictionVersion getAppliedVersion(ViewKey view) {
        return appliedVersions.getOrDefault(view, RestrictionVersion.INITIAL);
    }

    /** Returns the resumes or enables whose site may have had {@code change}. */
    Stream<OperatorCommand> findEnds(OperatorCommand change) {
        return ends.stream()
                .filter(end -> end.scope.accountId() == change.scope.accountId()
                        && (end.answer == null
                                || !change.isAbsentFrom(
                                        end.answer.versionsBySite().get(end.site))));
    }

    RestrictionVersion readVersion(int site) {
        return readData(site).map(ReferenceData::getRestrictionVersion).orElse(RestrictionVersion.INITIAL);
    }

    private void recordOutcome(OperatorCommand command, boolean hasSucceeded, List<OperatorCommand> commands) {
        command.hasFailed = !hasSucceeded;
        if (hasSucceeded) {
            command.answer = new OperatorCommand.Answer(
                    scheduler.getWallNanos(),
                    readData(command.site).orElseThrow().getCloseCount(),
                    IntStream.range(0, NodeId.MAX_SITE_COUNT)
                            .mapToObj(this::readVersion)
                            .toList());
            for (OperatorCommand earlier : commands) {
                if (earlier.hasFailed && earlier.answer == null && earlier.site == command.site) {
                    earlier.answer = command.answer;
                }
            }
        }
    }

    /** Returns the newest data that a node of {@code site} has or had. */
    private Optional<ReferenceData> readData(int site) {
        nodes.get().stream()
                .filter(node -> node.getSite() == site && node.isRunning())
                .forEach(node -> recordData(site, node.getNode().getContext().getReferenceData()));
        return Optional.ofNullable(dataBySite.get(site));
    }

    private void recordData(int site, ReferenceData data) {
        dataBySite.merge(site, data, BinaryOperator.maxBy(DATA_ORDER));
    }

    private static Optional<Scope> parseScope(String name, String argument, ReferenceData data) {
        return switch (name) {
            case "close" -> Optional.of(new Scope(OperatorCommand.ALL_ACCOUNTS, argument.equals("cancel-postings")));
            case "resume" -> Optional.of(Scope.CLOSE).filter(_ -> argument.isEmpty());
            case "accounts.disable", "accounts.enable" ->
                Optional.ofNullable(data.findAccount(argument))
                        .map(Account::id)
                        .map(accountId -> new Scope(accountId, true));
            default -> Optional.empty();
        };
    }
}
