package dev.mulberry.testbed.attribution;

import java.util.ArrayList;
import java.util.List;

/** Divides an interval among delays. Each instant goes to the first timeline that has a delay then. */
final class Coverage {
    /** {@code role} is the part that the delay's thread has on the fill's path. */
    record Share(String role, Delay delay, long nanos) {
        String getCause() {
            return role + ":" + delay.getState();
        }
    }

    private record Interval(long startNanos, long endNanos) {}

    private final List<Share> shares = new ArrayList<>();
    private List<Interval> gaps;

    Coverage(long startNanos, long endNanos) {
        gaps = List.of(new Interval(startNanos, endNanos));
    }

    Coverage copy() {
        Coverage copy = new Coverage(0, 0);
        copy.gaps = gaps;
        copy.shares.addAll(shares);
        return copy;
    }

    Coverage addTimeline(String role, Timeline timeline) {
        List<Interval> remainingGaps = new ArrayList<>();
        for (Interval gap : gaps) {
            long cursorNanos = gap.startNanos();
            for (Delay delay : timeline.findDelays(gap.startNanos(), gap.endNanos())) {
                long startNanos = Math.max(cursorNanos, delay.getEvent().startNs());
                long endNanos = Math.min(gap.endNanos(), delay.getEvent().getEndNanos());
                if (endNanos > startNanos) {
                    addGap(remainingGaps, cursorNanos, startNanos);
                    shares.add(new Share(role, delay, endNanos - startNanos));
                    cursorNanos = endNanos;
                }
            }
            addGap(remainingGaps, cursorNanos, gap.endNanos());
        }
        gaps = remainingGaps;
        return this;
    }

    List<Share> getShares() {
        return shares;
    }

    long getUncoveredNanos() {
        long totalNanos = 0;
        for (Interval gap : gaps) {
            totalNanos += gap.endNanos() - gap.startNanos();
        }
        return totalNanos;
    }

    private static void addGap(List<Interval> intervals, long startNanos, long endNanos) {
        if (endNanos > startNanos) {
            intervals.add(new Interval(startNanos, endNanos));
        }
    }
}
