package dev.mulberry.node.control;

import java.util.List;

/**
 * The result of the {@code schedule.show} command.
 *
 * @param summary sentences that say what the venue accepts now, and why
 * @param schedule the arguments of {@code schedule.load}, or empty without a schedule
 * @param throughNanos the time of the load or of the latest transition that the site has applied
 */
public record TradingDayStatus(String summary, List<List<String>> schedule, long throughNanos) {}
