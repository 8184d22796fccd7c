package dev.mulberry.engine.allowance;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.settings.EngineSettings;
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
 */
public final class Allowances {
    private static final RowLayout LAYOUT = new RowLayout();

    // An order that has allowance reads only the first cache line.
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

    private final Table table;
    private final LimitDays days;
    private final int localSite;

    private int shardId;
    private int shardCount;
    private int activeCount;

    public Allowances(StateStore store, ShardClock clock, Membership membership, EngineSettings settings) {
        table = store.createTable("allowances.table", 2 * Table.LONGS_PER_CACHE_LINE);
        localSite = settings.site();
        days = new LimitDays(store, clock, membership, localSite, settings.siteCount());
        store.addScalar("allowances.shardId", () -> shardId, value -> shardId = (int) value);
        store.addScalar("allowances.shardCount", () -> shardCount, value -> shardCount = (int) value);
        store.addScalar("allowances.activeCount", () -> activeCount, value -> activeCount = (int) value);
    }

    public LimitDays getDays() {
        return days;
    }

    public boolean hasLimits() {
        return activeCount != 0;
    }

    public boolean isLimited(int firmId) {
        return activeCount != 0 && table.getInt(firmId, ACTIVE) != 0;
    }

    public void prefetchFirm(int firmId, CacheLineLoader loader) {
        loader.addLine(table.getAddress(firmId));
    }

    public DailyLimit getLimit(int firmId) {
        return new DailyLimit(getMaxValue(firmId), getReductionTotal(firmId), table.getInt(firmId, ACTIVE) != 0);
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
                        || table.getInt(firmId, AWAITS_POOL) != 0
                        || table.get(firmId, WITHHELD) > 0
                        || getBalance(firmId) < 0);
    }

    /** Counts a fill of an order that {@code AllowanceGate} has admitted. */
    public void chargeFill(int firmId, long price, long quantity, PriceType priceType) {
        long value = Values.computeValue(price, quantity, priceType);
        long fractions =
                table.get(firmId, ROUNDING_FRACTIONS) + Values.computeRoundingFractions(price, quantity, priceType);
        if (fractions >= Values.FRACTIONS_PER_UNIT) {
            fractions -= Values.FRACTIONS_PER_UNIT;
            value--;
        }
        table.set(firmId, ROUNDING_FRACTIONS, fractions);
        table.add(firmId, USED, value);
        table.add(firmId, BALANCE, -value);
    }

    public void setLimit(int firmId, DailyLimit limit, int newShardId, int newShardCount) {
        shardId = newShardId;
        shardCount = newShardCount;
        long previousShare = computeShare(firmId);
        activeCount += (limit.active() ? 1 : 0) - table.getInt(firmId, ACTIVE);
        table.setInt(firmId, ACTIVE, limit.active() ? 1 : 0);
        table.set(firmId, MAX_VALUE, limit.maxValue());
        table.set(firmId, REDUCTION_TOTAL, limit.reductionTotal());
        addToBalance(firmId, computeShare(firmId) - previousShare);
        restartRefills(firmId);
    }

    /** Discards the allowance of an earlier day. The entry must be stamped. */
    public void advanceDay(int firmId) {
        int day = days.computeCurrentDay();
        if (day > getDay(firmId)) {
            days.commitCurrentDay();
            table.setInt(firmId, DAY, day);
            table.setInt(firmId, SHARING_SITES, days.findSharingSites(day));
            table.set(firmId, USED, 0);
            table.set(firmId, ROUNDING_FRACTIONS, 0);
            table.set(firmId, BALANCE, 0);
            addToBalance(firmId, computeShare(firmId));
            restartRefills(firmId);
        }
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
        return getPoolShardId(firmId) == shardId;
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

    /** Makes a pool refill at half of a share, and another shard ask its pool until that answers. */
    public void restartRefills(int firmId) {
        table.set(firmId, REFILL_THRESHOLD, isPool(firmId) ? getMaxValue(firmId) / (2 * MAX_SITE_COUNT) : 0);
        table.setInt(firmId, AWAITS_POOL, isPool(firmId) ? 0 : 1);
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
        boolean hasShare = Sites.contains(sharingSites, localSite);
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
