package dev.mulberry.node.runtime;

/** The parts of the order path whose durations a loop records. */
public enum Stage {
    /** Work: reading and decoding one iteration's input. */
    RECEIVE,
    /** Work: polling the shards' services and turning their commands into entries. */
    PROPOSE,
    /** Work: passing entries to the write-ahead log, and sending them and acknowledgements to the peers. */
    REPLICATE,
    /** Work: applying the entries that clients await, and sending their events to the gateways. */
    ANSWER,
    /** Work: applying imports and the entries of followers. */
    APPLY,
    /** Work: statuses, health checks and the start of a checkpoint. */
    MAINTAIN,
    /** Latency, on a gateway loop: from the arrival of an order that fills at once until its fill is reported. */
    LOCAL_FILL,
    /** Latency: from the arrival of an entry's first request until the entry is proposed. */
    PROPOSAL_WAIT,
    /** Latency: from the proposal of an entry that a client awaits until it is applied. */
    COMMIT_WAIT;

    /** Returns whether this is a part of one iteration, as opposed to a latency. */
    public boolean isWork() {
        return compareTo(LOCAL_FILL) < 0;
    }
}
