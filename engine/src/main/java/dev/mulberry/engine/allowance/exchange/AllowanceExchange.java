package dev.mulberry.engine.allowance.exchange;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.command.AllowanceCommandDecoder;
import dev.mulberry.engine.command.AllowanceCommandEncoder;
import dev.mulberry.engine.command.DailyLimitCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.command.RecountCommandDecoder;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Table;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Values;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Moves allowance to the shards that need it. A message leaves only after the entry that debited it has committed, and
 * is a command in the recipient's log. It may be lost: a waiting order repeats its request, and each answer states the
 * link's totals.
 */
public final class AllowanceExchange {
    /** How often a shard repeats a request that a waiting order needs, and how often a pool does. */
    private static final long SHARD_RETRY_NANOS = 5 * ShardClock.NANOS_PER_MILLI;

    private static final long POOL_RETRY_NANOS = 20 * ShardClock.NANOS_PER_MILLI;

    /** How often a pool asks its peers ahead of need. */
    private static final long POOL_REFILL_NANOS = 250 * ShardClock.NANOS_PER_MILLI;

    /** For this long after an order's request, the allowance that arrives is kept for it. */
    private static final long DEMAND_LIFETIME_NANOS = 2 * AllowanceGate.MAX_RETRY_NANOS + POOL_RETRY_NANOS;

    /** What an order has fetched stays this much longer, so that the order may succeed when it is sent again. */
    private static final long RETURN_DELAY_NANOS = 1000 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int NEXT_REQUEST_NANOS = LAYOUT.addLong();
    private static final int NEXT_REFILL_NANOS = LAYOUT.addLong();
    private static final int NEXT_RECALL_NANOS = LAYOUT.addLong();
    private static final int DEMAND_END_NANOS = LAYOUT.addLong();
    private static final int LAST_SHORTFALL = LAYOUT.addLong();

    /** The values of the orders that have begun to wait, less the allowance that has arrived since. */
    private static final int WAITING_VALUE = LAYOUT.addLong();

    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + AllowanceCommandEncoder.BLOCK_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AllowanceCommandEncoder message = new AllowanceCommandEncoder();

    private final ShardState state;
    private final Allowances allowances;
    private final Membership membership;
    private final EventLog log;
    private final EngineListener listener;
    private final AllowanceLinks links;
    private final Table demands;
    private final int localSite;

    public AllowanceExchange(ShardState state, EventLog log, EngineListener listener) {
        this.state = state;
        allowances = state.allowances();
        membership = state.membership();
        this.log = log;
        this.listener = listener;
        links = new AllowanceLinks(state.store());
        demands = state.store().createTable("allowanceExchange.demands", LAYOUT.getWidth());
        localSite = state.getLocalSite();
    }

    /**
     * Applies the operator's limit. A shard returns what its pool granted under a higher one, or before there was none.
     */
    public void applyLimit(DailyLimitCommandDecoder command, int blockLength) {
        int firmId = command.firmId();
        if (firmId == 0 || !Request.isValidId(firmId) || command.shardId() >= command.shardCount()) {
            return;
        }
        boolean hasCount = allowances.countsAllFirms() && blockLength >= DailyLimitCommandDecoder.BLOCK_LENGTH;
        DailyLimit limit = new DailyLimit(
                command.maxValue(),
                command.reductionTotal(),
                command.active() != 0,
                hasCount ? command.activationCount() : 0);
        boolean isReduction =
                limit.reductionTotal() > allowances.getReductionTotal(firmId) || allowances.needsCount(firmId, limit);
        allowances.setLimit(firmId, limit, command.shardId(), command.shardCount());
        if (isReduction && !allowances.isPool(firmId)) {
            returnBalance(openPoolLink(firmId));
        }
        refreshFirm(firmId);
    }

    /** Applies the leader's recount of a firm's fills, unless the shard has had one for that day. */
    public void applyRecount(RecountCommandDecoder command) {
        int firmId = command.firmId();
        if (prepareFirm(firmId) && allowances.needsRecount(firmId) && command.day() == allowances.getDayId(firmId)) {
            allowances.chargeRecount(firmId, command.uncountedValue());
            refreshFirm(firmId);
        }
    }

