package dev.mulberry.engine;

import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.command.AccountFirmsCommandEncoder;
import dev.mulberry.engine.command.AdvanceFrontierCommandEncoder;
import dev.mulberry.engine.command.AmendCommandEncoder;
import dev.mulberry.engine.command.BeginControlVersionCommandEncoder;
import dev.mulberry.engine.command.BustCommandEncoder;
import dev.mulberry.engine.command.CancelCommandEncoder;
import dev.mulberry.engine.command.CloseCommandEncoder;
import dev.mulberry.engine.command.ConfirmationCommandEncoder;
import dev.mulberry.engine.command.ControlVersionCommandEncoder;
import dev.mulberry.engine.command.DealerRuleCommandEncoder;
import dev.mulberry.engine.command.DisableAccountCommandEncoder;
import dev.mulberry.engine.command.DisconnectTimeoutCommandEncoder;
import dev.mulberry.engine.command.EarlyCancelCommandEncoder;
import dev.mulberry.engine.command.EarlyMassCancelCommandEncoder;
import dev.mulberry.engine.command.FenceVoteCommandEncoder;
import dev.mulberry.engine.command.HaltCommandEncoder;
import dev.mulberry.engine.command.ImportCommandEncoder;
import dev.mulberry.engine.command.InstrumentCommandEncoder;
import dev.mulberry.engine.command.JoinSiteCommandEncoder;
import dev.mulberry.engine.command.MassCancelCommandEncoder;
import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.command.OperatorCancelCommandEncoder;
import dev.mulberry.engine.command.OperatorWatermarkCommandEncoder;
import dev.mulberry.engine.command.OperatorWithdrawalCommandEncoder;
import dev.mulberry.engine.command.OrderCommandEncoder;
import dev.mulberry.engine.command.PolicyCommandEncoder;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.command.PostCommandEncoder;
import dev.mulberry.engine.command.PreOpenCommandEncoder;
import dev.mulberry.engine.command.ProtectionTriggerCommandEncoder;
import dev.mulberry.engine.command.ProxyJoinVoteCommandEncoder;
import dev.mulberry.engine.command.QuoteProtectionCommandEncoder;
import dev.mulberry.engine.command.RequestOptionsEncoder;
import dev.mulberry.engine.command.RetireSiteCommandEncoder;
import dev.mulberry.engine.command.SiteContactCommandEncoder;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Encodes one command at a time, with its SBE header, at offset 0 of a reused buffer. Each method returns the encoded
 * length. {@code commands.xml} describes the commands.
 */
public final class CommandWriter {
    /** The {@code atAllSites} of a withdrawal for which the leader has no room. It leaves only a local tombstone. */
    public static final short REFUSED_WITHDRAWAL = 2;

    public static final int REFUSED_WITHDRAWAL_RULES_VERSION = 6;

    /** In place of the age of a mass cancel, says that its client marks every resend, and has not marked this copy. */
    public static final long AGE_OF_FIRST_COPY = MassCancels.AGE_OF_FIRST_COPY;

    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final PostCommandEncoder postEncoder = new PostCommandEncoder();
    private final AmendCommandEncoder amendEncoder = new AmendCommandEncoder();
    private final OrderCommandEncoder orderEncoder = new OrderCommandEncoder();
    private final RequestOptionsEncoder optionsEncoder = new RequestOptionsEncoder();
    private final CancelCommandEncoder cancelEncoder = new CancelCommandEncoder();
    private final MassCancelCommandEncoder massCancelEncoder = new MassCancelCommandEncoder();
    private final ImportCommandEncoder importEncoder = new ImportCommandEncoder();
    private final HaltCommandEncoder haltEncoder = new HaltCommandEncoder();
    private final DisableAccountCommandEncoder disableAccountEncoder = new DisableAccountCommandEncoder();
    private final PolicyCommandEncoder policyEncoder = new PolicyCommandEncoder();
    private final ControlVersionCommandEncoder controlVersionEncoder = new ControlVersionCommandEncoder();
    private final DisconnectTimeoutCommandEncoder disconnectTimeoutEncoder = new DisconnectTimeoutCommandEncoder();
    private final EarlyCancelCommandEncoder earlyCancelEncoder = new EarlyCancelCommandEncoder();
    private final SiteContactCommandEncoder siteContactEncoder = new SiteContactCommandEncoder();
    private final FenceVoteCommandEncoder fenceVoteEncoder = new FenceVoteCommandEncoder();
    private final RetireSiteCommandEncoder retireSiteEncoder = new RetireSiteCommandEncoder();
    private final JoinSiteCommandEncoder joinSiteEncoder = new JoinSiteCommandEncoder();

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int writePost(
            int accountId,
            long requestId,
            int instrumentId,
            Side side,
            long price,
            long quantity,
            long minQuantity,
            int suspendAfterSilenceMillis) {
        return clearOptions(postEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .requestId(requestId)
                .instrumentId(instrumentId)
                .side(side.value())
                .price(price)
                .quantity(quantity)
                .minQuantity(minQuantity)
                .suspendAfterSilenceMillis(suspendAfterSilenceMillis)
                .replacedRequestId(0)
                .defaultSuspendAfterMillis(0)
                .limit());
    }

