/*
 * A firm's daily value limit: engine/src/main/java/dev/mulberry/engine/allowance.
 *
 * Holders 0 to 2 are the sites' pools, and holder 3 is another shard of site 0. Each is a replicated state machine, so a failover only
 * delays it. Each learns the operator's limits and starts its days by itself, at any time: that covers partitions and clock errors.
 * A message states its link's total, so receiving any total that was once sent covers lost, repeated and reordered messages.
 *
 * The assertion: no fill takes a day's sum above the limit that its shard knows, or a later and higher one.
 *
 * Every transfer and fill has the value 1. The model leaves out when allowance moves, which only affects progress.
 *
 * check pass: -DL0=4 -DL1=2 -DL2=3 -DTRANSFERS=2
 * check pass: -DL0=3 -DL1=5 -DL2=2 -DTRANSFERS=2
 * check pass: -DL0=4 -DL1=3 -DL2=2 -DTRANSFERS=2
 * check pass: -DL0=6 -DL1=4 -DL2=4 -DTRANSFERS=3
 * check pass: -DL0=3 -DL1=2 -DL2=2 -DTRANSFERS=1 -DDAYS=2
 * check pass: -DL0=3 -DL1=3 -DL2=3 -DTRANSFERS=2 -DDAYS=2 -DSITE_LOSS
 * check pass: -DL0=6 -DL1=3 -DL2=3 -DTRANSFERS=2 -DSITE_LOSS
 * check fail: -DL0=6 -DL1=3 -DL2=3 -DTRANSFERS=2 -DSITE_LOSS -DREPLACEMENT_SETTLES
 * check fail: -DL0=4 -DL1=2 -DL2=3 -DTRANSFERS=2 -DNO_WITHHOLDING
 * check fail: -DL0=4 -DL1=2 -DL2=3 -DTRANSFERS=2 -DSHARD_KEEPS_OLD_GRANT
 * check fail: -DL0=4 -DL1=2 -DL2=3 -DTRANSFERS=2 -DSHARD_ACCEPTS_UNCOVERED_GRANT
 * check fail: -DL0=4 -DL1=2 -DL2=3 -DTRANSFERS=2 -DSETTLES_WITH_DEBT
 * check fail: -DL0=6 -DL1=4 -DL2=4 -DTRANSFERS=3 -DSENDS_TO_UNINFORMED_PEER
 * check fail: -DL0=3 -DL1=2 -DL2=2 -DTRANSFERS=1 -DDAYS=2 -DACCEPTS_OTHER_DAY
 * check fail: -DL0=3 -DL1=3 -DL2=3 -DTRANSFERS=2 -DDAYS=2 -DSITE_LOSS -DREPLACEMENT_TAKES_SHARE
 * check fail: -DL0=3 -DL1=3 -DL2=3 -DTRANSFERS=2 -DDAYS=2 -DSITE_LOSS -DINHERITS_AT_ONCE
 */

#ifndef DAYS
#define DAYS 1
#endif

#define SHARD 3
#define LOST 2
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define LIMIT(v) ((v) == 0 -> L0 : ((v) == 1 -> L1 : L2))
#define LAST_VERSION (L1 != L2 -> 2 : (L0 != L1 -> 1 : 0))
#define BOUND(v) ((v) == 0 -> MAX(L0, MAX(L1, L2)) : ((v) == 1 -> MAX(L1, L2) : L2))
#define REDUCTIONS(h) ((version[h] > 0 -> MAX(0, L0 - L1) : 0) + (version[h] > 1 -> MAX(0, L1 - L2) : 0))
#define SHARE(p) (sharing[p] == 0 -> 0 : (LIMIT(version[p]) + (p)) / sharing[p])
#define LINK(d, from, to) ((d) * 16 + (from) * 4 + (to))

/* A replacement without a share cannot settle for its predecessor, and withholds for it. */
#ifdef REPLACEMENT_SETTLES
#define SETTLES(p) true
#else
#define SETTLES(p) (sharing[p] != 0)
#endif

