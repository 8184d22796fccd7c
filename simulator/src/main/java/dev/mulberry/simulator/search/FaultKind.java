package dev.mulberry.simulator.search;

import dev.mulberry.simulator.runtime.Fault;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One kind of random fault.
 *
 * @param injector starts the fault, or returns null if it is not allowed in the current state
 */
record FaultKind(String name, Supplier<@Nullable Fault> injector) {
    /** The result of a fault that is over at once. */
    static final Fault INSTANTANEOUS = () -> {};
}