    /** Makes the posting that was just written a replacement. */
    public void setReplacedRequestId(long replacedRequestId) {
        postEncoder.replacedRequestId(replacedRequestId);
    }

    /** Sets the suspension timeout that the posting that was just written gets if it has none. */
    public void setDefaultSuspendAfterMillis(int timeoutMillis) {
        postEncoder.defaultSuspendAfterMillis(timeoutMillis);
    }

    public int writeAmend(
            int accountId, long requestId, int instrumentId, long targetRequestId, long price, long quantity) {
        return clearOptions(amendEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .requestId(requestId)
                .instrumentId(instrumentId)
                .targetRequestId(targetRequestId)
                .price(price)
                .quantity(quantity)
                .limit());
    }

    /** Writes an order with the default price protection. */
    public int writeOrder(
            int accountId,
            long requestId,
            int instrumentId,
            Side side,
            TimeInForce timeInForce,
            long price,
            long quantity,
            long minQuantity,
            int quotaWaitMillis) {
        return writeOrder(
                accountId,
                requestId,
                instrumentId,
                side,
                timeInForce,
                price,
                quantity,
                minQuantity,
                quotaWaitMillis,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);
    }

    public int writeOrder(
            int accountId,
            long requestId,
            int instrumentId,
            Side side,
            TimeInForce timeInForce,
            long price,
            long quantity,
            long minQuantity,
            int quotaWaitMillis,
            int priceProtectionBps) {
        return clearOptions(orderEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .requestId(requestId)
                .instrumentId(instrumentId)
                .side(side.value())
                .timeInForce(timeInForce.value())
                .price(price)
                .quantity(quantity)
                .minQuantity(minQuantity)
                .quotaWaitMillis(quotaWaitMillis)
                .priceProtectionBps(priceProtectionBps)
                .replacedTimestamp(0)
                .limit());
    }

    /** Makes the order that was just written a replacement. */
    public void setReplacedTimestamp(long replacedTimestamp) {
        orderEncoder.replacedTimestamp(replacedTimestamp);
    }

    /** Sets the tag and the expiry time of the post, amend or order that was just written. Each may be 0. */
    public void setSenderFields(int senderTag, long expiryTimestamp) {
        optionsEncoder.senderTag(senderTag).expiryTimestamp(expiryTimestamp);
    }

    /**
     * Appends the encoded {@link ClientReference} in {@code source} to the post or order of {@code commandLength} bytes
     * that was just written, unless it is empty. Returns the command's new length.
     */
    public int appendClientReference(int commandLength, DirectBuffer source, int offset, int length) {
        if (length <= ClientReference.EMPTY_ENCODED_LENGTH) {
            return commandLength;
        }
        buffer.putBytes(commandLength, source, offset, length);
        return commandLength + length;
    }

    /** Has the post, amend or order that was just written rejected with {@code reason}, unless it is a duplicate. */
    public void setRejectionReason(Reason reason) {
        optionsEncoder.rejectionReason(reason.value());
    }

    public int writeCancel(int accountId, long requestId, int instrumentId, long targetRequestId) {
        return cancelEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .requestId(requestId)
                .instrumentId(instrumentId)
                .targetRequestId(targetRequestId)
                .limit();
    }

    public int writeMassCancel(int accountId, long requestId, int instrumentId) {
        return writeMassCancel(accountId, requestId, instrumentId, /* afterReconnection= */ false, /* ageMillis= */ 0);
    }

