package dev.mulberry.audit.check;

/**
 * The checked properties, each with the number of its promise in docs/concepts/guarantees.md or the name of its
 * feature.
 */
public enum Rule {
    /** In timestamp order, the fills of a posting never exceed its last final quantity. Void fills count too. */
    NO_OVERSELL(1),
    /** The final quantity of a post or amend is the requested one, or what had already been sold. */
    QUANTITY_AS_REQUESTED(1),
    /** After the faults, every unit that is not sold, cancelled or in doubt can be bought. */
    NO_LOST_INVENTORY(1),
    /** An order fills only at its own site, within its quantity, minimum and limit price. */
    ORDER_TERMS_RESPECTED(1),
    /** However often a request is retried, it has one outcome. */
    EXECUTED_AT_MOST_ONCE(1),
    /** A request that was rejected with any reason but OUTCOME_UNKNOWN has no surviving event. */
    REJECTION_CHANGES_NOTHING(1),
    /**
     * A final cancel says that its target never ran only if the history lacks it, and that it had ended only if it ran.
     */
    CANCEL_REASON_IS_TRUE(1),
    /**
     * An amend is rejected as TARGET_CLOSED only after its posting ended, and as STALE_AMEND only if a later one ran.
     */
    AMEND_REASON_IS_TRUE(1),
    /** Each filled total of an order is the sum of its earlier fills, and no fill follows its final cancel. */
    ORDER_TOTAL_IS_EXACT(1),
    /** No valid request is refused as invalid, or for a halt, cancel or retirement that never happened. */
    REFUSAL_REASON_IS_POSSIBLE(1),
    /**
     * An order's report has its side and quantity, is terminal only at its end, and has a reason that fits its time in
     * force.
     */
    ORDER_REPORT_IS_WELL_FORMED(1),
    /** No order is both sent and filled during a halt of its instrument. */
    HALT_STOPS_FILLS(1),

    /** Every report that is not void equals an event of the final history. */
    REPORT_SURVIVES(2),
    /** No confirmed fill lies beyond the cut-off of a retired site. */
    CONFIRMED_FILL_SURVIVES(2),
    /** No fill is both made and confirmed while its site is cut off. */
    CONFIRMATION_NEEDS_SECOND_SITE(2),
    /** Every fill is in the end either confirmed or reported as void. */
    FILL_IS_CONFIRMED(2),
    /** A session that is rejected with HISTORY_LOST also learns the cut-off, without which it cannot continue. */
    CUT_OFF_IS_REPORTED(2),
    /** A reported cut-off is the last event of that incarnation in the final history. */
    CUT_OFF_IS_EXACT(2),
    /** An order that was open at a retired site ends, and an expiry for that reason states its surviving fills. */
    LOST_ORDER_ENDS(2),
    /** The fills of an order that survive the loss of its site reach its minimum, or none survives. */
    MINIMUM_SURVIVES_CUT_OFF(2),

    /** The final history is identical at every site. */
    SITES_CONVERGE(3),
    /** Sites of the previous and of this release import each other's events. */
    SITES_IMPORT_DURING_UPGRADE(3),
    /** What a site served as stable history during the faults is a prefix of the final history. */
    STABLE_HISTORY_IS_APPEND_ONLY(3),
    /** The history is sorted by timestamp and site, and no origin log has a gap. */
    HISTORY_IS_ORDERED(3),
    /** A session receives only the reports of its account and route, each once, in the order of their origin log. */
    REPORTS_ARRIVE_IN_ORDER(3),
    /** A session receives every fill of its account. */
    NO_FILL_IS_MISSED(3),
    /** A status query returns every report that the session had received for the request. */
    READ_YOUR_WRITES(3),
    /** A book is at least as new as everything that the session had seen. */
    MONOTONIC_READS(3),
    /** A request other than a cancel is ordered after every report that the session had received. */
    WRITES_FOLLOW_READS(3),

