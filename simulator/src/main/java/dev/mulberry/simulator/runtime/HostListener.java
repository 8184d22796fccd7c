package dev.mulberry.simulator.runtime;

/** Observes the life cycle of the machines. */
public interface HostListener {
    default void onBootstrap(SimulatedNode node) {}

    /** Reports a reboot, a new host, or a start on a log that lacks synced batches. */
    default void onContinuityLost(SimulatedNode node) {}

    /** Precedes {@link #onContinuityLost} for the new host. */
    default void onHostReplaced(SimulatedNode node, ReplacedHost host) {}

    default void onProcessStarting(SimulatedNode node) {}

    default void onProcessStarted(SimulatedNode node) {}

    /** Is called while the process still runs. */
    default void onProcessEnding(SimulatedNode node) {}
}