    public int writeMassCancel(
            int accountId, long requestId, int instrumentId, boolean afterReconnection, long ageMillis) {
        return writeMassCancel(accountId, requestId, instrumentId, afterReconnection, ageMillis, /* senderId= */ 0);
    }

    public int writeMassCancel(
            int accountId, long requestId, int instrumentId, boolean afterReconnection, long ageMillis, long senderId) {
        return massCancelEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .requestId(requestId)
                .instrumentId(instrumentId)
                .targetRequestId(0)
                .atAllSites(encodeFlag(false))
                .afterReconnection(encodeFlag(afterReconnection))
                .ageMillis(ageMillis)
                .senderId(senderId)
                .generated(encodeFlag(false))
                .limit();
    }

    /** Marks the mass cancel that was just written as one whose sender generated its id. */
    public void markMassCancelAsGenerated() {
        massCancelEncoder.generated(encodeFlag(true));
    }

    /** Writes the part of the mass cancel {@code massCancelId} that ends one request, which may still be in flight. */
    public int writeWithdrawal(
            int accountId, long massCancelId, int instrumentId, long targetRequestId, boolean atAllSites) {
        writeMassCancel(accountId, massCancelId, instrumentId);
        return massCancelEncoder
                .targetRequestId(targetRequestId)
                .atAllSites(encodeFlag(atAllSites))
                .limit();
    }

    public int writeImport(
            int origin,
            int sourceSite,
            int sourceIncarnation,
            long firstIndex,
            long previousHash,
            long lastHash,
            DirectBuffer events,
            int offset,
            int length) {
        return importEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .origin((short) origin)
                .sourceSite((short) sourceSite)
                .sourceIncarnation(sourceIncarnation)
                .firstIndex(firstIndex)
                .previousHash(previousHash)
                .lastHash(lastHash)
                .putEvents(events, offset, length)
                .limit();
    }

    public int writeHalt(long controlVersion, int instrumentId, boolean halted) {
        return haltEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .instrumentId(instrumentId)
                .halted(encodeFlag(halted))
                .limit();
    }

    public int writePreOpen(long controlVersion, boolean active) {
        return new PreOpenCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .active(encodeFlag(active))
                .limit();
    }

    public int writeClose(int closeCount, int postingCloseCount) {
        return new CloseCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .closeCount(closeCount)
                .postingCloseCount(postingCloseCount)
                .limit();
    }

    public int writeOperatorWatermark(
            long controlVersion,
            int accountId,
            boolean cancelPostings,
            long wallNanos,
            int operatorSite,
            int sequence) {
        return new OperatorWatermarkCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .wallNanos(wallNanos)
                .accountId(accountId)
                .cancelPostings(encodeFlag(cancelPostings))
                .operatorSite((short) operatorSite)
                .sequence(sequence)
                .limit();
    }

    public int writeOperatorWithdrawal(long controlVersion, int accountId, boolean cancelPostings, long withdrawalId) {
        return new OperatorWithdrawalCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .withdrawalId(withdrawalId)
                .accountId(accountId)
                .cancelPostings(encodeFlag(cancelPostings))
                .limit();
    }

    public int writeDisableAccount(long controlVersion, int accountId, boolean disabled) {
        return disableAccountEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .accountId(accountId)
                .disabled(encodeFlag(disabled))
                .limit();
    }

    public int writePolicy(
            long controlVersion, PolicyKind policy, int disabledFeatures, int parkPercent, int parkIdleMillis) {
        return policyEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .policy(policy)
                .disabledFeatures(disabledFeatures)
                .parkPercent(parkPercent)
                .parkIdleMillis(parkIdleMillis)
                .limit();
    }

    public int writeBeginControlVersion(long controlVersion) {
        return new BeginControlVersionCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .limit();
    }

    public int writeControlVersion(long controlVersion) {
        return controlVersionEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .limit();
    }

    public int writeDisconnectTimeout(int accountId, int timeoutMillis) {
        return disconnectTimeoutEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .timeoutMillis(timeoutMillis)
                .limit();
    }

    public int writeEarlyCancel(int accountId, long requestId, int instrumentId, long targetRequestId) {
        return earlyCancelEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .requestId(requestId)
                .instrumentId(instrumentId)
                .targetRequestId(targetRequestId)
                .limit();
    }

    public int writeEarlyMassCancel(int accountId, long requestId, int instrumentId, long acceptanceTimestamp) {
        return writeEarlyMassCancel(new PendingMassCancel(accountId, requestId, instrumentId, acceptanceTimestamp));
    }

