package dev.mulberry.node.risk;

import dev.mulberry.node.control.ControlJson;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.UnaryOperator;

/**
 * One result of the {@code firms.list} command.
 *
 * @param date the day of the limits, in {@code timeZone}
 * @param siteNames all sites of the venue
 * @param firmCount the number of firms on all pages
 */
public record FirmPage(String date, String timeZone, List<String> siteNames, int firmCount, List<Row> firms) {
    /**
     * One site's part.
     *
     * @param available what it can still fill without another site
     * @param replacementDay whether {@code used} may lack fills of this day from before the site was replaced or
     *     restored
     */
    public record SiteUsage(long used, long available, boolean replacementDay) {}

    /**
     * One firm.
     *
     * @param dealerCount how many of its accounts are dealers, whose fills no limit counts
     * @param maxDailyValue 0 for no limit
     * @param usageBySite lacks a site of which a shard's leader did not answer, and is empty for a firm without a limit
     */
    public record Row(
            String name,
            int accountCount,
            int dealerCount,
            long maxDailyValue,
            SortedMap<String, SiteUsage> usageBySite) {
        public long sumUsed() {
            return usageBySite.values().stream().mapToLong(SiteUsage::used).sum();
        }

        /**
         * Returns the limit less the day's fills, unless the fills of one of the {@code siteCount} sites are unknown.
         */
        public OptionalLong computeRemaining(int siteCount) {
            return usageBySite.size() == siteCount
                            && usageBySite.values().stream().noneMatch(SiteUsage::replacementDay)
                    ? OptionalLong.of(Math.max(0, maxDailyValue - sumUsed()))
                    : OptionalLong.empty();
        }
    }

    /** Returns all pages as one. {@code command} maps the command's argument to its JSON result. */
    public static FirmPage readAllPages(UnaryOperator<String> command) {
        List<Row> rows = new ArrayList<>();
        FirmPage page;
        do {
            page = ControlJson.decodeValue(command.apply(Integer.toString(rows.size())), FirmPage.class);
        } while (rows.addAll(page.firms()) && rows.size() < page.firmCount());
        return new FirmPage(page.date(), page.timeZone(), page.siteNames(), rows.size(), rows);
    }
}
