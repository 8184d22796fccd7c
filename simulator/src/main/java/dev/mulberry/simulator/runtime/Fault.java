package dev.mulberry.simulator.runtime;

/** An injected fault that is still in effect. */
@FunctionalInterface
public interface Fault {
    /** Ends the fault. */
    void heal();
}
