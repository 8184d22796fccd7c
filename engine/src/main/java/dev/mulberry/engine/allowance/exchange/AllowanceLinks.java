package dev.mulberry.engine.allowance.exchange;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.protocol.Protocol;

/**
 * The totals of a firm's allowance that this shard has sent to and received from each other shard today. Every message
 * states both, so a lost, repeated or reordered one neither creates nor destroys allowance.
 */
final class AllowanceLinks extends KeyedRows {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int DAY = LAYOUT.addInt();
    private static final int INCARNATION = LAYOUT.addInt();
    private static final int SENT = LAYOUT.addLong();
    private static final int RECEIVED = LAYOUT.addLong();
    private static final int REPORTED_USE = LAYOUT.addLong();

    AllowanceLinks(StateStore store) {
        super(store, "allowanceLinks", LAYOUT);
    }

    /**
     * Returns the link's row, whose totals start at 0 on each day and with each {@code incarnation} of the other site.
     */
    int openLink(int firmId, int site, int shardId, int day, int incarnation) {
        long address = (long) site * Protocol.MAX_SHARD_COUNT + shardId;
        int link = findRow(firmId, address);
        if (link == NO_ROW) {
            link = insertRow(firmId, address);
        }
        if (table.getInt(link, DAY) != day || table.getInt(link, INCARNATION) != incarnation) {
            table.setInt(link, DAY, day);
            table.setInt(link, INCARNATION, incarnation);
            table.set(link, SENT, 0);
            table.set(link, RECEIVED, 0);
            table.set(link, REPORTED_USE, 0);
        }
        return link;
    }

    int getFirmId(int link) {
        return (int) getFirstKey(link);
    }

    int getSite(int link) {
        return (int) (getSecondKey(link) / Protocol.MAX_SHARD_COUNT);
    }

    int getShardId(int link) {
        return (int) (getSecondKey(link) % Protocol.MAX_SHARD_COUNT);
    }

    long getSent(int link) {
        return table.get(link, SENT);
    }

    long getReceived(int link) {
        return table.get(link, RECEIVED);
    }

    void addSent(int link, long amount) {
        table.add(link, SENT, amount);
    }

    /** Records a message of the other shard, and returns the allowance in it that is new. */
    long recordMessage(int link, long sentTotal, long used) {
        long amount = Math.max(0, sentTotal - getReceived(link));
        table.add(link, RECEIVED, amount);
        table.set(link, REPORTED_USE, Math.max(table.get(link, REPORTED_USE), used));
        return amount;
    }

    /** Returns the most that a shard can still hold of what its pool has granted. */
    long computeMaxHolding(int link) {
        return getSent(link) - getReceived(link) - table.get(link, REPORTED_USE);
    }
}
