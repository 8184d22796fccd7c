package dev.mulberry.node.control;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A copy of one site's control changes, outside any node: what a backup holds of the instruments, accounts and
 * settings.
 */
public final class ChangeHistory {
    /** Returns the encoded changes from an index on. They contain the hashes of the accounts' secrets. */
    public static final String EXPORT_COMMAND = "changes.export";

    private static final int PAGE_BYTES = 256 << 10;

    /** Exceeds the number of times that a site can have been replaced since the backup. */
    private static final int INCARNATION_STEP = 16;

    private final List<Change> changes;

    private ChangeHistory(List<Change> changes) {
        this.changes = changes;
    }

    static void registerCommand(ControlLoop control, NodeContext node, ChangeLog log) {
        control.registerCommand(EXPORT_COMMAND, Scope.NODE, rows -> {
            ReferenceData data = node.getReferenceData();
            if (!data.isLoaded() || data.isOwnInstallationRetired() || control.isLeaseExpired()) {
                throw new CommandException(
                        Reason.NOT_CAUGHT_UP, "the node may lack control changes; see `mulberry status`");
            }
            List<byte[]> page = new ArrayList<>();
            int pageBytes = 0;
            for (int index = (int) rows.getFirst().getNumber(0, "first index", Integer.MAX_VALUE, 0);
                    index < log.getChanges().size() && pageBytes < PAGE_BYTES;
                    index++) {
                page.add(log.getChanges().get(index).getBuffer().byteArray());
                pageBytes += page.getLast().length;
            }
            return CompletableFuture.completedFuture(page);
        });
    }

    /** Reads all changes of a site. {@code pageReader} runs {@link #EXPORT_COMMAND} with its argument. */
    public static ChangeHistory fetchChanges(UnaryOperator<String> pageReader) {
        List<Change> changes = new ArrayList<>();
        byte[][] page;
        do {
            page = ControlJson.decodeValue(pageReader.apply(Integer.toString(changes.size())), byte[][].class);
            Stream.of(page).map(Change::new).forEach(changes::add);
        } while (page.length > 0);
        return new ChangeHistory(changes);
    }

    public static ChangeHistory readFrom(InputStream input) throws IOException {
        return new ChangeHistory(ControlGroup.readChanges(input).getChanges());
    }

    /** Joins consecutive parts of a history, and prunes it as a node does. */
    public static final class Builder {
        private final ChangeLog log = new ChangeLog();

        public void appendPart(ChangeHistory part) {
            part.changes.forEach(log::appendChange);
        }

        public ChangeHistory build() {
            return new ChangeHistory(List.copyOf(log.getChanges()));
        }
    }

    /** Returns the changes that {@code earlier} lacks, in their order. They can be appended to it. */
    public ChangeHistory subtractChanges(ChangeHistory earlier) {
        Set<Long> earlierIds = earlier.changes.stream().map(Change::getId).collect(Collectors.toSet());
        return new ChangeHistory(changes.stream()
                .filter(change -> !earlierIds.contains(change.getId()))
                .toList());
    }

    /** Writes the contents of a control group's snapshot. */
    public void writeTo(OutputStream output) throws IOException {
        ControlGroup.writeChanges(changes, output);
    }

    public int getCount() {
        return changes.size();
    }

    /** Returns the time of the restore with which these changes end. */
    public long getRestoreWallNanos() {
        return changes.getLast().getAttribution().wallNanos();
    }

    public ReferenceData computeData(int siteCount) throws CorruptDataException {
        return applyChanges(siteCount, new SplittableRandom(changes.size())).getData();
    }

    /**
     * Returns whether these changes can replace {@code earlier}: they include all of it, or they retire a further site,
     * with which the others may have been lost.
     */
    public boolean supersedes(ChangeHistory earlier, int siteCount) throws CorruptDataException {
        ReferenceState state = applyChanges(siteCount, new SplittableRandom(changes.size()));
        ReferenceData earlierData = earlier.computeData(siteCount);
        return earlier.changes.stream().allMatch(change -> state.getLog().containsChange(change.getId()))
                || IntStream.range(0, siteCount)
                        .anyMatch(site -> countRetirements(state.getData().getSiteState(site))
                                > countRetirements(earlierData.getSiteState(site)));
    }

    /** Returns the incarnation with which a restore starts every site. */
    public int chooseIncarnation(int siteCount) throws CorruptDataException {
        ReferenceData data = computeData(siteCount);
        return INCARNATION_STEP
                + IntStream.range(0, siteCount)
                        .map(site -> data.getSiteState(site).incarnation())
                        .max()
                        .orElseThrow();
    }

    /**
     * Appends the changes of a restore: every site is retired and replaced, and a close halts the venue and ends its
     * postings.
     */
    public ChangeHistory withRestore(int siteCount, int incarnation, long wallNanos, RandomGenerator random)
            throws CorruptDataException {
        ReferenceState state = applyChanges(siteCount, random);
        ChangeSet restore = new ChangeSet(state, random);
        restore.setAuthor(Invocation.NO_OPERATOR, wallNanos, /* site= */ 0);
        state.getData().getSettings().keySet().stream()
                .filter(key -> key.startsWith("retirement."))
                .forEach(key -> restore.putSetting(key, ""));
        for (int site = 0; site < siteCount; site++) {
            restore.setSiteState(site, new SiteState(incarnation - 1, /* retired= */ true));
            restore.setSiteState(site, new SiteState(incarnation, /* retired= */ false));
        }
        var _ = restore.closeVenue(/* cancelPostings= */ true, "restore:" + incarnation, EntryWriter.MAX_RULES_VERSION);
        return new ChangeHistory(
                Stream.concat(changes.stream(), restore.getChanges().stream()).toList());
    }

    /** Returns the log of a new control group of {@code site}, whose first change names the installation. */
    public ChangeHistory withInstallation(int site, RandomGenerator random) {
        ChangeSet first = new ChangeSet(createState(1), random);
        first.foundSite(site);
        return new ChangeHistory(
                Stream.concat(first.getChanges().stream(), changes.stream()).toList());
    }

    /** Applies them as a new installation does, because one that they retire would stop at that order. */
    private ReferenceState applyChanges(int siteCount, RandomGenerator random) throws CorruptDataException {
        ReferenceState state = createState(siteCount);
        withInstallation(0, random).changes.forEach(state::applyChange);
        if (state.isBlocked()) {
            throw new CorruptDataException("a control change needs a newer release");
        }
        return state;
    }

    private static int countRetirements(SiteState state) {
        return state.incarnation() + (state.retired() ? 1 : 0);
    }

    private static ReferenceState createState(int siteCount) {
        return new ReferenceState(
                ReferenceData.createInitial(siteCount, SecretHash.hashSecret("not part of a backup")));
    }
}
