package dev.mulberry.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * The POSIX {@code execv} call. A node's JVM options are in the cluster file, which takes a JVM to read. Replacing that
 * JVM, instead of starting a child, keeps the process id, so signals and service managers reach the node itself.
 */
public final class ProcessImage {
    private ProcessImage() {}

    /** Replaces this process with {@code command}, whose first element is an absolute path. Never returns normally. */
    public static void replaceProcess(List<String> command) throws IOException {
        Linker linker = Linker.nativeLinker();
        MethodHandle execv = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("execv"), FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        Throwable cause = null;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
            for (int index = 0; index < command.size(); index++) {
                arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
            }
            execv.invoke(arguments.getAtIndex(ADDRESS, 0), arguments);
        } catch (Throwable failure) {
            cause = failure;
        }
        throw new IOException("cannot execute " + command.getFirst(), cause);
    }
}
