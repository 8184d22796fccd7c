package dev.mulberry.transport;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The functions of AES-128-GCM in the system's OpenSSL 3, as its manual page provider-cipher(7) defines them. The EVP
 * functions that wrap them cost 0.4 µs more per record. As fields of a constant record, the handles compile to direct
 * calls.
 */
record CipherFunctions(
        MethodHandle createContext,
        MethodHandle freeContext,
        MethodHandle startEncryption,
        MethodHandle startDecryption,
        MethodHandle update,
        MethodHandle finish,
        MethodHandle readParameters) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CipherFunctions.class);

    private static final String LIBRARY_NAME = "libcrypto.so.3";
    private static final String ALGORITHM_NAME = "AES-128-GCM";

    /** On Java 22 and 23 a foreign call would print a warning that Netty's libraries do not cause. */
    private static final int MIN_JAVA_VERSION = 24;

    // From openssl/core_dispatch.h.
    private static final int OSSL_OP_CIPHER = 2;
    private static final int OSSL_FUNC_CIPHER_NEWCTX = 1;
    private static final int OSSL_FUNC_CIPHER_ENCRYPT_INIT = 2;
    private static final int OSSL_FUNC_CIPHER_DECRYPT_INIT = 3;
    private static final int OSSL_FUNC_CIPHER_UPDATE = 4;
    private static final int OSSL_FUNC_CIPHER_FINAL = 5;
    private static final int OSSL_FUNC_CIPHER_FREECTX = 7;
    private static final int OSSL_FUNC_CIPHER_GET_CTX_PARAMS = 10;

    // The layouts of OSSL_ALGORITHM and OSSL_DISPATCH.
    private static final int ALGORITHM_BYTES = 32;
    private static final int IMPLEMENTATION_OFFSET = 16;
    private static final int DISPATCH_BYTES = 16;
    private static final int FUNCTION_OFFSET = 8;

    /** An output parameter and the algorithm's name. */
    private static final UnsafeBuffer ARGUMENTS = new UnsafeBuffer(ByteBuffer.allocateDirect(32));

    /** Null where the library cannot be used. BoringSSL then protects all records. */
    static final @Nullable CipherFunctions INSTANCE = tryLoadFunctions();

    private static @Nullable CipherFunctions tryLoadFunctions() {
        if (Runtime.version().feature() < MIN_JAVA_VERSION) {
            return null;
        }
        try {
            return loadFunctions(new ForeignLibrary(LIBRARY_NAME));
        } catch (Throwable e) {
            LOGGER.debug("Cannot use {} of {}", ALGORITHM_NAME, LIBRARY_NAME, e);
            return null;
        }
    }

    private static CipherFunctions loadFunctions(ForeignLibrary library) throws Throwable {
        int nameOffset = Long.BYTES;
        ARGUMENTS.putStringWithoutLengthAscii(nameOffset, ALGORITHM_NAME);
        // The fetch applies the system's OpenSSL configuration. The cipher is never freed, so its provider stays
        // loaded.
        long cipher = callForPointer(library, "EVP_CIPHER_fetch", 0L, ARGUMENTS.addressOffset() + nameOffset, 0L);
        long provider = callForPointer(library, "EVP_CIPHER_get0_provider", cipher);
        long algorithm = callForPointer(
                library, "OSSL_PROVIDER_query_operation", provider, (long) OSSL_OP_CIPHER, ARGUMENTS.addressOffset());
        while (!isRequiredAlgorithm(readPointer(algorithm))) {
            algorithm += ALGORITHM_BYTES;
        }
        Map<Integer, Long> addressesById = new HashMap<>();
        for (UnsafeBuffer entry = new UnsafeBuffer(readPointer(algorithm + IMPLEMENTATION_OFFSET), DISPATCH_BYTES);
                entry.getInt(0) != 0;
                entry.wrap(entry.addressOffset() + DISPATCH_BYTES, DISPATCH_BYTES)) {
            addressesById.put(entry.getInt(0), entry.getLong(FUNCTION_OFFSET));
        }
        return new CipherFunctions(
                linkFunction(addressesById, OSSL_FUNC_CIPHER_NEWCTX, long.class, 1)
                        .asType(methodType(long.class, Long.class))
                        .bindTo(callForPointer(library, "OSSL_PROVIDER_get0_provider_ctx", provider)),
                linkFunction(addressesById, OSSL_FUNC_CIPHER_FREECTX, void.class, 1),
                linkFunction(addressesById, OSSL_FUNC_CIPHER_ENCRYPT_INIT, int.class, 6),
                linkFunction(addressesById, OSSL_FUNC_CIPHER_DECRYPT_INIT, int.class, 6),
                linkFunction(addressesById, OSSL_FUNC_CIPHER_UPDATE, int.class, 6),
                linkFunction(addressesById, OSSL_FUNC_CIPHER_FINAL, int.class, 4),
                linkFunction(addressesById, OSSL_FUNC_CIPHER_GET_CTX_PARAMS, int.class, 2));
    }

    /**
     * {@code namesAddress} points to an algorithm's names, which colons separate, and is 0 after the last algorithm.
     */
    private static boolean isRequiredAlgorithm(long namesAddress) throws NoSuchMethodException {
        if (namesAddress == 0) {
            throw new NoSuchMethodException("the provider does not list " + ALGORITHM_NAME);
        }
        String expectedPrefix = ALGORITHM_NAME + ":";
        UnsafeBuffer names = new UnsafeBuffer(namesAddress, expectedPrefix.length());
        // The comparison ends at the first difference, so it never passes the terminator of a shorter string.
        int index = 0;
        while (index < expectedPrefix.length() && names.getByte(index) == expectedPrefix.charAt(index)) {
            index++;
        }
        return index == expectedPrefix.length();
    }

    private static long callForPointer(ForeignLibrary library, String symbol, Object... arguments) throws Throwable {
        long pointer = (long) library.linkSymbol(symbol, createType(long.class, arguments.length))
                .invokeWithArguments(arguments);
        if (pointer == 0) {
            throw new IllegalStateException(symbol + " returned NULL");
        }
        return pointer;
    }

    private static MethodHandle linkFunction(
            Map<Integer, Long> addressesById, int functionId, Class<?> returnType, int parameterCount)
            throws ReflectiveOperationException {
        long address = Objects.requireNonNull(addressesById.get(functionId), "no cipher function " + functionId);
        return ForeignLibrary.linkAddress(address, createType(returnType, parameterCount));
    }

    private static MethodType createType(Class<?> returnType, int parameterCount) {
        return methodType(returnType, Collections.<Class<?>>nCopies(parameterCount, long.class));
    }

    private static long readPointer(long address) {
        return new UnsafeBuffer(address, Long.BYTES).getLong(0);
    }
}
