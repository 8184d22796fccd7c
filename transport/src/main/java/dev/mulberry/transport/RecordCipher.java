package dev.mulberry.transport;

import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One thread's OpenSSL context for AES-128-GCM. It gets a new key for each record: expanding a key takes less time than
 * the cache misses on an expanded one per connection. See journal/decisions/tls-records.md.
 *
 * <p>A record is its header, which is the associated data, its ciphertext and its tag. Callers check the bounds of all
 * addresses.
 */
final class RecordCipher {
    static final int KEY_BYTES = 16;
    static final int NONCE_BYTES = 12;
    static final int HEADER_BYTES = 5;
    static final int TAG_BYTES = 16;

    private static final CipherFunctions FUNCTIONS = Objects.requireNonNull(CipherFunctions.INSTANCE);
    private static final Cleaner CLEANER = Cleaner.create();

    // The layout of the arguments.
    private static final int KEY_OFFSET = 0;
    private static final int NONCE_OFFSET = 16;
    private static final int OUTPUT_LENGTH_OFFSET = 32;
    private static final int TAG_NAME_OFFSET = 40;
    private static final int PARAMETERS_OFFSET = 48;

    // The layout of OSSL_PARAM. An array of them ends with one whose name is NULL.
    private static final int PARAMETER_TYPE_OFFSET = 8;
    private static final int PARAMETER_DATA_OFFSET = 16;
    private static final int PARAMETER_SIZE_OFFSET = 24;
    private static final int PARAMETER_BYTES = 40;
    private static final int OSSL_PARAM_OCTET_STRING = 5;

    private final UnsafeBuffer arguments =
            new UnsafeBuffer(ByteBuffer.allocateDirect(PARAMETERS_OFFSET + 2 * PARAMETER_BYTES));
    private final long keyAddress = arguments.addressOffset() + KEY_OFFSET;
    private final long nonceAddress = arguments.addressOffset() + NONCE_OFFSET;
    private final long outputLengthAddress = arguments.addressOffset() + OUTPUT_LENGTH_OFFSET;
    private final long parametersAddress = arguments.addressOffset() + PARAMETERS_OFFSET;
    private final long context = createContext();

    RecordCipher() {
        arguments.putStringWithoutLengthAscii(TAG_NAME_OFFSET, "tag");
        arguments.putLong(PARAMETERS_OFFSET, arguments.addressOffset() + TAG_NAME_OFFSET);
        arguments.putInt(PARAMETERS_OFFSET + PARAMETER_TYPE_OFFSET, OSSL_PARAM_OCTET_STRING);
        arguments.putLong(PARAMETERS_OFFSET + PARAMETER_SIZE_OFFSET, TAG_BYTES);
        long ownedContext = context;
        CLEANER.register(this, () -> freeContext(ownedContext));
    }

    /** Sets the key and the nonce of the next record, as big-endian words. */
    void setKey(long keyHigh, long keyLow, int nonceHigh, long nonceLow) {
        arguments.putLong(KEY_OFFSET, keyHigh, ByteOrder.BIG_ENDIAN);
        arguments.putLong(KEY_OFFSET + Long.BYTES, keyLow, ByteOrder.BIG_ENDIAN);
        arguments.putInt(NONCE_OFFSET, nonceHigh, ByteOrder.BIG_ENDIAN);
        arguments.putLong(NONCE_OFFSET + Integer.BYTES, nonceLow, ByteOrder.BIG_ENDIAN);
    }

    /** Encrypts in place the {@code length} bytes after the header at {@code recordAddress}, and appends the tag. */
    void encryptRecord(long recordAddress, int length) {
        long bodyAddress = recordAddress + HEADER_BYTES;
        arguments.putLong(PARAMETERS_OFFSET + PARAMETER_DATA_OFFSET, bodyAddress + length);
        boolean succeeded;
        try {
            int started = (int) FUNCTIONS
                    .startEncryption()
                    .invokeExact(context, keyAddress, (long) KEY_BYTES, nonceAddress, (long) NONCE_BYTES, 0L);
            succeeded = started == 1
                    && transformRecord(recordAddress, length, bodyAddress)
                    && (int) FUNCTIONS.readParameters().invokeExact(context, parametersAddress) == 1;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call OpenSSL", e);
        }
        if (!succeeded) {
            throw new IllegalStateException("OpenSSL failed to encrypt a record of " + length + " bytes");
        }
    }

    /**
     * Decrypts the {@code length} bytes between the header at {@code recordAddress} and the tag. Returns false, and
     * leaves arbitrary bytes at {@code outputAddress}, if the record is not authentic.
     */
    boolean decryptRecord(long recordAddress, int length, long outputAddress) {
        arguments.putLong(PARAMETERS_OFFSET + PARAMETER_DATA_OFFSET, recordAddress + HEADER_BYTES + length);
        try {
            int started = (int) FUNCTIONS
                    .startDecryption()
                    .invokeExact(
                            context, keyAddress, (long) KEY_BYTES, nonceAddress, (long) NONCE_BYTES, parametersAddress);
            return started == 1 && transformRecord(recordAddress, length, outputAddress);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call OpenSSL", e);
        }
    }

    /** An update without an output takes the associated data. In a decryption, the last call verifies the tag. */
    private boolean transformRecord(long recordAddress, int length, long outputAddress) throws Throwable {
        return updateContext(recordAddress, HEADER_BYTES, 0)
                && updateContext(recordAddress + HEADER_BYTES, length, outputAddress)
                && (int) FUNCTIONS.finish().invokeExact(context, outputAddress + length, outputLengthAddress, 0L) == 1;
    }

    private boolean updateContext(long inputAddress, long length, long outputAddress) throws Throwable {
        int result = (int) FUNCTIONS
                .update()
                .invokeExact(context, outputAddress, outputLengthAddress, length, inputAddress, length);
        return result == 1;
    }

    private static long createContext() {
        long newContext;
        try {
            newContext = (long) FUNCTIONS.createContext().invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call OpenSSL", e);
        }
        if (newContext == 0) {
            throw new IllegalStateException("OpenSSL failed to create a cipher context");
        }
        return newContext;
    }

    private static void freeContext(long ownedContext) {
        try {
            FUNCTIONS.freeContext().invokeExact(ownedContext);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call OpenSSL", e);
        }
    }
}