    /** Starts the firm's day, fetches a shard's first allowance, or settles a reduction. */
    public void refreshFirm(int firmId) {
        if (!prepareFirm(firmId)) {
            return;
        }
        if (!allowances.isPool(firmId)) {
            returnExcess(firmId);
            sendRequest(openPoolLink(firmId), 0, 0);
        } else if (allowances.isCounting(firmId)) {
            repeatCount(firmId);
        } else if (allowances.needsRefresh(firmId, allowances.getDay(firmId))) {
            collectAllowance(firmId, Math.max(0, -allowances.getBalance(firmId)));
            requestFromPeers(firmId, 0);
        }
    }

    /** Applies another shard's message, unless it is of another day or incarnation. */
    public void applyMessage(AllowanceCommandDecoder command, int blockLength) {
        int firmId = command.firmId();
        int site = command.senderSite();
        if (!prepareFirm(firmId)
                || command.day() != allowances.getDayId(firmId)
                || !membership.isActive(site)
                || command.senderIncarnation() != membership.getIncarnation(site)
                || command.recipientIncarnation() != membership.getIncarnation(localSite)) {
            return;
        }
        int link = openLink(firmId, site, command.senderShardId());
        long amount = links.recordMessage(link, command.sentTotal(), command.used());
        allowances.addToBalance(firmId, amount);
        if (!allowances.isPool(firmId)) {
            onPoolMessage(firmId, link, amount, command);
            return;
        }
        if (site != localSite) {
            allowances.raiseSettledTotal(firmId, site, command.settledTotal());
            adoptSettledTotal(firmId, command.recipientSettledTotal());
        } else if (amount > computeMaxIdleHolding(firmId) / 2 && hasNeutralRules()) {
            allowances.setAwaitsAnswer(firmId, hasPeers());
        }
        boolean hasAllFields = blockLength >= AllowanceCommandDecoder.BLOCK_LENGTH;
        boolean isSenderCounting = hasAllFields && command.isCounting() != 0;
        // A sender that has yet to hear of the last removal may still fill without a limit.
        if (allowances.countsAllFirms()
                && (hasAllFields ? command.activationCount() : 1) >= allowances.getActivationCount(firmId)) {
            recordCount(firmId, link, command, isSenderCounting);
        }
        long inFlight = links.getSent(link) - command.receivedTotal();
        if (site != localSite && allowances.getUncountedShards(firmId) != 0) {
            // An answer would tell the peer that this site is counted.
            repeatCount(firmId);
        } else if (command.isRequest() != 0) {
            if (site == localSite) {
                serveShard(firmId, link, inFlight, command);
            } else {
                servePeer(firmId, link, inFlight, command);
            }
        } else if (site != localSite && !isSenderCounting && mayReturnAllowance(firmId)) {
            allowances.setAwaitsAnswer(firmId, false);
            if (Math.max(0, command.available()) + inFlight
                            < allowances.getAvailable(firmId) / 2 - Protocol.MAX_SITE_COUNT
                    && command.reductionTotal() >= allowances.getReductionTotal(firmId)) {
                servePeer(firmId, link, inFlight, command);
            }
        }
    }

    /**
     * A site with a share settles for itself. A replacement settles no reduction that it has not heard of, because its
     * next day would start with a share of the higher limit.
     */
    private void adoptSettledTotal(int firmId, long settledTotal) {
        if (!hasNeutralRules()) {
            allowances.raiseSettledTotal(firmId, localSite, settledTotal);
        } else if (!allowances.hasShare(firmId)) {
            allowances.raiseSettledTotal(
                    firmId, localSite, Math.min(settledTotal, allowances.getReductionTotal(firmId)));
        }
    }

    /** Gives the pool what this shard has fetched for an order that did not use it. */
    private void returnExcess(int firmId) {
        if (hasExcess(firmId) && mayReturnAllowance(firmId)) {
            long keptValue = computeGrantTarget(allowances.getMaxValue(firmId) / Protocol.MAX_SITE_COUNT);
            transferAllowance(openPoolLink(firmId), allowances.getBalance(firmId) - keptValue);
        }
    }

    private boolean hasExcess(int firmId) {
        return hasNeutralRules() && allowances.getBalance(firmId) > computeMaxIdleHolding(firmId);
    }

    /** Twice the most that a pool grants ahead of need. */
    private long computeMaxIdleHolding(int firmId) {
        return allowances.getMaxValue(firmId) / allowances.getShardCount();
    }

    private boolean mayReturnAllowance(int firmId) {
        long demandEndNanos = demands.get(firmId, DEMAND_END_NANOS);
        return hasNeutralRules() && (demandEndNanos == 0 || getNowNanos() >= demandEndNanos + RETURN_DELAY_NANOS);
    }

