package dev.mulberry.engine.allowance;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Values;

/**
 * Each limited firm's allowance in this shard. A pool's balance is its site's share plus what it has received, less
 * what it has sent and used. A reduced limit reduces the share, and can leave a <em>debt</em>: a negative balance.
 *
 * <p>A pool has <em>settled</em> a reduction once it knows it and has no debt. Until a peer has, the pool
 * <em>withholds</em> the highest debt that the peer can have, so that the limit holds whether or not the peer has heard
 * of it.
 *
 * <p>The fills of a firm without a limit leave its shards in debt. After a first limit or a new time zone, a pool is
 * <em>counting</em>, and has nothing available, until it has paid the debts of its site's shards and each peer has
 * reported that it has none.
 *
 * <p>Earlier rules counted no fill of a firm without a limit. On their last day, a shard's leader therefore
 * <em>recounts</em> a limited firm's fills from the history. A count awaits that.
 */
public final class Allowances {
    /** From this version, fills count whether or not their firm has a limit. */
    public static final int COUNTING_RULES_VERSION = 7;

    /** Above any limit, and low enough for the sum over all shards. */
    private static final long MAX_COUNTED_VALUE = 2 * Values.MAX_LIMIT;

    /** In {@link #UNCOUNTED_SITES}: what a lost site had received is unknown, because the shares were issued again. */
    private static final int LOST_SITES_FLAG = 1 << MAX_SITE_COUNT;

    private static final int DAY_BITS = 17;

    private static final RowLayout LAYOUT = new RowLayout();

    // An order that has allowance reads only the first two cache lines.
    private static final int DAY = LAYOUT.addInt();
    private static final int ACTIVE = LAYOUT.addInt();
    private static final int MAX_VALUE = LAYOUT.addLong();
    private static final int BALANCE = LAYOUT.addLong();
    private static final int WITHHELD = LAYOUT.addLong();
    private static final int USED = LAYOUT.addLong();

    /** By how many fractions of a unit {@link #USED} exceeds the exact sum of the fills. */
    private static final int ROUNDING_FRACTIONS = LAYOUT.addLong();

    private static final int REFILL_THRESHOLD = LAYOUT.addLong();
    private static final int SHARING_SITES = LAYOUT.addInt();
    private static final int AWAITS_POOL = LAYOUT.addInt();
    private static final int REDUCTION_TOTAL = LAYOUT.addLong();

    /**
     * For each site, the reduction total that its pool has settled. It outlasts the day, which starts without debts.
     */
    private static final int SETTLED_TOTALS = LAYOUT.addLongs(MAX_SITE_COUNT);

    /**
     * The last reduction total under which the pool's balance covered what it withholds, and so all that it had
     * granted.
     */
    private static final int COVERED_TOTAL = LAYOUT.addLong();

    /** The sets of the site's other shards and of the peers that a counting pool awaits. */
    private static final int UNCOUNTED_SHARDS = LAYOUT.addLong();

    private static final int UNCOUNTED_SITES = LAYOUT.addInt();

    /** The {@link LimitDays#getZoneChangeCount} under which {@link #DAY} began. */
    private static final int ZONE_CHANGE_COUNT = LAYOUT.addInt();

    private static final int LAST_FILL_TIMESTAMP = LAYOUT.addLong();

    /** The same two of the day before, whose fills a new time zone can move into the current one. */
    private static final int PREVIOUS_USED = LAYOUT.addLong();

    private static final int PREVIOUS_FILL_TIMESTAMP = LAYOUT.addLong();

    /** 0 for a limit that was last set under earlier rules. */
    private static final int ACTIVATION_COUNT = LAYOUT.addInt();

    /** 1 plus the {@link #getDayId} whose {@link #USED} includes the fills under earlier rules, or 0. */
    private static final int RECOUNTED_DAY_ID = LAYOUT.addInt();

    private final Table table;
    private final Controls controls;
    private final Membership membership;
    private final LimitDays days;
    private final int localSite;

    private int shardId;
    private int shardCount;
    private int activeCount;

    /** The timestamp of this site's last event before {@link #COUNTING_RULES_VERSION}, or 0. */
    private long lastUncountedTimestamp;