#ifdef NO_WITHHOLDING
#define WITHHELD(p) 0
#else
#define WITHHELD_FOR(p, q) ((q) == LOST && sharing[p] == 2 -> 0 : (MAX(0, REDUCTIONS(p) - settled[(p) * 3 + (q)]) + 1) / 2)
#define WITHHELD(p) (WITHHELD_FOR(p, ((p) + 1) % 3) + WITHHELD_FOR(p, ((p) + 2) % 3) + (SETTLES(p) -> 0 : WITHHELD_FOR(p, p)))
#endif

#define AVAILABLE(h) ((h) == SHARD -> balance[h] : balance[h] - WITHHELD(h))

byte version[4];
byte day[4];
short balance[4];

/* Among how many sites a pool divides the limit today, or 0 if it has no share. */
byte sharing[3] = 3;

/* settled[3 * p + q] is the reduction total that pool p knows pool q to have settled. */
byte settled[9];
byte covered;

byte sent[DAYS * 16];
byte received[DAYS * 16];

/* The message from pool 0 to its shard that is in the network. */
byte grantDay, grantTotal, grantCovered;

byte filled[DAYS];
byte transferCount;

mtype = { RUNNING, CLOSED, REPLACED };
mtype lostState = RUNNING;

/* The last day that any holder had started when the site was closed, and when it was replaced. */
byte closureDay, joinDay;

#define IS_UP(h) ((h) != LOST || lostState != CLOSED)
#define LATEST_DAY MAX(MAX(day[0], day[1]), MAX(day[2], day[SHARD]))

inline updateSettlement(p) {
#ifdef SETTLES_WITH_DEBT
    settled[p * 4] = REDUCTIONS(p);
#else
    settled[p * 4] = (SETTLES(p) && balance[p] >= 0 -> REDUCTIONS(p) : settled[p * 4]);
#endif
    covered = (p == 0 && balance[0] >= WITHHELD(0) -> REDUCTIONS(0) : covered)
}

inline sendAllowance(from, to, amount) {
    sent[LINK(day[from], from, to)] = sent[LINK(day[from], from, to)] + amount;
    balance[from] = balance[from] - amount
}

inline fillOrder(h) {
    balance[h]--;
    filled[day[h]]++;
    assert(filled[day[h]] <= BOUND(version[h]))
}

inline receiveFrom(p, from) {
    received[LINK(day[p], from, p)]++;
    balance[p]++;
    updateSettlement(p)
}

#define HAS_MESSAGE(p, from) (received[LINK(day[p], from, p)] < sent[LINK(day[p], from, p)])

#ifdef SENDS_TO_UNINFORMED_PEER
#define MAY_SEND(p, q) (balance[p] > 0 && transferCount < TRANSFERS && IS_UP(q))
#else
#define MAY_SEND(p, q) (balance[p] > 0 && transferCount < TRANSFERS && IS_UP(q) && REDUCTIONS(q) >= REDUCTIONS(p))
#endif

/* A peer that has started a later day reports that day, and is ignored. An earlier day's report is the one that it sent then. */
#define HAS_SETTLEMENT(p, q) (day[q] <= day[p] && settled[(p) * 3 + (q)] < settled[(q) * 4])

#define PEER_STEPS(p, q) \
    :: d_step { IS_UP(p) && MAY_SEND(p, q) -> transferCount++; sendAllowance(p, q, 1) } \
    :: d_step { IS_UP(p) && HAS_MESSAGE(p, q) -> receiveFrom(p, q) } \
    :: d_step { IS_UP(p) && HAS_SETTLEMENT(p, q) -> settled[p * 3 + q] = settled[q * 4]; updateSettlement(p) }

#ifdef INHERITS_AT_ONCE
#define INHERITS(p) (lostState == CLOSED)
#else
#define INHERITS(p) (lostState == CLOSED && day[p] > closureDay)
#endif

