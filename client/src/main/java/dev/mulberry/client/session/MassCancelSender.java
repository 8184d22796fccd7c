package dev.mulberry.client.session;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.AcceptedMassCancels.Acceptance;
import dev.mulberry.client.session.PendingRequest.IdSource;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.Protocol;
import java.util.List;
import java.util.Objects;

/**
 * Writes the copies of a session's mass cancels. Only the first copy that reaches a site has an effect there, so each
 * copy is preceded by the names of the earlier requests that may arrive after that one. See {@link SentNames}.
 */
final class MassCancelSender {
    /** The values of {@code MassCancel.ageMillis}. */
    private static final long FIRST_COPY = 0;

    private static final long RESEND = -1;
    private static final long REPEAT_OF_ACCEPTED = 1;

    /** What the copies of one mass cancel carry. */
    static final class Copies {
        final long senderId;

        /** Whether the application has said that another session may have created the mass cancel. */
        final boolean isForeign;

        /** The last copy was not marked as a resend, so it is refused if a relayed copy overtakes it. */
        private boolean sentAsFirstCopy;

        /** A relayed copy may have overtaken a request that the last copy did not name. */
        private boolean lacksNames;

        /** The names of the last copy. */
        private SentNames.Batch names = new SentNames.Batch();

        Copies(long senderId, boolean isForeign) {
            this.isForeign = isForeign;
            this.senderId = senderId;
        }

        boolean wasSentAsFirstCopy() {
            return sentAsFirstCopy;
        }

        void onRefused() {
            names.onRefused();
        }

        /**
         * Records the acceptance of the last copy, and returns whether the site has applied every name that it needs.
         */
        boolean onAccepted() {
            return names.onAccepted() && !lacksNames;
        }
    }

    private final AcceptedMassCancels accepted = new AcceptedMassCancels();
    private final SentNames sentNames = new SentNames();
    private final long senderId;
    private final UncertainRequests uncertainRequests;

    /**
     * The requests that the application may have sent before. A resent mass cancel may have run between their copies.
     */
    private final UncertainRequests resentRequests;

    private final ResendDetector resendDetector;
    private long highestMassCancelId;

    MassCancelSender(
            long senderId,
            UncertainRequests uncertainRequests,
            UncertainRequests resentRequests,
            ResendDetector resendDetector) {
        this.senderId = senderId;
        this.uncertainRequests = uncertainRequests;
        this.resendDetector = resendDetector;
        this.resentRequests = resentRequests;
    }

    /** Returns the number of requests that a mass cancel may have to name. */
    int getTargetCount() {
        return uncertainRequests.getCount() + resentRequests.getCount();
    }

    static Copies getCopies(PendingRequest massCancel) {
        return Objects.requireNonNull(massCancel.massCancelCopies);
    }

    /**
     * A shard ignores a sender's lower ids, so a mass cancel gets the sender id only if its id is the highest so far.
     * That of another session keeps the sender that the application has stated.
     */
    long chooseSenderId(MassCancel massCancel) {
        boolean isHighest = massCancel.requestId() > highestMassCancelId;
        highestMassCancelId = Math.max(highestMassCancelId, massCancel.requestId());
        return isHighest && !statesOtherSender(massCancel) ? senderId : findEarlierSenderId(massCancel);
    }

    long getSenderId() {
        return senderId;
    }

    private boolean statesOtherSender(MassCancel massCancel) {
        return massCancel.senderId() != Protocol.NO_SENDER_ID && massCancel.senderId() != senderId;
    }

    private long findEarlierSenderId(MassCancel massCancel) {
        return statesOtherSender(massCancel)
                ? massCancel.senderId()
                : accepted.findAcceptance(massCancel).map(Acceptance::senderId).orElse(Protocol.NO_SENDER_ID);
    }

    /** Records a request that the application may have sent before. */
    void addResentRequest(Request request) {
        resentRequests.addOvertakenRequest(request);
    }

    /** Records the acceptance of a mass cancel in an earlier session, and returns its repeat. */
    PendingRequest addEarlierAcceptance(MassCancel massCancel) {
        highestMassCancelId = Math.max(highestMassCancelId, massCancel.requestId());
        Acceptance acceptance = new Acceptance(massCancel, findEarlierSenderId(massCancel), /* isForeign= */ true);
        accepted.addAcceptance(acceptance);
        return createRepeat(acceptance, IdSource.RESENT);
    }

    /** Records that any site has accepted {@code massCancel}. */
    void addAcceptance(PendingRequest massCancel) {
        Copies copies = getCopies(massCancel);
        accepted.addAcceptance(new Acceptance((MassCancel) massCancel.request, copies.senderId, copies.isForeign));
    }

    /** Records that the session's site has accepted {@code massCancel}, and so has applied its names. */
    void onAccepted(PendingRequest massCancel) {
        uncertainRequests.onMassCancelAccepted(massCancel);
        resentRequests.onMassCancelAccepted(massCancel);
        sentNames.limitSize(getTargetCount());
    }

