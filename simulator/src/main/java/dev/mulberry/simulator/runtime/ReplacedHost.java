package dev.mulberry.simulator.runtime;

/** A frozen host whose node name and address another host has taken. */
public final class ReplacedHost {
    private final NodeProcess process;
    private boolean hasResumed;

    ReplacedHost(NodeProcess process) {
        this.process = process;
    }

    /** Lets the process continue where it was frozen. It reaches its peers, and those that admit it answer it. */
    public void resumeProcess() {
        hasResumed = true;
        process.setPaused(false);
    }

    public boolean hasResumed() {
        return hasResumed;
    }

    public void killProcess() {
        process.terminate();
    }

    public boolean isRunning() {
        return !process.isTerminated();
    }
}
