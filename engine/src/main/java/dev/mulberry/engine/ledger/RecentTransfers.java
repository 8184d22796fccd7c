package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import java.util.HashMap;
import java.util.Map;

/** The newest transfers, kept only so that queries can tell quota in flight from the rest of a share. */
public final class RecentTransfers {
    /** When the queue is full, its oldest transfer is reported as part of the recipient's share. */
    private static final int CAPACITY = 1024;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int POSTING = LAYOUT.addLong();
    private static final int GRANTER = LAYOUT.addLong();
    private static final int INDEX = LAYOUT.addLong();
    private static final int RECIPIENT = LAYOUT.addLong();
    private static final int QUANTITY = LAYOUT.addLong();

    private final RowQueue transfers;
    private final OriginLogs logs;
    private final Membership membership;

    RecentTransfers(StateStore store, OriginLogs logs, Membership membership) {
        transfers = new RowQueue(store, "recentTransfers.transfers", LAYOUT.getWidth());
        this.logs = logs;
        this.membership = membership;
    }

    /** Returns, by posting and then by recipient, the quantity that the recipient has not acknowledged. */
    public Map<Integer, long[]> sumInFlight() {
        Map<Integer, long[]> sums = new HashMap<>();
        for (int row = transfers.getHead(); row != NO_ROW; row = transfers.getNext(row)) {
            if (isInFlight(row)) {
                long[] byRecipient =
                        sums.computeIfAbsent(transfers.getInt(row, POSTING), _ -> new long[MAX_SITE_COUNT]);
                byRecipient[transfers.getInt(row, RECIPIENT)] += transfers.get(row, QUANTITY);
            }
        }
        return sums;
    }

    void add(int posting, int granter, long index, int recipient, long quantity) {
        while (transfers.getCount() == CAPACITY || (!transfers.isEmpty() && !isInFlight(transfers.getHead()))) {
            transfers.removeHead();
        }
        int row = transfers.append(posting);
        transfers.set(row, GRANTER, granter);
        transfers.set(row, INDEX, index);
        transfers.set(row, RECIPIENT, recipient);
        transfers.set(row, QUANTITY, quantity);
    }

    private boolean isInFlight(int row) {
        int recipient = transfers.getInt(row, RECIPIENT);
        int acknowledgingSites = logs.getAcknowledgingSites(transfers.getInt(row, GRANTER), transfers.get(row, INDEX));
        return !Sites.contains(acknowledgingSites, recipient) && !membership.isClosed(recipient);
    }
}