    public Allowances(
            StateStore store, ShardClock clock, Controls controls, Membership membership, EngineSettings settings) {
        table = store.createTable("allowances.table", 3 * Table.LONGS_PER_CACHE_LINE);
        this.controls = controls;
        this.membership = membership;
        localSite = settings.site();
        days = new LimitDays(store, clock, membership, localSite, settings.siteCount());
        store.addScalar("allowances.shardId", () -> shardId, value -> shardId = (int) value);
        store.addScalar("allowances.shardCount", () -> shardCount, value -> shardCount = (int) value);
        store.addScalar("allowances.activeCount", () -> activeCount, value -> activeCount = (int) value);
        store.addScalar(
                "allowances.lastUncountedTimestamp",
                () -> lastUncountedTimestamp,
                value -> lastUncountedTimestamp = value);
    }

    public LimitDays getDays() {
        return days;
    }

    public boolean hasLimits() {
        return activeCount != 0;
    }

    public boolean countsAllFirms() {
        return controls.getRulesVersion() >= COUNTING_RULES_VERSION;
    }

    /** Takes the first entry of a new rules version. {@code lastTimestamp} is that of this site's last event. */
    public void recordUpgrade(int previousRulesVersion, long lastTimestamp) {
        if (previousRulesVersion < COUNTING_RULES_VERSION && countsAllFirms()) {
            lastUncountedTimestamp = lastTimestamp;
        }
    }

    /** Returns whether this shard may have made fills on {@code day} that it has not counted. */
    public boolean isUncountedDay(int day) {
        return lastUncountedTimestamp != 0 && day <= days.toDay(lastUncountedTimestamp);
    }

    public boolean needsRecount(int firmId) {
        return isUncountedDay(getDay(firmId))
                && isLimited(firmId)
                && table.getInt(firmId, RECOUNTED_DAY_ID) != 1 + getDayId(firmId);
    }

    /** Charges the value by which the history of the firm's current day exceeds this shard's count. */
    public void chargeRecount(int firmId, long uncountedValue) {
        long value = Math.clamp(uncountedValue, 0, MAX_COUNTED_VALUE - getUsed(firmId));
        table.setInt(firmId, RECOUNTED_DAY_ID, 1 + getDayId(firmId));
        if (value > 0) {
            table.set(
                    firmId,
                    LAST_FILL_TIMESTAMP,
                    Math.max(table.get(firmId, LAST_FILL_TIMESTAMP), lastUncountedTimestamp));
        }
        table.add(firmId, USED, value);
        addToBalance(firmId, -value);
        recordCountedShard(firmId, shardId);
    }

    /** Returns whether {@link #chargeFill} must get the fills of the firm's orders. */
    public boolean countsFills(int firmId) {
        return firmId != Counterparties.NO_FIRM && (countsAllFirms() || isLimited(firmId));
    }

    public boolean isLimited(int firmId) {
        return activeCount != 0 && table.getInt(firmId, ACTIVE) != 0;
    }

    public void prefetchFirm(int firmId, CacheLineLoader loader) {
        loader.addLine(table.getAddress(firmId));
        loader.addLine(table.getAddress(firmId) + Table.LONGS_PER_CACHE_LINE * Long.BYTES);
    }

    public DailyLimit getLimit(int firmId) {
        return new DailyLimit(
                getMaxValue(firmId),
                getReductionTotal(firmId),
                table.getInt(firmId, ACTIVE) != 0,
                table.getInt(firmId, ACTIVATION_COUNT));
    }

    public int getActivationCount(int firmId) {
        return Math.max(1, table.getInt(firmId, ACTIVATION_COUNT));
    }

    /** Returns whether any shard may have filled the firm's orders without a limit before {@code limit}. */
    public boolean needsCount(int firmId, DailyLimit limit) {
        return countsAllFirms()
                && limit.active()
                && (!isLimited(firmId) || limit.activationCount() > getActivationCount(firmId));
    }

    /** Returns the value of the firm's fills in this shard, if {@code day} is its current day or an earlier one. */
    public long getUsedOn(int firmId, int day) {
        return getDay(firmId) >= day ? table.get(firmId, USED) : 0;
    }