    private boolean hasPeers() {
        return state.settings().siteCount() > 1;
    }

    private boolean hasNeutralRules() {
        return state.controls().getRulesVersion() >= DailyLimit.NEUTRAL_RULES_VERSION;
    }

    /** Asks for the allowance that an order of {@code value} lacks. */
    void requestForOrder(int firmId, long value, boolean beginsWait) {
        long shortfall = value - allowances.getAvailable(firmId);
        if (allowances.isPool(firmId)) {
            collectForOrder(firmId, shortfall);
            return;
        }
        long waitingValue = (hasDemand(firmId) ? demands.get(firmId, WAITING_VALUE) : 0) + (beginsWait ? value : 0);
        demands.set(firmId, WAITING_VALUE, Math.min(waitingValue, Values.MAX_LIMIT));
        demands.set(firmId, DEMAND_END_NANOS, getNowNanos() + DEMAND_LIFETIME_NANOS);
        // An order that the pool cannot serve must not take every request from a smaller one.
        if (tryStartInterval(firmId, NEXT_REQUEST_NANOS, SHARD_RETRY_NANOS)
                || shortfall < demands.get(firmId, LAST_SHORTFALL)) {
            demands.set(firmId, LAST_SHORTFALL, shortfall);
            sendRequest(openPoolLink(firmId), shortfall, demands.get(firmId, WAITING_VALUE));
        }
    }

    /** Asks ahead of need if an order of {@code value} may leave little. */
    void refillIfLow(int firmId, long value) {
        if (allowances.getUnwithheld(firmId) - value >= allowances.getRefillThreshold(firmId)) {
            return;
        }
        if (allowances.isPool(firmId)) {
            requestFromPeers(firmId, 0);
        } else {
            allowances.restartRefills(firmId);
            sendRequest(openPoolLink(firmId), 0, value);
        }
    }

    /** Returns whether the firm is limited and this shard may act on its current day. */
    private boolean prepareFirm(int firmId) {
        if (!Request.isValidId(firmId) || !allowances.isLimited(firmId) || !log.canAppend()) {
            return false;
        }
        allowances.advanceDay(firmId);
        return true;
    }

    /** Pays a shard's debt, or takes a peer's word that it has none. A peer that has ended its count speaks for all. */
    private void recordCount(int firmId, int link, AllowanceCommandDecoder command, boolean isSenderCounting) {
        boolean wasCounting = allowances.isCounting(firmId);
        if (links.getSite(link) == localSite) {
            transferAllowance(
                    link, Math.max(0, -command.available() - (links.getSent(link) - command.receivedTotal())));
            boolean hadUncountedShards = allowances.getUncountedShards(firmId) != 0;
            if (!isSenderCounting) {
                allowances.recordCountedShard(firmId, links.getShardId(link));
            }
            if (hadUncountedShards && allowances.getUncountedShards(firmId) == 0) {
                sendPeerRequests(firmId, 0);
            }
        } else if (command.available() >= 0) {
            allowances.recordCountedSites(firmId, isSenderCounting ? Sites.toSet(links.getSite(link)) : Sites.ALL);
        }
        if (wasCounting && !allowances.isCounting(firmId)) {
            grantToAllShards(firmId);
        }
    }

    /** Asks the shards that the pool has yet to count or, once there are none, the peers. */
    private void repeatCount(int firmId) {
        if (!tryStartInterval(firmId, NEXT_RECALL_NANOS, POOL_RETRY_NANOS)) {
            return;
        }
        long shards = allowances.getUncountedShards(firmId) & ~(1L << allowances.getShardId());
        state.budget().spendRows(Long.bitCount(shards));
        for (; shards != 0; shards &= shards - 1) {
            sendRequest(openLink(firmId, localSite, Long.numberOfTrailingZeros(shards)), 0, 0);
        }
        sendPeerRequests(firmId, 0);
    }

    private void grantToAllShards(int firmId) {
        long amount = computeGrantTarget(allowances.getAvailable(firmId));
        state.budget().spendRows(allowances.getShardCount());
        for (int shardId = 0; shardId < allowances.getShardCount(); shardId++) {
            if (shardId != allowances.getShardId()) {
                int link = openLink(firmId, localSite, shardId);
                transferAllowance(link, amount);
                sendAnswer(link);
            }
        }
    }

    private void returnBalance(int link) {
        transferAllowance(link, Math.max(0, allowances.getBalance(links.getFirmId(link))));
    }