    List<PendingRequest> createRepeats() {
        return accepted.listAcceptances().stream()
                .map(acceptance -> createRepeat(acceptance, IdSource.CHOSEN))
                .toList();
    }

    /**
     * Records that a copy of {@code massCancel} goes to another site. From there it can reach the session's site before
     * the session's earlier requests do, and the session's own copy then ends those only by name.
     */
    void onRelayed(PendingRequest massCancel, List<PendingRequest> pendingRequests) {
        boolean overtakesRequest = false;
        for (PendingRequest pending : pendingRequests) {
            Instrument instrument = pending.request.instrument();
            if (pending.getId() < massCancel.getId()
                    && pending.submissionNanos <= massCancel.submissionNanos
                    && instrument != null
                    && massCancel.request.coversInstrument(instrument.id())) {
                overtakesRequest |= uncertainRequests.addOvertakenRequest(pending.request);
            }
        }
        for (PendingRequest pending : pendingRequests) {
            if (overtakesRequest && pending.request instanceof MassCancel) {
                getCopies(pending).lacksNames = true;
            }
        }
    }

    /**
     * Has the mass cancels of this relay session name, at all sites, what {@code source} may still start at its own.
     */
    void addRemoteRequests(MassCancelSender source, List<PendingRequest> sourceRequests) {
        uncertainRequests.addAll(source.uncertainRequests);
        for (PendingRequest pending : sourceRequests) {
            if (pending.idSource == IdSource.RESENT && pending.request instanceof MassCancel) {
                uncertainRequests.addAll(source.resentRequests.selectEarlierRequests(pending.request));
            }
        }
        sourceRequests.forEach(pending -> uncertainRequests.addRequest(pending.request));
        uncertainRequests.onSiteChanged();
    }

    void onReport(ExecutionReportDecoder report) {
        uncertainRequests.onReport(report);
        resentRequests.onReport(report);
    }

    void onConnected(int site) {
        sentNames.clear();
        uncertainRequests.onConnected(site);
        resentRequests.onConnected(site);
    }

    void onSiteChanged() {
        uncertainRequests.onSiteChanged();
        resentRequests.onSiteChanged();
    }

    /**
     * Writes the names of {@code massCancels} ahead of resent requests. Their copies follow later, and do not rely on
     * these.
     */
    void writeEarlyNames(List<PendingRequest> massCancels, FrameWriter writer) {
        SentNames earlyNames = new SentNames();
        SentNames.Batch batch = new SentNames.Batch();
        massCancels.forEach(pending -> uncertainRequests.writeWithdrawals(pending, earlyNames, batch, writer));
    }

    /** Writes a copy of {@code massCancel}, which overtakes {@code heldRequests}. */
    void writeCopy(PendingRequest massCancel, List<PendingRequest> heldRequests, FrameWriter writer) {
        heldRequests.forEach(held -> uncertainRequests.addRequest(held.request));
        Copies copies = getCopies(massCancel);
        copies.names = new SentNames.Batch();
        uncertainRequests.writeWithdrawals(massCancel, sentNames, copies.names, writer);
        if (massCancel.idSource == IdSource.RESENT) {
            resentRequests
                    .selectEarlierRequests(massCancel.request)
                    .writeWithdrawals(massCancel, sentNames, copies.names, writer);
        }
        long ageMillis = chooseAgeMillis(massCancel);
        copies.sentAsFirstCopy = ageMillis == FIRST_COPY;
        copies.lacksNames = false;
        Instrument instrument = massCancel.request.instrument();
        writer.endFrame(writer.beginFrame(new MassCancelEncoder())
                .requestId(massCancel.getId())
                .instrumentId(instrument == null ? Protocol.ALL_INSTRUMENTS : instrument.id())
                .ageMillis(ageMillis)
                .senderId(copies.senderId)
                .generated(Protocol.encodeBoolean(massCancel.idSource == IdSource.GENERATED)));
    }

    private long chooseAgeMillis(PendingRequest massCancel) {
        if (massCancel.isRepeatOfAcceptedCancel()
                || accepted.findAcceptance((MassCancel) massCancel.request).isPresent()) {
            return REPEAT_OF_ACCEPTED;
        }
        return massCancel.mayBeResend() || resendDetector.mayHaveRun(massCancel.getId(), massCancel.submissionNanos)
                ? RESEND
                : FIRST_COPY;
    }

    private static PendingRequest createRepeat(Acceptance acceptance, IdSource idSource) {
        PendingRequest repeat = PendingRequest.ofAcceptedCancel(acceptance.massCancel(), idSource);
        repeat.massCancelCopies = new Copies(acceptance.senderId(), acceptance.isForeign());
        return repeat;
    }
}
