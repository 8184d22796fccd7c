package dev.mulberry.engine;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.WorkBudget;

/**
 * Sizes the {@link WorkBudget} of each entry. For entries of earlier rules it counts steps instead. Not part of the
 * state.
 */
final class EntryBudget {
    private static final int STEPS_PER_ENTRY = 192;
    private static final int STEPS_PER_COMMAND = 4;

    /** Covers a step that logs an event. */
    private static final long GRANTED_ROWS_PER_STEP = WorkBudget.ROWS_PER_STEP + WorkBudget.ROWS_PER_EVENT;

    private final ShardState state;
    private final WorkBudget budget;
    private int remainingStepCount;
    private int inputCount;

    EntryBudget(ShardState state) {
        this.state = state;
        budget = state.budget();
    }

    void beginEntry() {
        inputCount = 0;
        remainingStepCount = STEPS_PER_ENTRY;
        budget.reset(STEPS_PER_ENTRY * GRANTED_ROWS_PER_STEP);
    }

    void addCommand() {
        inputCount++;
        grantSteps(STEPS_PER_COMMAND);
    }

    void addImportedEvents(int eventCount) {
        inputCount += eventCount;
        grantSteps(eventCount);
    }

    /** Leaves the next kind of work {@code stepCount} steps, whatever the earlier kinds have spent. */
    void ensureSteps(int stepCount) {
        budget.ensureRows(stepCount * GRANTED_ROWS_PER_STEP);
    }

    void spendSteps(int stepCount) {
        remainingStepCount -= stepCount;
        budget.spendRows((long) stepCount * WorkBudget.ROWS_PER_STEP);
    }

    boolean isExhausted() {
        return state.hasRowBudget() ? budget.isExhausted() : remainingStepCount <= 0;
    }

    int getInputCount() {
        return inputCount;
    }

    private void grantSteps(int stepCount) {
        remainingStepCount += stepCount;
        budget.grantRows(stepCount * GRANTED_ROWS_PER_STEP);
    }
}
