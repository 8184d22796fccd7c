package dev.mulberry.engine.settings;

import dev.mulberry.engine.command.PolicyKind;

/**
 * The policy parameters that an operator can change on a running shard.
 *
 * @param disabledFeatures a bit set that the policy defines, for measuring each feature's gain; 0 in production
 * @param parkPercent the part of a book's idle quota that a site parks in its reserve; 0 turns parking off
 * @param parkIdleMillis the interval over which a book's local demand is observed before its surplus is parked
 */
public record PolicySettings(PolicyKind policy, int disabledFeatures, int parkPercent, int parkIdleMillis) {
    public static final PolicySettings DEFAULT = new PolicySettings(PolicyKind.FORECAST, 0, 70, 2000);
}
