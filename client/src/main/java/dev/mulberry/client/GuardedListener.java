package dev.mulberry.client;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs whatever the application's listener throws. A session calls it in the middle of state changes, which an
 * exception must not interrupt. The two calls that follow every fill use no lambda, so that they allocate nothing.
 */
final class GuardedListener implements SessionListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedListener.class);

    private final SessionListener delegate;

    GuardedListener(SessionListener delegate) {
        this.delegate = delegate;
    }

    static void runCallback(String callbackName, Runnable callback) {
        try {
            callback.run();
        } catch (Throwable failure) {
            logFailure(callbackName, failure);
        }
    }

    @Override
    public void onEncodedReport(ExecutionReportDecoder report) {
        try {
            delegate.onEncodedReport(report);
        } catch (Throwable failure) {
            logFailure("onEncodedReport", failure);
        }
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        try {
            delegate.onConfirmed(shard, origin, position);
        } catch (Throwable failure) {
            logFailure("onConfirmed", failure);
        }
    }

    @Override
    public void onEncodedRepeatedAnswer(ExecutionReportDecoder report) {
        runCallback("onEncodedRepeatedAnswer", () -> delegate.onEncodedRepeatedAnswer(report));
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        runCallback("onRejected", () -> delegate.onRejected(request, reason, detail));
    }

    @Override
    public void onMassCancelAccepted(Request request, boolean repeated) {
        runCallback("onMassCancelAccepted", () -> delegate.onMassCancelAccepted(request, repeated));
    }

    @Override
    public void onCancelRelayed(Request cancel, int site) {
        runCallback("onCancelRelayed", () -> delegate.onCancelRelayed(cancel, site));
    }

    @Override
    public void onCancelRepeatAbandoned(Request cancel) {
        runCallback("onCancelRepeatAbandoned", () -> delegate.onCancelRepeatAbandoned(cancel));
    }

    @Override
    public void onFillBusted(FillBust bust) {
        runCallback("onFillBusted", () -> delegate.onFillBusted(bust));
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        runCallback("onHistoryLost", () -> delegate.onHistoryLost(lastSurvivor));
    }

    @Override
    public void onSiteReachabilityChanged(int site, boolean reachable) {
        runCallback("onSiteReachabilityChanged", () -> delegate.onSiteReachabilityChanged(site, reachable));
    }

    @Override
    public void onConnected(LogonDetails logon) {
        runCallback("onConnected", () -> delegate.onConnected(logon));
    }

    @Override
    public void onDisconnected(MulberryException cause) {
        runCallback("onDisconnected", () -> delegate.onDisconnected(cause));
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        runCallback("onClosed", () -> delegate.onClosed(cause));
    }

    private static void logFailure(String callbackName, Throwable failure) {
        LOGGER.error("The application's {} failed; the session continues", callbackName, failure);
    }
}
