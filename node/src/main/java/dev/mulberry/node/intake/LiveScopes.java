package dev.mulberry.node.intake;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.command.MassCancelCommandDecoder;
import dev.mulberry.engine.command.MessageHeaderDecoder;
import dev.mulberry.protocol.Protocol;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Exempts from a limit the mass cancels that stop something. Between two calls of {@link #clear}, an account's rows are
 * scanned once and each of its scopes is exempt once, so a flood costs neither more scans nor more storage.
 */
final class LiveScopes {
    private final Int2ObjectHashMap<IntHashSet> instrumentIdsByAccount = new Int2ObjectHashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final MassCancelCommandDecoder massCancel = new MassCancelCommandDecoder();

    /** Returns whether {@code command}, a mass cancel or one of its withdrawals, is exempt. */
    boolean tryExempt(ShardEngine engine, DirectBuffer command) {
        if (isWithdrawal(command)) {
            // A withdrawal at this site alone logs an event only if it stops its target.
            return massCancel.atAllSites() == 0
                    || engine.getQueries()
                            .isFillable(
                                    massCancel.accountId(), massCancel.targetRequestId(), massCancel.instrumentId());
        }
        return getLiveScopes(engine, massCancel.accountId()).remove(massCancel.instrumentId());
    }

    boolean isWithdrawal(DirectBuffer command) {
        return massCancel.wrapAndApplyHeader(command, 0, header).targetRequestId() != 0;
    }

    IntHashSet getLiveScopes(ShardEngine engine, int accountId) {
        return instrumentIdsByAccount.computeIfAbsent(accountId, _ -> findLiveScopes(engine, accountId));
    }

    void clear() {
        instrumentIdsByAccount.clear();
    }

    private static IntHashSet findLiveScopes(ShardEngine engine, int accountId) {
        IntHashSet instrumentIds = new IntHashSet();
        engine.getQueries().visitLiveInstruments(accountId, instrumentIds::add);
        if (!instrumentIds.isEmpty()) {
            instrumentIds.add(Protocol.ALL_INSTRUMENTS);
        }
        return instrumentIds;
    }
}
