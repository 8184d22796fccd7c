package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The ids of the closes and disables that a site has applied. Changes with one {@code withdrawalId} are copies of one
 * operator's mass cancel, whichever sites committed them, and only the first to arrive withdraws anything.
 */
public final class WithdrawalIds {
    /** Marks a halt, and a numbered close or disable. */
    static final long NONE = 0;

    /** Needs no quoting in a shell, and cannot be taken for an option. */
    private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,63}");

    private final LongHashSet appliedIds = new LongHashSet();

    /** The restrictions in force that a close or disable with an id has added. */
    private final Long2LongHashMap idsByRestrictionChangeId = new Long2LongHashMap(NONE);

    WithdrawalIds() {}

    /**
     * Returns the {@code withdrawalId} for the operator's {@code id}. It is negative, so it differs from every request
     * id. Sites of different releases must compute the same value.
     *
     * @param accountId {@code Withdrawals.ALL_ACCOUNTS} for a close
     */
    public static long computeId(int accountId, boolean cancelPostings, String id) {
        UUID hash = UUID.nameUUIDFromBytes((accountId + " " + cancelPostings + " " + id).getBytes(UTF_8));
        return ~((hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) >>> 2);
    }

    static void requireValidId(String id) {
        if (!ID_PATTERN.matcher(id).matches()) {
            throw new CommandException("id '" + id + "' must be 1 to 64 ASCII letters, digits and the characters "
                    + ". _ : -, and start with a letter or digit");
        }
    }

    /** Returns the end of a command's summary. */
    static String describeId(Optional<String> id) {
        return id.map(text -> " (id " + text + ")").orElse(" (it has no id, because not every node is upgraded)");
    }

    /** Returns false if the site has applied {@code withdrawalId} before. */
    boolean addId(long withdrawalId) {
        return appliedIds.add(withdrawalId);
    }

    boolean isEmpty() {
        return appliedIds.isEmpty();
    }

    void onRestrictionAdded(long changeId, long withdrawalId) {
        if (withdrawalId != NONE) {
            idsByRestrictionChangeId.put(changeId, withdrawalId);
        }
    }

    void onRestrictionRemoved(long addChangeId) {
        idsByRestrictionChangeId.remove(addChangeId);
    }

    /** Returns whether the site has applied {@code withdrawalId}, and a resume or enable of every copy that it has. */
    boolean hasEnded(long withdrawalId) {
        return appliedIds.contains(withdrawalId) && !idsByRestrictionChangeId.containsValue(withdrawalId);
    }
}
