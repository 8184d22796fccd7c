package dev.mulberry.protocol;

/**
 * The peer sent bytes that are not a valid frame. The stream cannot be resynchronized, so the connection must close.
 */
public final class MalformedFrameException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedFrameException(String message) {
        super(message);
    }
}