    /** Every request reaches a final answer, unless its only answers are void. */
    REQUEST_IS_ANSWERED(4),
    /** No cancel is rejected. */
    CANCEL_IS_ACCEPTED(4),
    /** A cancel is answered within 5 s of the time at which its shard and site answer a later request. */
    CANCEL_IS_LOCAL(4),
    /** A site does not fill a posting after it has logged the cancel. */
    CANCEL_STOPS_LOCAL_FILLS(4),
    /** A final cancel follows all fills of the posting, and states their sum. */
    FINAL_CANCEL_IS_EXACT(4),
    /** Every mass cancel is in the end reported as accepted. */
    MASS_CANCEL_IS_ACKNOWLEDGED(4),
    /** A site that has applied a mass cancel fills no posting or order whose own site had not applied it. */
    MASS_CANCEL_IS_COMPLETE(4),
    /** Neither a mass cancel nor its repeat ends what a site accepted after it learnt of that mass cancel. */
    MASS_CANCEL_SPARES_LATER_ONES(4),
    /** An order that rests when its site logs a close fills no more, and ends. */
    CLOSE_ENDS_ORDERS(4),
    /** Closes with one id run once at each site, and cancel no posting that a site accepted after that. */
    CLOSE_RUNS_ONCE(4),

    /** The wall time of an event is within the clock bound of the interval between its request and its report. */
    CLOCK_WITHIN_BOUND(5),
    /** No hybrid timestamp is further ahead than the clock bound. */
    TIMESTAMP_WITHIN_BOUND(5),

    /** A fill takes the best price, and then the oldest posting, among those that have a share at its site. */
    FILL_FOLLOWS_PRIORITY("matching"),
    /** A fill is at the price that its site had last applied to the posting. */
    FILL_IS_AT_POSTED_PRICE("matching"),
    /** A new order that may wait fills within its bound of the best price that its site holds, the reserve included. */
    PRICE_IS_PROTECTED("matching"),
    /** A site does not keep refusing orders that its own reserve could fill. */
    REFUSAL_FETCHES_QUOTA("matching"),
    /** No order expires for lack of quantity while its site has a share that could fill it. */
    ORDER_TAKES_LOCAL_SHARE("matching"),
    /** An order expires as SOLD_OUT only if its site knows of no matching quantity at any site. */
    SOLD_OUT_IS_TRUE("matching"),
    /** No amend increases a posting that its home knows to be sold out. */
    SOLD_OUT_POSTING_STAYS_CLOSED("matching"),
    /** No order keeps resting while its site holds quota that it could fill. */
    NO_FILLABLE_ORDER_RESTS("matching"),
    /** A queued order does not fill after its quota wait. */
    FILL_WITHIN_QUOTA_WAIT("matching"),
    /**
     * A site does not fill a posting while it lacks an event of the home that is older than the posting's suspension
     * timeout.
     */
    FILL_WITHIN_SUSPENSION_TIMEOUT("matching"),

    /** A posting that is sent with an age does not start after its request timeout. */
    POSTING_STARTS_BEFORE_EXPIRY("senders"),
    /** No order above an account's maximum quantity runs, nor more through one node than its rate and burst allow. */
    LIMIT_IS_ENFORCED("limits"),
    /** No request is refused for a limit that its account does not have, or has not reached. */
    LIMIT_REFUSES_ONLY_EXCESS("limits"),

    /** Each posting of a closed session with cancel-on-disconnect is cancelled, unless its site is lost. */
    DISCONNECT_CANCELS_POSTINGS("disconnects"),
    /** A site does not cancel those postings while the session is connected. */
    CONNECTION_KEEPS_POSTINGS("disconnects"),

    /** A FIX session receives each fill of its account once, and a bust for exactly those that the history lacks. */
    FIX_FILLS_MATCH_HISTORY("fix"),
    /** Each FIX fill is followed by one confirmation or one bust. */
    FIX_FILL_IS_CONFIRMED("fix"),
    /** An execution report states the sum of the order's fills, within the accepted terms. None follows its end. */
    FIX_ORDER_IS_CONSISTENT("fix"),
    /** A ClOrdID names one order and has one outcome, and the final mass cancel leaves no order open. */
    FIX_REQUEST_HAS_ONE_OUTCOME("fix"),
    /** A request whose SecurityID contradicts its Symbol, or whose Side contradicts its target, is rejected. */
    FIX_CONTRADICTION_IS_REJECTED("fix"),
    /** A FIX fill names the other account of that fill in the history as the contra firm. */
    FIX_FILL_NAMES_COUNTERPARTY("fix"),
    /**
     * A quote fills only at its price, and for at most its size, which after its answer includes earlier quotes' fills.
     */
    FIX_QUOTE_FILLS_WITHIN_TERMS("fix"),
    /** A drop copy receives each fill of its account once, from any site, and then one confirmation or bust. */
    DROP_COPY_MATCHES_HISTORY("fix"),

