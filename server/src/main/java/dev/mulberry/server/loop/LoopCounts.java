package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import java.util.Arrays;
import java.util.stream.IntStream;

/** How many loops of each role a node runs, which decides the loop that an {@link Address} reaches. */
public record LoopCounts(int shardLoopCount, int gatewayLoopCount) {
    public int getCount(LoopRole role) {
        return switch (role) {
            case SHARD -> shardLoopCount;
            case GATEWAY -> gatewayLoopCount;
            case CONTROL -> 1;
        };
    }

    /** Returns the number, within its role, of the loop that {@code address} reaches. */
    public int getLoopNumber(int address) {
        return Address.getIndex(address) % getCount(Address.getRole(address));
    }

    /** Returns the address of each loop of {@code nodeId}, ordered by role and number. */
    public int[] getLoopAddresses(int nodeId) {
        return Arrays.stream(LoopRole.values())
                .flatMapToInt(
                        role -> IntStream.range(0, getCount(role)).map(number -> Address.of(nodeId, role, number)))
                .toArray();
    }
}
