package dev.mulberry.fix.order;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The part of a {@link Session} that order entry uses. A test implements it to control the time and the order of
 * answers.
 */
public interface VenueSession {
    LogonDetails getLogon();

    /** Ids are times in microseconds, so they also give a request's age. */
    long nextRequestId();

    /** {@code age} counts towards the request timeout. */
    void send(Request request, Duration age);

    void repeatMassCancel(MassCancel massCancel);

    CompletableFuture<List<Report>> getRequestStatus(Instrument instrument, long requestId);

    CompletableFuture<List<PostingQuota>> getQuota(Instrument instrument);

    CompletableFuture<List<Integer>> getPendingSites(EventId event);

    static VenueSession of(Session session) {
        return new VenueSession() {
            @Override
            public LogonDetails getLogon() {
                return session.getLogon();
            }

            @Override
            public long nextRequestId() {
                return session.nextRequestId();
            }

            @Override
            public void send(Request request, Duration age) {
                session.sendWithAge(request, age);
            }

            @Override
            public void repeatMassCancel(MassCancel massCancel) {
                session.repeatMassCancel(massCancel, Duration.ZERO);
            }

            @Override
            public CompletableFuture<List<Report>> getRequestStatus(Instrument instrument, long requestId) {
                return session.getRequestStatus(instrument, requestId);
            }

            @Override
            public CompletableFuture<List<PostingQuota>> getQuota(Instrument instrument) {
                return session.getQuota(instrument);
            }

            @Override
            public CompletableFuture<List<Integer>> getPendingSites(EventId event) {
                return session.getPendingSites(event);
            }
        };
    }
}