    private void onPoolMessage(int firmId, int link, long amount, AllowanceCommandDecoder command) {
        demands.set(firmId, WAITING_VALUE, Math.max(0, demands.get(firmId, WAITING_VALUE) - amount));
        boolean isUncovered = amount > 0 && command.coveredTotal() < allowances.getReductionTotal(firmId);
        boolean isRecall = command.isRequest() != 0;
        // What an order has just obtained is not recalled. What is too little for it is, so that two shards cannot
        // block each other.
        boolean isAwaited = hasDemand(firmId) && demands.get(firmId, LAST_SHORTFALL) <= amount;
        if (isAwaited) {
            demands.set(firmId, LAST_SHORTFALL, 0);
        }
        if (isUncovered) {
            allowances.restartRefills(firmId);
        } else {
            allowances.recordPoolAnswer(firmId, isRecall ? 0 : computeGrantTarget(command.available()) / 2);
        }
        if (isUncovered || isRecall) {
            if (isUncovered || !isAwaited) {
                returnBalance(link);
            }
            sendAnswer(link);
        }
        if (hasExcess(firmId)) {
            allowances.setAwaitsAnswer(firmId, true);
        }
    }

    /** Grants all that an order lacks or nothing, and with it a part of the rest for the next orders. */
    private void serveShard(int firmId, int link, long inFlight, AllowanceCommandDecoder request) {
        long available = allowances.getAvailable(firmId);
        long shortfall = Math.max(0, request.shortfall() - inFlight);
        if (shortfall <= available) {
            long topUp = request.waitingValue() + computeGrantTarget(available) - request.available() - inFlight;
            transferAllowance(link, Math.clamp(topUp, shortfall, available));
            refillIfLow(firmId, 0);
        } else if (shortfall > 0) {
            collectForOrder(firmId, shortfall - available);
        }
        sendAnswer(link);
    }

    /**
     * Sends what the peer lacks, and evens out the rest. Even what is withheld may go to a peer that knows the same
     * reductions, because that withholds too. Of two sites whose orders wait, the first in the alphabet gets the
     * allowance.
     */
    private void servePeer(int firmId, int link, long inFlight, AllowanceCommandDecoder request) {
        if (request.reductionTotal() >= allowances.getReductionTotal(firmId)) {
            long debt = Math.max(0, -request.available());
            boolean hasPriority =
                    allowances.isCounting(firmId) || (hasDemand(firmId) && localSite < links.getSite(link));
            long shortfall = hasPriority ? debt : Math.max(debt, request.shortfall());
            long surplus =
                    hasDemand(firmId) ? 0 : allowances.getAvailable(firmId) - shortfall - request.available() - debt;
            long amount = Math.max(0, shortfall + Math.max(0, surplus) / Protocol.MAX_SITE_COUNT - inFlight);
            long balance = Math.max(0, allowances.getBalance(firmId));
            transferAllowance(link, Math.min(amount, balance));
            if (amount > balance) {
                recallFromShards(firmId);
                // The answer of the third site repeats a transfer that was lost on its way here.
                requestFromPeers(firmId, 0);
            }
        }
        sendAnswer(link);
    }

    private void collectForOrder(int firmId, long shortfall) {
        if (allowances.isCounting(firmId)) {
            repeatCount(firmId);
            return;
        }
        demands.set(firmId, DEMAND_END_NANOS, getNowNanos() + DEMAND_LIFETIME_NANOS);
        if (hasNeutralRules()) {
            // The peers' answers to a later refresh make this pool even out what the order leaves.
            allowances.setAwaitsAnswer(firmId, hasPeers());
        }
        collectAllowance(firmId, shortfall);
    }

    /**
     * Recalls the allowance of the site's other shards. Asks the peers for what those cannot hold or, in a repeat, have
     * not returned.
     */
    private void collectAllowance(int firmId, long shortfall) {
        boolean isRepeat = getNowNanos() < demands.get(firmId, NEXT_REQUEST_NANOS) + DEMAND_LIFETIME_NANOS;
        if (shortfall > 0 && tryStartInterval(firmId, NEXT_REQUEST_NANOS, POOL_RETRY_NANOS)) {
            long holdingSum = recallFromShards(firmId);
            requestFromPeers(firmId, isRepeat ? shortfall : Math.max(0, shortfall - holdingSum));
        }
    }