proctype Pool(byte p; byte first; byte second) {
end:
    do
    :: d_step { IS_UP(p) && AVAILABLE(p) > 0 -> fillOrder(p) }
    :: d_step {
            IS_UP(p) && version[p] < LAST_VERSION ->
            balance[p] = balance[p] - SHARE(p);
            version[p]++;
            balance[p] = balance[p] + SHARE(p);
            updateSettlement(p)
        }
    :: d_step {
            IS_UP(p) && day[p] < DAYS - 1 ->
            day[p]++;
            sharing[p] = (p == LOST && lostState == REPLACED && day[p] <= joinDay -> 0 : (INHERITS(p) -> 2 : 3));
            balance[p] = SHARE(p);
            updateSettlement(p)
        }
    PEER_STEPS(p, first)
    PEER_STEPS(p, second)
    :: d_step { p == 0 && AVAILABLE(0) > 0 && transferCount < TRANSFERS -> transferCount++; sendAllowance(0, SHARD, 1) }
    :: d_step { p == 0 && sent[LINK(day[0], 0, SHARD)] > 0 -> grantDay = day[0]; grantTotal = sent[LINK(day[0], 0, SHARD)]; grantCovered = covered }
    :: d_step { p == 0 && HAS_MESSAGE(0, SHARD) -> receiveFrom(0, SHARD) }
    od
}

proctype Shard() {
    byte previous;
end:
    do
    :: d_step { balance[SHARD] > 0 -> fillOrder(SHARD) }
    :: d_step { balance[SHARD] > 0 -> sendAllowance(SHARD, 0, balance[SHARD]) }
    :: d_step { day[SHARD] < DAYS - 1 -> day[SHARD]++; balance[SHARD] = 0 }
    :: d_step {
            version[SHARD] < LAST_VERSION ->
            previous = REDUCTIONS(SHARD);
            version[SHARD]++;
#ifndef SHARD_KEEPS_OLD_GRANT
            if
            :: REDUCTIONS(SHARD) > previous -> sendAllowance(SHARD, 0, balance[SHARD])
            :: else
            fi;
#endif
            previous = 0
        }
    :: d_step {
#ifndef ACCEPTS_OTHER_DAY
            grantDay == day[SHARD] &&
#endif
            grantTotal > received[LINK(day[SHARD], 0, SHARD)] ->
            balance[SHARD] = balance[SHARD] + grantTotal - received[LINK(day[SHARD], 0, SHARD)];
            received[LINK(day[SHARD], 0, SHARD)] = grantTotal;
#ifndef SHARD_ACCEPTS_UNCOVERED_GRANT
            if
            :: grantCovered < REDUCTIONS(SHARD) -> sendAllowance(SHARD, 0, balance[SHARD])
            :: else
            fi
#endif
        }
    od
}

/* The replacement has new links, no share on its first day, and the limit that the survivors know. */
proctype SiteLoss() {
    byte index;
    d_step { lostState = CLOSED; closureDay = LATEST_DAY }
    d_step {
        lostState = REPLACED;
        joinDay = LATEST_DAY;
        version[LOST] = MAX(version[LOST], MAX(version[0], version[1]));
        for (index : 0 .. DAYS * 16 - 1) {
            if
            :: index % 4 == LOST || index / 4 % 4 == LOST -> sent[index] = 0; received[index] = 0
            :: else
            fi
        }
        index = 0;
        settled[LOST * 3] = 0;
        settled[LOST * 3 + 1] = 0;
        settled[LOST * 4] = MAX(settled[LOST], settled[3 + LOST]);
#ifndef REPLACEMENT_TAKES_SHARE
        sharing[LOST] = 0;
#endif
        balance[LOST] = SHARE(LOST);
        updateSettlement(LOST)
    }
}

init {
    atomic {
        balance[0] = SHARE(0);
        balance[1] = SHARE(1);
        balance[2] = SHARE(2);
        run Pool(0, 1, 2);
        run Pool(1, 2, 0);
        run Pool(2, 0, 1);
        run Shard();
#ifdef SITE_LOSS
        run SiteLoss()
#endif
    }
}
