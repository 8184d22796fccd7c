package dev.mulberry.storage;

import java.io.IOException;

/** Stored bytes failed validation. The disk still works, so the caller can fetch the data again from a peer. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        super(message);
    }

    public CorruptDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
