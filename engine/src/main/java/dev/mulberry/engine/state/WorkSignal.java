package dev.mulberry.engine.state;

/**
 * Is raised whenever one of a set of {@link RowQueue}s and {@link RowScan}s gets work. Their owner clears it once all
 * are idle, and then reads this one object instead of each of them. It is not part of the state.
 */
public final class WorkSignal {
    private boolean raised = true;

    WorkSignal() {}

    public boolean isRaised() {
        return raised;
    }

    public void clear() {
        raised = false;
    }

    void raise() {
        raised = true;
    }
}
