package dev.mulberry.testbed.rebalancing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.RiskCommandWriter;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Values;
import dev.mulberry.testbed.market.Relationships;
import dev.mulberry.testbed.workload.Population;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The engine's commands for the controls of {@code bench --venue-controls}. Each shard is the pool of every firm's
 * allowance.
 */
record ControlledVenue(Population population) {
    private static final int PROTECTION_INTERVAL_MILLIS = 1000;

    /**
     * Gives the post or order that {@code commands} has just written a client order id, and returns the command's new
     * length.
     */
    static int appendClientOrderId(CommandWriter commands, int commandLength, long requestId) {
        byte[] id = Long.toString(requestId + 1_000_000_000_000_000_000L).getBytes(US_ASCII);
        UnsafeBuffer reference = new UnsafeBuffer(new byte[ClientReference.EMPTY_ENCODED_LENGTH + id.length]);
        reference.putByte(0, (byte) id.length);
        reference.putBytes(1, id);
        return commands.appendClientReference(commandLength, reference, 0, reference.capacity());
    }

    void appendControls(EntryWriter entry, int shard) {
        CommandWriter commands = new CommandWriter();
        int[] firmIds = IntStream.range(0, population.getAccountCount())
                .map(this::getFirmId)
                .toArray();
        entry.appendCommand(commands.getBuffer(), 0, commands.writeAccountFirms(0, firmIds.length, 0, firmIds));
        for (int dealer = 0; dealer < population.dealerCount(); dealer++) {
            entry.appendCommand(
                    commands.getBuffer(),
                    0,
                    commands.writeDealerRule(0, firmIds[dealer], /* blocksByDefault= */ false, findBlocks(dealer)));
            entry.appendCommand(
                    commands.getBuffer(),
                    0,
                    commands.writeQuoteProtection(0, dealer, Values.MAX_LIMIT, PROTECTION_INTERVAL_MILLIS));
        }
        RiskCommandWriter risk = new RiskCommandWriter();
        DailyLimit limit = DailyLimit.NONE.withMaxValue(Values.MAX_LIMIT);
        for (int firmId = firmIds[population.dealerCount()]; firmId <= firmIds[firmIds.length - 1]; firmId++) {
            entry.appendCommand(risk.getBuffer(), 0, risk.writeDailyLimit(0, firmId, limit, 0, 1));
        }
        for (int id = shard; id < population.instrumentCount(); id += Protocol.MAX_SHARD_COUNT) {
            entry.appendCommand(risk.getBuffer(), 0, risk.writeValueRules(0, id, Values.MAX_LIMIT, PriceType.PERCENT));
        }
    }

    private BitSet findBlocks(int dealer) {
        BitSet firmIds = new BitSet();
        IntStream.range(population.dealerCount(), population.getAccountCount())
                .filter(trader -> Relationships.SOME_BLOCKED.isBlocked(dealer, trader))
                .forEach(trader -> firmIds.set(getFirmId(trader)));
        return firmIds;
    }

    private int getFirmId(int account) {
        int dealerCount = population.dealerCount();
        return 1 + (account < dealerCount ? account : dealerCount + Relationships.getClientFirm(account));
    }
}
