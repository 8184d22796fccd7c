package dev.mulberry.audit.check;

import dev.mulberry.audit.record.ArchiveRead;
import java.util.List;

/** Compares the reads of expired history with the same reads before it expired. */
record ArchiveCheck(Findings findings) {
    void checkReads(List<ArchiveRead> reads) {
        findings.verifyRule(
                Rule.OLD_HISTORY_IS_ARCHIVED,
                reads.stream().anyMatch(ArchiveRead::refused),
                () -> "none of " + reads.size() + " reads was refused");
        for (ArchiveRead read : reads) {
            findings.verifyRule(
                    Rule.ARCHIVING_LEAVES_NO_GAP,
                    isContiguous(read),
                    () -> read.kind() + " at site " + read.site() + " served "
                            + read.served().size() + " of " + read.expected().size() + " events, refused="
                            + read.refused());
        }
    }

    private static boolean isContiguous(ArchiveRead read) {
        int missingCount = read.expected().size() - read.served().size();
        boolean mayStartLater = read.kind() == ArchiveRead.Kind.HISTORY_FROM_BEGINNING;
        if (missingCount < 0 || (mayStartLater && read.refused())) {
            return false;
        }
        int startIndex = mayStartLater ? missingCount : 0;
        int endIndex = (read.refused() ? read.served() : read.expected()).size();
        return read.served().equals(read.expected().subList(startIndex, endIndex));
    }
}