    /**
     * Returns what the shard may use or grant on {@code day}. It is negative while a pool withholds more than it has.
     */
    public long getAvailableOn(int firmId, int day) {
        return getDay(firmId) >= day ? getAvailable(firmId) : 0;
    }

    /** Returns whether {@code AllowanceExchange.refreshFirm} has work on {@code day}. */
    public boolean needsRefresh(int firmId, int day) {
        return isLimited(firmId)
                && (getDay(firmId) < day
                        || hasNewZone(firmId)
                        || isCounting(firmId)
                        || table.getInt(firmId, AWAITS_POOL) != 0
                        || table.get(firmId, WITHHELD) > 0
                        || getBalance(firmId) < 0);
    }

    /** Counts a fill of an order that {@code AllowanceGate} has admitted, before its event is logged. */
    public void chargeFill(int firmId, long price, long quantity, PriceType priceType) {
        long value = Values.computeValue(price, quantity, priceType);
        if (!isLimited(firmId)) {
            advanceDay(firmId);
        }
        if (countsAllFirms()) {
            table.set(firmId, LAST_FILL_TIMESTAMP, days.computeNextTimestamp());
        }
        long fractions =
                table.get(firmId, ROUNDING_FRACTIONS) + Values.computeRoundingFractions(price, quantity, priceType);
        if (fractions >= Values.FRACTIONS_PER_UNIT) {
            fractions -= Values.FRACTIONS_PER_UNIT;
            value--;
        }
        value = Math.min(value, MAX_COUNTED_VALUE - getUsed(firmId));
        table.set(firmId, ROUNDING_FRACTIONS, Math.floorMod(fractions, Values.FRACTIONS_PER_UNIT));
        table.add(firmId, USED, value);
        table.add(firmId, BALANCE, -value);
    }

    public void setLimit(int firmId, DailyLimit limit, int newShardId, int newShardCount) {
        shardId = newShardId;
        shardCount = newShardCount;
        long previousShare = computeShare(firmId);
        boolean startsCount = needsCount(firmId, limit);
        table.setInt(firmId, ACTIVATION_COUNT, limit.activationCount());
        activeCount += (limit.active() ? 1 : 0) - table.getInt(firmId, ACTIVE);
        table.setInt(firmId, ACTIVE, limit.active() ? 1 : 0);
        if (startsCount) {
            startCount(firmId);
        }
        table.set(firmId, MAX_VALUE, limit.maxValue());
        table.set(firmId, REDUCTION_TOTAL, limit.reductionTotal());
        addToBalance(firmId, computeShare(firmId) - previousShare);
        restartRefills(firmId);
    }

    /**
     * Discards the allowance of an earlier day or time zone. The use of a day stays, as a debt, if a new zone gives its
     * last fill the current date. The entry must be stamped.
     */
    public void advanceDay(int firmId) {
        int day = days.computeCurrentDay();
        boolean isNewZone = hasNewZone(firmId);
        if (day <= getDay(firmId) && !isNewZone) {
            return;
        }
        days.commitCurrentDay();
        long lastFillTimestamp = table.get(firmId, LAST_FILL_TIMESTAMP);
        // Earlier rules recorded no timestamp.
        if (isNewZone && (lastFillTimestamp == 0 ? getDay(firmId) : days.toDay(lastFillTimestamp)) >= day) {
            if (days.toDay(table.get(firmId, PREVIOUS_FILL_TIMESTAMP)) >= day) {
                table.set(
                        firmId, USED, Math.min(MAX_COUNTED_VALUE, getUsed(firmId) + table.get(firmId, PREVIOUS_USED)));
                table.set(firmId, PREVIOUS_USED, 0);
            }
        } else {
            if (countsAllFirms() && getUsed(firmId) > 0) {
                // A new zone can move both counts into the previous day.
                boolean keepsPrevious = isNewZone && days.toDay(table.get(firmId, PREVIOUS_FILL_TIMESTAMP)) >= day - 1;
                long previousUsed = keepsPrevious ? table.get(firmId, PREVIOUS_USED) : 0;
                table.set(firmId, PREVIOUS_USED, Math.min(MAX_COUNTED_VALUE, previousUsed + getUsed(firmId)));
                table.set(firmId, PREVIOUS_FILL_TIMESTAMP, lastFillTimestamp);
            }
            table.set(firmId, USED, 0);
            table.set(firmId, ROUNDING_FRACTIONS, 0);
        }
        boolean reissuesShares = isNewZone && isLimited(firmId) && isPool(firmId) && getDay(firmId) >= day - 1;
        table.setBits(firmId, UNCOUNTED_SITES, LOST_SITES_FLAG, reissuesShares);
        table.setInt(firmId, DAY, day);
        table.setInt(firmId, ZONE_CHANGE_COUNT, days.getZoneChangeCount());
        if (isNewZone) {
            startCount(firmId);
        }
        if (awaitsRecount(firmId) && !isUncountedDay(day)) {
            recordCountedShard(firmId, shardId);
        }
        table.setInt(firmId, SHARING_SITES, days.findSharingSites(day));
        table.set(firmId, BALANCE, -getUsed(firmId));
        addToBalance(firmId, computeShare(firmId));
        restartRefills(firmId);
    }

