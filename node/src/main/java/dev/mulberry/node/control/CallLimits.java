package dev.mulberry.node.control;

import dev.mulberry.protocol.Reason;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Bounds the commands that run at once, so that no account takes the room of another. Operators have a pool of their
 * own. A node's own calls have no bound, because each serves a command that has one.
 */
final class CallLimits {
    private static final int MAX_OPERATOR_COUNT = 256;
    private static final int MAX_ACCOUNT_COUNT = 64;

    /** While dealers and viewers together run this many, each can still run {@link #MIN_ACCOUNT_COUNT}. */
    private static final int MAX_SHARED_COUNT = 256;

    private static final int MIN_ACCOUNT_COUNT = 2;

    /** A node that a client is connected to, and that also leads, runs each of its commands once in each role. */
    record Caller(int accountId, boolean isForwarded, boolean isOperator) {}

    private final IntPredicate operatorTest;
    private final Map<Caller, Integer> countsByCaller = new HashMap<>();
    private int operatorCount;
    private int sharedCount;

    CallLimits(IntPredicate operatorTest) {
        this.operatorTest = operatorTest;
    }

    /** Counts a call until {@link #releaseCall}, or throws {@link CommandException} if its account has no room. */
    Caller acquireCall(int accountId, boolean isForwarded) {
        Caller caller = new Caller(accountId, isForwarded, accountId >= 0 && operatorTest.test(accountId));
        int ownCount = countsByCaller.getOrDefault(caller, 0);
        if (caller.isOperator() && operatorCount >= MAX_OPERATOR_COUNT) {
            throw new CommandException(Reason.OVERLOADED, operatorCount + " commands of operators are running");
        }
        if (isShared(caller) && ownCount >= (sharedCount < MAX_SHARED_COUNT ? MAX_ACCOUNT_COUNT : MIN_ACCOUNT_COUNT)) {
            throw new CommandException(Reason.OVERLOADED, ownCount + " commands of this account are running");
        }
        addCalls(caller, 1);
        return caller;
    }

    void releaseCall(Caller caller) {
        addCalls(caller, -1);
    }

    private void addCalls(Caller caller, int count) {
        countsByCaller.merge(caller, count, (first, second) -> first + second == 0 ? null : first + second);
        operatorCount += caller.isOperator() ? count : 0;
        sharedCount += isShared(caller) ? count : 0;
    }

    private static boolean isShared(Caller caller) {
        return caller.accountId() >= 0 && !caller.isOperator();
    }
}
