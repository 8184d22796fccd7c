package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.DiskSpaceState;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.ShardHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Describes the gaps of a replica's history to the operator. */
final class GapReporter {
    private final int group;
    private final ReplicaHistory history;
    private final LogStartSurvey startSurvey;
    private final CoverageSurvey survey;
    private final ArchiveRequester archiveRequester;
    private final DiskSpaceState disk;

    GapReporter(
            int group,
            ReplicaHistory history,
            LogStartSurvey startSurvey,
            CoverageSurvey survey,
            ArchiveRequester archiveRequester,
            DiskSpaceState disk) {
        this.survey = survey;
        this.archiveRequester = archiveRequester;
        this.disk = disk;
        this.group = group;
        this.history = history;
        this.startSurvey = startSurvey;
    }

    /**
     * Returns the cause and the remedy of one gap, if there is one that an operator should know of. Damage comes first.
     */
    Optional<StorageFault> describeGap() {
        if (!history.hasGaps()) {
            return Optional.empty();
        }
        return IntStream.range(0, history.getOriginCount())
                .boxed()
                .flatMap(origin -> history.getFiles().getLog(origin).getGaps().stream()
                        .flatMap(gap -> describeGap(origin, gap).stream()))
                .min(Comparator.comparing(StorageFault::kind));
    }

    private Optional<StorageFault> describeGap(int origin, HistoryGap gap) {
        String events = "events " + gap.getFirstIndex() + " to " + gap.last().index() + " of "
                + ShardHistory.formatDirectory(group, origin);
        if (gap.cause() == HistoryGap.Cause.DAMAGED) {
            return describeDamage(origin, events)
                    .map(description -> new StorageFault(StorageFault.Kind.HISTORY_DAMAGED, description));
        }
        if (archiveRequester.isRefusedByEverySite(HistoryRange.ofGap(origin, gap))) {
            return Optional.of(
                    new StorageFault(
                            StorageFault.Kind.HISTORY_MISSING,
                            events
                                    + " are missing, and no other node or site supplies them. Copy their files into archive/ of this node, from an archive or with `mulberry restore --archive`. Or set history_retention_hours for this node, which skips them once they are that old."));
        }
        boolean isInherited = gap.cause() == HistoryGap.Cause.INHERITED;
        String remedy = isInherited
                ? "read older history at another site, and keep that site's disks."
                : "replace no other disk of the site.";
        return Optional.of(new StorageFault(
                StorageFault.Kind.HISTORY_INCOMPLETE,
                events + " precede the snapshot that " + (isInherited ? "its site" : "it") + " started from, and "
                        + describeFetch() + ". Until it has them, " + remedy));
    }

    private String describeFetch() {
        if (disk.getSpareBytes() <= 0) {
            return "its disk has no space for them. Free or add space";
        }
        List<String> silentNames =
                survey.listSilentMembers().stream().map(NodeId::formatName).toList();
        return silentNames.isEmpty()
                ? "it is fetching them"
                : "it is fetching them, without an answer from " + String.join(" and ", silentNames)
                        + ". Start each such node, on an empty data directory if its disk is lost";
    }

    private Optional<String> describeDamage(int origin, String events) {
        if (!history.getFiles().getLog(origin).isStartUnknown()) {
            return Optional.of(
                    events
                            + " are damaged or missing, and it fetches them from its peers. If this lasts, no running peer has them: start the other nodes, or restore the file from a backup.");
        }
        List<String> awaitedNames = startSurvey.listUnresponsivePeers(origin).stream()
                .map(NodeId::formatName)
                .toList();
        return awaitedNames.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        events
                                + " were archived by an earlier release or are missing, and history_retention_hours does not cover them. It waits for "
                                + String.join(" and ", awaitedNames)
                                + ", which may hold the only copy. Start each such node or, if it is lost, start it on an empty data directory or run `mulberry node remove` for it.");
    }
}