    /** Returns the number that messages carry for the firm's current day. A new time zone changes it too. */
    public int getDayId(int firmId) {
        return getDay(firmId) | (table.getInt(firmId, ZONE_CHANGE_COUNT) << DAY_BITS);
    }

    public boolean isCounting(int firmId) {
        int sites = table.getInt(firmId, UNCOUNTED_SITES);
        return getUncountedShards(firmId) != 0
                || (sites & membership.getActiveSites()) != 0
                || ((sites & LOST_SITES_FLAG) != 0 && days.hasLostSite(getDay(firmId)));
    }

    /**
     * Returns a bit for each shard of this site whose use the pool does not know. Another shard has only its own bit.
     */
    public long getUncountedShards(int firmId) {
        return table.get(firmId, UNCOUNTED_SHARDS);
    }

    /** Records that the pool has paid the debt of {@code countedShardId}. */
    public void recordCountedShard(int firmId, int countedShardId) {
        table.set(firmId, UNCOUNTED_SHARDS, getUncountedShards(firmId) & ~(1L << countedShardId));
        finishCount(firmId);
    }

    /** Records that the set {@code sites} has counted its shards and has no debt. */
    public void recordCountedSites(int firmId, int sites) {
        table.setBits(firmId, UNCOUNTED_SITES, sites, false);
        finishCount(firmId);
    }

    public void addToBalance(int firmId, long amount) {
        table.add(firmId, BALANCE, amount);
        if (isPool(firmId)) {
            updateSettlement(firmId);
        }
    }

    public void raiseSettledTotal(int firmId, int site, long settledTotal) {
        table.set(firmId, SETTLED_TOTALS + site, Math.max(getSettledTotal(firmId, site), settledTotal));
        updateSettlement(firmId);
    }

    public int getShardId() {
        return shardId;
    }

    public int getShardCount() {
        return shardCount;
    }

    public int getPoolShardId(int firmId) {
        return firmId % shardCount;
    }

    public boolean isPool(int firmId) {
        return shardCount != 0 && getPoolShardId(firmId) == shardId;
    }

    /** Returns the last day that this shard has started for the firm. */
    public int getDay(int firmId) {
        return table.getInt(firmId, DAY);
    }

    public long getMaxValue(int firmId) {
        return table.get(firmId, MAX_VALUE);
    }

    public long getBalance(int firmId) {
        return table.get(firmId, BALANCE);
    }

    public long getAvailable(int firmId) {
        return isCounting(firmId) ? Math.min(0, getUnwithheld(firmId)) : getUnwithheld(firmId);
    }

    /** Returns what is available, or will be after a count. */
    public long getUnwithheld(int firmId) {
        return getBalance(firmId) - table.get(firmId, WITHHELD);
    }

    public long getUsed(int firmId) {
        return table.get(firmId, USED);
    }

    public long getReductionTotal(int firmId) {
        return table.get(firmId, REDUCTION_TOTAL);
    }

