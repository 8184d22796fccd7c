package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A function of the C library on 64-bit Linux that takes integers or addresses, and returns -1 on failure. Unlike
 * {@link Posix#callFunction}, it is linked once and reports {@code errno}. Used by one thread at a time.
 */
final class LibcFunction {
    /** The calling conventions let a function ignore surplus arguments, so one signature serves all. */
    private static final MethodHandle HANDLE = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"),
                    Linker.Option.firstVariadicArg(1));

    private final MemorySegment callState = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    private final MemorySegment address;
    private final String description;

    /** {@code description} names the call in error messages. */
    LibcFunction(String name, String description) {
        address = Linker.nativeLinker().defaultLookup().findOrThrow(name);
        this.description = description;
    }

    /** Calls a function that returns an {@code int}. */
    int callInt(long first, long second, long third) throws IOException {
        int result = (int) invokeHandle(first, second, third, 0, 0, 0);
        return (int) checkResult(result);
    }

    /** Calls a function that returns a {@code long} or an address. */
    long callLong(long first, long second, long third, long fourth, long fifth, long sixth) throws IOException {
        return checkResult(invokeHandle(first, second, third, fourth, fifth, sixth));
    }

    /** Like {@link #callLong}, but returns a negated {@code errno} on failure. */
    long tryCallLong(long first, long second, long third, long fourth, long fifth, long sixth) {
        long result = invokeHandle(first, second, third, fourth, fifth, sixth);
        return result == -1 ? -callState.get(JAVA_INT, 0) : result;
    }

    private long invokeHandle(long first, long second, long third, long fourth, long fifth, long sixth) {
        try {
            return (long) HANDLE.invokeExact(address, callState, first, second, third, fourth, fifth, sixth);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call " + description, failure);
        }
    }

    private long checkResult(long result) throws IOException {
        if (result == -1) {
            throw new IOException(description + " failed with errno " + callState.get(JAVA_INT, 0));
        }
        return result;
    }
}
