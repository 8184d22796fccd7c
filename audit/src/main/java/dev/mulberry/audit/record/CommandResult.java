package dev.mulberry.audit.record;

import java.util.List;

/** One run of the {@code mulberry} command, with everything that it printed. */
public record CommandResult(List<String> arguments, int exitStatus, String output) {
    public boolean hasSucceeded() {
        return exitStatus == 0;
    }
}
