package dev.mulberry.server.monitoring;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.server.loop.BusyShareMeter;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs when a node becomes saturated or starts to import a backlog, and when that ends. */
public final class LoadLogger {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadLogger.class);
    private static final double SATURATED_SHARE = 0.95;
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext node;
    private final BusyShareMeter meter;
    private long nextCheckNanos;
    private boolean saturated;
    private boolean catchingUp;

    public LoadLogger(NodeContext node, BusyShareMeter meter) {
        this.node = node;
        this.meter = meter;
    }

    public void logChanges(long nowNanos) {
        if (nowNanos < nextCheckNanos) {
            return;
        }
        nextCheckNanos = nowNanos + INTERVAL_NANOS;
        if (saturated != (meter.measureMaxBusyShare(nowNanos) > SATURATED_SHARE)) {
            saturated = !saturated;
            LOGGER.atLevel(saturated ? Level.WARN : Level.INFO)
                    .log(
                            saturated
                                    ? "a thread of the order path is saturated, so requests are delayed"
                                    : "no thread is saturated");
        }
        if (catchingUp != node.getHealth().isCatchingUp(nowNanos)) {
            catchingUp = !catchingUp;
            LOGGER.info(catchingUp ? "importing another site's backlog" : "no backlog is being imported");
        }
    }
}