    public long getSettledTotal(int firmId, int site) {
        return table.get(firmId, SETTLED_TOTALS + site);
    }

    public boolean hasShare(int firmId) {
        return Sites.contains(table.getInt(firmId, SHARING_SITES), localSite);
    }

    public long getCoveredTotal(int firmId) {
        return table.get(firmId, COVERED_TOTAL);
    }

    /** Returns the available allowance below which the shard asks for more ahead of need. */
    public long getRefillThreshold(int firmId) {
        return table.get(firmId, REFILL_THRESHOLD);
    }

    /** Records the pool's answer to this shard, which is not the pool. */
    public void recordPoolAnswer(int firmId, long refillThreshold) {
        table.set(firmId, REFILL_THRESHOLD, refillThreshold);
        table.setInt(firmId, AWAITS_POOL, 0);
    }

    /**
     * Sets whether the leader keeps calling {@code AllowanceExchange.refreshFirm}, until another shard has answered.
     */
    public void setAwaitsAnswer(int firmId, boolean awaitsAnswer) {
        table.setInt(firmId, AWAITS_POOL, awaitsAnswer ? 1 : 0);
    }

    /** Makes a pool refill at half of a share, and another shard ask its pool until that answers. */
    public void restartRefills(int firmId) {
        table.set(firmId, REFILL_THRESHOLD, isPool(firmId) ? getMaxValue(firmId) / (2 * MAX_SITE_COUNT) : 0);
        table.setInt(firmId, AWAITS_POOL, isPool(firmId) ? 0 : 1);
    }

    private boolean hasNewZone(int firmId) {
        return table.getInt(firmId, ZONE_CHANGE_COUNT) != days.getZoneChangeCount();
    }

    private void startCount(int firmId) {
        if (isPool(firmId)) {
            table.set(firmId, UNCOUNTED_SHARDS, (-1L >>> (Long.SIZE - shardCount)) & ~(1L << shardId));
            table.setBits(firmId, UNCOUNTED_SITES, membership.getActiveSites() & ~Sites.toSet(localSite), true);
        }
        if (needsRecount(firmId)) {
            table.set(firmId, UNCOUNTED_SHARDS, getUncountedShards(firmId) | (1L << shardId));
        }
    }

    private boolean awaitsRecount(int firmId) {
        return (getUncountedShards(firmId) & (1L << shardId)) != 0;
    }

    /** Keeps a later retirement or replacement from reviving a count that has ended. */
    private void finishCount(int firmId) {
        if (!isCounting(firmId)) {
            table.setInt(firmId, UNCOUNTED_SITES, Sites.EMPTY_SET);
        }
    }

    /** The shares of the sharing sites add up to the limit exactly. */
    private long computeShare(int firmId) {
        int sites = table.getInt(firmId, SHARING_SITES);
        if (!isPool(firmId) || !Sites.contains(sites, localSite)) {
            return 0;
        }
        int lowerSiteCount = Integer.bitCount(sites & (Sites.toSet(localSite) - 1));
        return (getMaxValue(firmId) + lowerSiteCount) / Integer.bitCount(sites);
    }

    /**
     * A peer's share is at most half of the limit, so its debt is at most half of the reductions that it has not
     * settled. A replacement without a share cannot settle for its predecessor, and withholds for it as for a peer.
     */
    private void updateSettlement(int firmId) {
        int sharingSites = table.getInt(firmId, SHARING_SITES);
        boolean hasShare = hasShare(firmId);
        long reductionTotal = getReductionTotal(firmId);
        long withheld = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (site == localSite ? !hasShare : Sites.contains(sharingSites, site)) {
                withheld += Math.ceilDiv(Math.max(0, reductionTotal - getSettledTotal(firmId, site)), 2);
            }
        }
        table.set(firmId, WITHHELD, withheld);
        if (hasShare && getBalance(firmId) >= 0) {
            table.set(firmId, SETTLED_TOTALS + localSite, reductionTotal);
        }
        if (getBalance(firmId) >= withheld) {
            table.set(firmId, COVERED_TOTAL, reductionTotal);
        }
    }
}
