package dev.mulberry.server.loop;

/** Receives the errors after which a node must not continue: a failed write or sync, or a broken invariant. */
@FunctionalInterface
public interface FailureHandler {
    /** Called on the thread that failed, which does no further work. */
    void onFailure(Throwable failure);
}