    public int writeEarlyMassCancel(PendingMassCancel massCancel) {
        return new EarlyMassCancelCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(massCancel.accountId())
                .requestId(massCancel.requestId())
                .instrumentId(massCancel.instrumentId())
                .acceptanceTimestamp(massCancel.acceptanceTimestamp())
                .followsTombstone(encodeFlag(massCancel.followsTombstone()))
                .senderId(massCancel.senderId())
                .limit();
    }

    public int writeSiteContact(int site, boolean reachable, long roundTripNanos, long silenceNanos) {
        return siteContactEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .site((short) site)
                .reachable(encodeFlag(reachable))
                .roundTripNanos(roundTripNanos)
                .silenceNanos(silenceNanos)
                .limit();
    }

    public int writeFenceVote(int site) {
        return fenceVoteEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .site((short) site)
                .limit();
    }

    public int writeInstrument(
            long controlVersion, int instrumentId, int lotSize, int minFillQuantity, boolean delisted) {
        return new InstrumentCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .instrumentId(instrumentId)
                .lotSize(lotSize)
                .minFillQuantity(minFillQuantity)
                .delisted(encodeFlag(delisted))
                .limit();
    }

    public int writeAdvanceFrontier() {
        return new AdvanceFrontierCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .limit();
    }

    public int writeOperatorCancel(int operatorId, int accountId, int instrumentId, long targetRequestId) {
        return new OperatorCancelCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .operatorId(operatorId)
                .accountId(accountId)
                .instrumentId(instrumentId)
                .targetRequestId(targetRequestId)
                .limit();
    }

    public int writeAccountFirms(long controlVersion, int accountCount, int firstAccountId, int... firmIds) {
        ByteBuffer bytes = ByteBuffer.allocate(firmIds.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asIntBuffer().put(firmIds);
        return new AccountFirmsCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .accountCount(accountCount)
                .firstAccountId(firstAccountId)
                .putFirmIds(bytes.array(), 0, bytes.capacity())
                .limit();
    }

    public int writeDealerRule(
            long controlVersion, int dealerFirmId, boolean blocksByDefault, BitSet exceptionFirmIds) {
        byte[] bytes = exceptionFirmIds.toByteArray();
        return new DealerRuleCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .dealerFirmId(dealerFirmId)
                .blocksByDefault(encodeFlag(blocksByDefault))
                .putExceptionFirmIds(bytes, 0, bytes.length)
                .limit();
    }

    /** Writes the command that logs {@code bust}, an encoded FILL_BUSTED event. */
    public int writeBust(DirectBuffer bust, int offset, int length) {
        return new BustCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .putEvent(bust, offset, length)
                .limit();
    }

    public int writeQuoteProtection(long controlVersion, int accountId, long maxValue, int intervalMillis) {
        return new QuoteProtectionCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .controlVersion(controlVersion)
                .maxValue(maxValue)
                .accountId(accountId)
                .intervalMillis(intervalMillis)
                .limit();
    }

    public int writeProtectionTrigger(int accountId, int triggerCount, boolean reported) {
        return new ProtectionTriggerCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .accountId(accountId)
                .triggerCount(triggerCount)
                .reported(encodeFlag(reported))
                .limit();
    }

    public int writeRetireSite(int site, int incarnation) {
        return retireSiteEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .site((short) site)
                .incarnation(incarnation)
                .limit();
    }

    public int writeJoinSite(int site, int incarnation) {
        return joinSiteEncoder
                .wrapAndApplyHeader(buffer, 0, header)
                .site((short) site)
                .incarnation(incarnation)
                .limit();
    }

    public int writeProxyJoinVote(int site) {
        return new ProxyJoinVoteCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .site((short) site)
                .limit();
    }

    public int writeConfirmation(long index) {
        return new ConfirmationCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .index(index)
                .limit();
    }

    /** Clears the options that end a command of {@code length} bytes, and returns that length. */
    private int clearOptions(int length) {
        optionsEncoder
                .wrap(buffer, length - RequestOptionsEncoder.ENCODED_LENGTH)
                .senderTag(Protocol.NO_SENDER_TAG)
                .expiryTimestamp(Protocol.NO_TIMESTAMP)
                .rejectionReason(Reason.NONE.value());
        return length;
    }

    static short encodeFlag(boolean value) {
        return (short) (value ? 1 : 0);
    }
}
