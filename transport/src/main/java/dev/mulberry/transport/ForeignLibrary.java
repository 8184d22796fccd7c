package dev.mulberry.transport;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.util.Optional;

/**
 * A shared library of the system, called through {@code java.lang.foreign}. That package is reached by reflection,
 * because this module also runs on Java 17. Pointers are passed as {@code long}, so it requires a 64-bit process.
 */
final class ForeignLibrary {
    private final Object symbolLookup;

    /** @throws ReflectiveOperationException if the JVM lacks or denies foreign calls, or cannot load {@code name} */
    ForeignLibrary(String name) throws ReflectiveOperationException {
        Class<?> arenaType = findType("Arena");
        symbolLookup = findType("SymbolLookup")
                .getMethod("libraryLookup", String.class, arenaType)
                .invoke(null, name, arenaType.getMethod("global").invoke(null));
    }

    /** See {@link #linkAddress}. */
    MethodHandle linkSymbol(String symbol, MethodType type) throws ReflectiveOperationException {
        Optional<?> segment = (Optional<?>)
                findType("SymbolLookup").getMethod("find", String.class).invoke(symbolLookup, symbol);
        return linkSegment(segment.orElseThrow(() -> new NoSuchMethodException(symbol)), type);
    }

    /** Returns a handle that calls the function without a thread state transition. The function must be short. */
    static MethodHandle linkAddress(long address, MethodType type) throws ReflectiveOperationException {
        return linkSegment(
                findType("MemorySegment").getMethod("ofAddress", long.class).invoke(null, address), type);
    }

    private static MethodHandle linkSegment(Object segment, MethodType type) throws ReflectiveOperationException {
        Class<?> layoutType = findType("MemoryLayout");
        Class<?> descriptorType = findType("FunctionDescriptor");
        Class<?> optionType = findType("Linker$Option");
        Class<?> linkerType = findType("Linker");
        Object[] parameterLayouts = (Object[]) Array.newInstance(layoutType, type.parameterCount());
        for (int index = 0; index < parameterLayouts.length; index++) {
            parameterLayouts[index] = findLayout(type.parameterType(index));
        }
        Object descriptor = type.returnType() == void.class
                ? descriptorType.getMethod("ofVoid", layoutType.arrayType()).invoke(null, (Object) parameterLayouts)
                : descriptorType
                        .getMethod("of", layoutType, layoutType.arrayType())
                        .invoke(null, findLayout(type.returnType()), parameterLayouts);
        Object[] options = (Object[]) Array.newInstance(optionType, 1);
        options[0] = optionType.getMethod("critical", boolean.class).invoke(null, false);
        return (MethodHandle) linkerType
                .getMethod("downcallHandle", findType("MemorySegment"), descriptorType, optionType.arrayType())
                .invoke(linkerType.getMethod("nativeLinker").invoke(null), segment, descriptor, options);
    }

    private static Object findLayout(Class<?> intOrLong) throws ReflectiveOperationException {
        return findType("ValueLayout")
                .getField(intOrLong == int.class ? "JAVA_INT" : "JAVA_LONG")
                .get(null);
    }

    private static Class<?> findType(String simpleName) throws ClassNotFoundException {
        return Class.forName("java.lang.foreign." + simpleName);
    }
}