    /** Returns the most that the shards can return. */
    private long recallFromShards(int firmId) {
        boolean isDue = tryStartInterval(firmId, NEXT_RECALL_NANOS, POOL_RETRY_NANOS);
        long holdingSum = 0;
        state.budget().spendRows(allowances.getShardCount());
        for (int shardId = 0; shardId < allowances.getShardCount(); shardId++) {
            int link = openLink(firmId, localSite, shardId);
            holdingSum += links.computeMaxHolding(link);
            if (isDue && links.computeMaxHolding(link) > 0) {
                sendRequest(link, 0, 0);
            }
        }
        return holdingSum;
    }

    private void requestFromPeers(int firmId, long shortfall) {
        if (shortfall != 0 || tryStartInterval(firmId, NEXT_REFILL_NANOS, POOL_REFILL_NANOS)) {
            sendPeerRequests(firmId, shortfall);
        }
    }

    private void sendPeerRequests(int firmId, long shortfall) {
        if (allowances.getUncountedShards(firmId) != 0) {
            return;
        }
        for (int site = 0; site < state.settings().siteCount(); site++) {
            if (site != localSite && membership.isActive(site)) {
                sendRequest(openLink(firmId, site, allowances.getShardId()), shortfall, 0);
            }
        }
    }

    /** If every shard took this much, the pool would keep over half. */
    private long computeGrantTarget(long poolAvailable) {
        return Math.max(0, poolAvailable) / (2L * allowances.getShardCount());
    }

    private boolean hasDemand(int firmId) {
        return getNowNanos() < demands.get(firmId, DEMAND_END_NANOS);
    }

    private boolean tryStartInterval(int firmId, int column, long intervalNanos) {
        if (getNowNanos() < demands.get(firmId, column)) {
            return false;
        }
        demands.set(firmId, column, getNowNanos() + intervalNanos);
        return true;
    }

    private long getNowNanos() {
        return state.clock().getShardTimeNanos();
    }

    private int openPoolLink(int firmId) {
        return openLink(firmId, localSite, allowances.getPoolShardId(firmId));
    }

    private int openLink(int firmId, int site, int shardId) {
        return links.openLink(firmId, site, shardId, allowances.getDayId(firmId), membership.getIncarnation(site));
    }

    private void transferAllowance(int link, long amount) {
        links.addSent(link, amount);
        allowances.addToBalance(links.getFirmId(link), -amount);
    }

    private void sendRequest(int link, long shortfall, long waitingValue) {
        sendMessage(link, /* isRequest= */ true, shortfall, waitingValue);
    }

    private void sendAnswer(int link) {
        sendMessage(link, /* isRequest= */ false, 0, 0);
    }

    private void sendMessage(int link, boolean isRequest, long shortfall, long waitingValue) {
        int firmId = links.getFirmId(link);
        long balance = allowances.getBalance(firmId);
        message.wrapAndApplyHeader(buffer, 0, header)
                .firmId(firmId)
                .day(allowances.getDayId(firmId))
                .senderSite((short) localSite)
                .senderShardId((short) allowances.getShardId())
                .senderIncarnation(membership.getIncarnation(localSite))
                .recipientIncarnation(membership.getIncarnation(links.getSite(link)))
                .isRequest((short) (isRequest ? 1 : 0))
                .sentTotal(links.getSent(link))
                .receivedTotal(links.getReceived(link))
                .used(allowances.getUsed(firmId))
                .available(balance < 0 ? balance : Math.max(0, allowances.getUnwithheld(firmId)))
                .shortfall(shortfall)
                .waitingValue(waitingValue)
                .reductionTotal(allowances.getReductionTotal(firmId))
                .settledTotal(allowances.getSettledTotal(firmId, localSite))
                .coveredTotal(allowances.getCoveredTotal(firmId))
                .recipientSettledTotal(computeRecipientSettledTotal(firmId, links.getSite(link)))
                .isCounting((short) (allowances.isCounting(firmId) ? 1 : 0))
                .activationCount(allowances.getActivationCount(firmId));
        listener.onAllowanceMessage(links.getSite(link), links.getShardId(link), buffer);
    }

    /** A predecessor without a share has no debt. */
    private long computeRecipientSettledTotal(int firmId, int site) {
        return hasNeutralRules() && allowances.getDays().hasPredecessorWithoutShare(site, allowances.getDay(firmId))
                ? allowances.getReductionTotal(firmId)
                : allowances.getSettledTotal(firmId, site);
    }
}
