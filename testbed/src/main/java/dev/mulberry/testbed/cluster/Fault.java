package dev.mulberry.testbed.cluster;

import dev.mulberry.node.runtime.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * One action of a fault schedule.
 *
 * @param target a node such as {@code a1}; for a partition or heal, a site ({@code c}), a link ({@code a-b}) or one
 *     direction of a link ({@code a>b})
 * @param value the absolute offset in milliseconds of {@link Kind#CLOCK_OFFSET}, otherwise 0
 */
public record Fault(Kind kind, String target, long value) {
    /** What a fault does. */
    public enum Kind {
        /** Ends the process with SIGKILL. */
        KILL,
        /** Also deletes the continuity record. The next start is attested, unless its disk was restored. */
        REBOOT,
        /** Starts the process, after killing it if it runs. */
        RESTART,
        /** Kills the process if it runs, and empties its data directory. */
        WIPE,
        PAUSE,
        RESUME,
        /** Copies the data directory. A running process is paused during the copy. */
        SAVE_DISK,
        /** Kills the process if it runs, and replaces its data directory with the saved copy. */
        RESTORE_DISK,
        CLOCK_OFFSET,
        /** Stops delivery without closing any connection. */
        PARTITION,
        HEAL;

        /** Returns the spelling in fault schedules, such as {@code save-disk}. */
        public String getLabel() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }

        public boolean isLinkFault() {
            return this == PARTITION || this == HEAL;
        }
    }

    public Fault {
        if (kind.isLinkFault()) {
            var _ = LinkDirection.parseTarget(target);
        } else {
            var _ = NodeId.parseName(target);
        }
    }

    public Fault(Kind kind, String target) {
        this(kind, target, 0);
    }

    /**
     * Parses the columns of one row of a fault schedule.
     *
     * @throws IllegalArgumentException with a message that names the invalid column
     */
    public static Fault parse(String fault, String target, String value) {
        Kind kind = parseKind(fault);
        String normalizedTarget = target.replace(" ", "").toLowerCase(Locale.ROOT);
        if (kind != Kind.CLOCK_OFFSET) {
            return new Fault(kind, normalizedTarget);
        }
        try {
            return new Fault(kind, normalizedTarget, Integer.parseInt(value.strip()));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "the value of clock-offset must be an integer in milliseconds, not '" + value + "'", e);
        }
    }

    /** Returns the directions that a partition or heal affects, and none for other kinds. */
    public List<LinkDirection> getLinkDirections() {
        return kind.isLinkFault() ? LinkDirection.parseTarget(target) : List.of();
    }

    @Override
    public String toString() {
        return kind.getLabel() + " " + target + (kind == Kind.CLOCK_OFFSET ? " " + value : "");
    }

    private static Kind parseKind(String text) {
        String label = text.strip().toLowerCase(Locale.ROOT).replaceAll("[ _]", "-");
        return Arrays.stream(Kind.values())
                .filter(kind -> kind.getLabel().equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("fault '" + text + "' must be one of "
                        + Arrays.stream(Kind.values()).map(Kind::getLabel).toList()));
    }
}
