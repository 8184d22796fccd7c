package dev.mulberry.node.intake;

import org.agrona.collections.Long2LongHashMap;

/**
 * The accounts of one subscription with a refused mass cancel whose refusal the gateway has yet to process. Their
 * postings and orders in transit must be refused too, because the retry of that mass cancel would end them.
 */
public final class UnacknowledgedRefusals {
    private static final long NO_COMMAND = -1;

    private final Long2LongHashMap commandNumbersByAccount = new Long2LongHashMap(NO_COMMAND);

    /** {@link #NO_COMMAND} while the map is empty, which spares each batch a cache miss. */
    private long lastCommandNumber = NO_COMMAND;

    private long firstUnansweredNumber;

    void addRefusal(int accountId, long commandNumber) {
        commandNumbersByAccount.put(accountId, commandNumber);
        lastCommandNumber = commandNumber;
    }

    public void acknowledgeBefore(long commandNumber) {
        firstUnansweredNumber = commandNumber;
        if (lastCommandNumber != NO_COMMAND && lastCommandNumber < commandNumber) {
            lastCommandNumber = NO_COMMAND;
            commandNumbersByAccount.clear();
        }
    }

    boolean containsAccount(int accountId) {
        return lastCommandNumber != NO_COMMAND && commandNumbersByAccount.get(accountId) >= firstUnansweredNumber;
    }
}
