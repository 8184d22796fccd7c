package dev.mulberry.server.loop;

/** Output that accumulates during one iteration of a loop and leaves with one system call at its end. */
public interface PendingOutput {
    void flushOutput();
}