    /**
     * Every posting, amend and fill meets its instrument's tick and lot size, and every posting its minimum quantity.
     */
    INSTRUMENT_RULES_HOLD("instruments"),
    /** No fill, share or move of quota is below its instrument's minimum fill quantity. */
    FILL_MEETS_INSTRUMENT_MINIMUM("instruments"),
    /** No fill or amend leaves less than that of a posting. */
    REMAINDER_MEETS_INSTRUMENT_MINIMUM("instruments"),
    /** No request that is sent after a delisting posts, amends or fills anything. */
    DELISTING_ENDS_TRADING("instruments"),

    /** No fill is between two accounts of one firm. */
    FIRM_NEVER_TRADES_WITH_ITSELF("controls"),
    /** Each side's report of a fill names the firm of the other side. */
    FILL_NAMES_COUNTERPARTY_FIRM("controls"),
    /**
     * From the answer to a block until its unblock is sent, no site that is not pending fills between the two firms.
     */
    BLOCK_STOPS_FILLS("controls"),
    /** No order, posting or amend runs with a price outside its instrument's band. */
    PRICE_BAND_HOLDS("controls"),
    /** No order, posting or amend runs with a value above its instrument's maximum. */
    MAX_ORDER_VALUE_HOLDS("controls"),
    /**
     * A firm's surviving fills of one day, over all shards and sites, never exceed the highest limit that was sent by
     * then.
     */
    DAILY_LIMIT_HOLDS("controls"),
    /** An order expires as DAILY_VALUE_LIMIT only if its firm lacks room. */
    DAILY_LIMIT_EXPIRY_IS_TRUE("controls"),
    /** After a limit is lowered below what the firm has used, no site that is not pending fills its orders. */
    LOWER_DAILY_LIMIT_STOPS_FILLS("controls"),
    /**
     * Once a dealer's fills in one shard at one site reach its quote protection, no further order fills before a
     * withdrawal.
     */
    QUOTE_PROTECTION_STOPS_FILLS("controls"),
    /** Only a dealer with quote protection has a trigger, and each of its sessions receives it. */
    QUOTE_PROTECTION_IS_REPORTED("controls"),
    /** The first event of an order or posting has its terms and the client's identifiers. */
    ORDER_RECORD_MATCHES_REQUEST("controls"),
    /** A bust event repeats the fields of its fill, and has the site and the reason of an operator's command. */
    BUST_MATCHES_COMMAND("controls"),
    /** A confirmed bust is in the final history, and so is an accepted one whose site is not lost. */
    BUST_SURVIVES("controls"),
    /** Each session of both parties is told of a bust, and again only after it has resumed from a token. */
    BUST_IS_REPORTED("controls"),
    /** Each row of a trade report has the terms, parties and status of a fill. Only an unconfirmed one can be lost. */
    TRADE_REPORT_MATCHES_HISTORY("controls"),
    /** A complete trade report has every fill up to its time once, in history order. */
    TRADE_REPORT_IS_COMPLETE("controls"),

    /** No site fills during a pre-open, by hand or by schedule. */
    PRE_OPEN_STOPS_FILLS("schedule"),
    /** A site that has the schedule neither fills nor accepts a posting outside its hours. */
    SCHEDULED_CLOSE_STOPS_TRADING("schedule"),

    /** A series of exports holds the final history, row by row. */
    EXPORT_MATCHES_HISTORY("export"),
    /** An export with {@code --through} that succeeds holds every event up to that time, and no later one. */
    EXPORT_IS_COMPLETE("export"),
    /**
     * The file of {@code --follow}, killed and continued at one site after another, holds the final history, row by
     * row.
     */
    SUBSCRIPTION_MATCHES_HISTORY("export"),
    /** Another site writes the same bytes for the same ranges. */
    EXPORTS_ARE_IDENTICAL("export"),
    /** After the faults, the series can be continued and repeated, and {@code mulberry audit} accepts it. */
    EXPORT_PASSES_AUDIT("export"),

    /** A placement command succeeds. A drained or removed node then leads nothing, and any other leads again. */
    PLACEMENT_REACHES_GOAL("placement"),

    /** Some site refuses a read of events that are older than the retention period. */
    OLD_HISTORY_IS_ARCHIVED("retention"),
    /** Such a read is complete or refused. Only a read from the beginning starts later, and it has no gap. */
    ARCHIVING_LEAVES_NO_GAP("retention");

    private final String promise;

    Rule(int promiseNumber) {
        this(Integer.toString(promiseNumber));
    }

    Rule(String promise) {
        this.promise = promise;
    }

    public String getPromise() {
        return promise;
    }
}
