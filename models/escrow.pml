/*
 * One posting at three sites: transfers, cancel, reduction, the reserve with its fence, and retirement.
 *
 * Each site has an origin log and its own view of the ledger, and imports events one at a time in any causal order.
 * The rules follow the engine's Reserves, Cancels, Amends and Membership. Site C is the only custodian. The retired
 * site keeps running until it hears of its retirement, and the survivors may never see what it logs.
 *
 * Checked after every step:
 *   - all fills, plus all that each site would still fill by its own view, stay within the last final quantity;
 *   - no balance is negative in any view, and no event names the posting after its cancel is final;
 *   - sites that have imported the same events have the same balances.
 *
 * ACTIONS selects what sites may start, and BUDGET how often in total. Acknowledgements, final answers and
 * retirement are free. LOST_SITE is the site that may be retired.
 *
 * check pass: -DACTIONS=63 -DBUDGET=2
 * check pass: -DACTIONS=12 -DBUDGET=3
 * check pass: -DACTIONS=40 -DBUDGET=3
 * check pass: -DACTIONS=63 -DBUDGET=1 -DLOST_SITE=0
 * check pass: -DACTIONS=63 -DBUDGET=1 -DLOST_SITE=2
 * check pass: -DACTIONS=12 -DBUDGET=2 -DLOST_SITE=0
 * check fail: -DACTIONS=24 -DBUDGET=3 -DCANCEL_IGNORES_RECLAIM
 * check fail: -DACTIONS=12 -DBUDGET=3 -DSPEND_BEFORE_CHOSEN
 * check fail: -DACTIONS=12 -DBUDGET=3 -DIGNORE_VOTES
 * check fail: -DACTIONS=12 -DBUDGET=2 -DFENCE_ON_ONE_VOTE
 * check fail: -DACTIONS=32 -DBUDGET=1 -DREDUCE_WITHOUT_ACKNOWLEDGEMENT
 * check fail: -DACTIONS=32 -DBUDGET=1 -DLOST_SITE=2 -DREDUCE_FROM_RETIRED_SITE
 * check fail: -DACTIONS=1 -DBUDGET=1 -DLOST_SITE=2 -DRESELL_LOST_SHARE
 */

#define A 0
#define B 1
#define C 2
#define NONE 3

#define CAN_FILL 1
#define CAN_TRANSFER 2
#define CAN_MOVE_RESERVE 4
#define CAN_FENCE 8
#define CAN_CANCEL 16
#define CAN_REDUCE 32

#ifndef LOST_SITE
#define LOST_SITE NONE
#endif
#define LOG_CAPACITY (BUDGET + 10)
#define MAX_MOVE_COUNT 2
#define TO_RESERVE NONE
#define TO_NEXT_EPOCH 4
#define POSTED_QUANTITY 3
#define REDUCED_QUANTITY 1

mtype = {
  IMPORTED, FILL, TRANSFER, MOVE, FENCE_VOTE, CANCEL_PENDING, CANCELLED, REDUCTION_STARTED, AMENDED, SITE_RETIRED
};

/* IMPORTED holds three indexes, AMENDED the quantity retired from each share, the others a recipient and an epoch. */
typedef Event { mtype type; byte field[3] };
typedef Log { Event events[LOG_CAPACITY] };

/* A cancel, reduction or vote, and the set of sites that have acknowledged it. An index of 0 means none. */
typedef Pending { byte origin; byte index; byte acknowledgers };

typedef View {
  byte last_index[3];
  short share[3];
  short reserve;
  byte settled; /* filled or in doubt */
  byte home;
  bool closed_posting;
  bool owes_acknowledgement;
  byte retire_voters;
  byte epoch;
  byte move_count;
  byte move_index[MAX_MOVE_COUNT];
  byte move_recipient[MAX_MOVE_COUNT];
  bool has_parked = true;
  bool rolling_over;
  Pending pending[4]
};
#define CANCEL 2
#define REDUCTION 3

Log logs[3];
View views[3];
byte total_filled;
byte final_quantity = POSTED_QUANTITY;
byte action_count;
bool cancel_sent, reduction_sent;

hidden byte i, j, k, event_origin, event_index, excess, awaited;
hidden Event current;
hidden byte argument[3];

#define view views[site]
#define SET(s) (1 << (s))
#define contains(set, s) (((set) & SET(s)) != 0)
#define has_voted(voter) (view.pending[voter].index != 0)
#define is_pending(kind) (view.pending[kind].index != 0)
#define is_log_closed (view.retire_voters == 7 - SET(LOST_SITE))
#define is_active(s) ((s) != LOST_SITE || view.retire_voters == 0)
#define is_open (!view.closed_posting && !is_pending(CANCEL))
#define is_tradable (is_open && !is_pending(REDUCTION))
#define is_move(n, condition) (view.move_count > (n) && view.move_recipient[n] condition)
#define count_moves(condition) (is_move(0, condition) + is_move(1, condition))
#define has_undecided_move (count_moves(<= TO_RESERVE) > 0)
#define spendable_share (view.share[site] - (site == C -> count_moves(== TO_RESERVE) : 0))
#define releasable_reserve (view.reserve - count_moves(< TO_RESERVE))
#define holding(s) (view.share[s] + ((s) == C -> view.reserve : 0))
#define may_start(action) (((ACTIONS) & (action)) != 0 && action_count < BUDGET && is_active(site))
#define may_move (site == C && view.move_count < MAX_MOVE_COUNT)
#define successor(s) ((s) == LOST_SITE && is_log_closed -> ((s) + 1) % 3 : (s))
#define owns(kind) (is_pending(kind) && successor(view.pending[kind].origin) == site && is_active(site))

inline clear_pending(kind) {
  view.pending[kind].origin = 0; view.pending[kind].index = 0; view.pending[kind].acknowledgers = 0
}

inline open_pending(kind) {
  view.pending[kind].origin = event_origin;
  view.pending[kind].index = event_index;
  view.pending[kind].acknowledgers = SET(event_origin)
}

inline clear_votes() {
  clear_pending(A); clear_pending(B); view.rolling_over = false
}

inline begin_next_epoch() {
  view.epoch++; clear_votes()
}

inline decide_moves(last, chosen) {
  do
  :: view.move_count > 0 && view.move_index[0] <= last ->
    if
    :: chosen && view.move_recipient[0] == TO_NEXT_EPOCH -> begin_next_epoch()
    :: chosen && view.move_recipient[0] == TO_RESERVE -> view.share[C]--; view.reserve++
    :: chosen && view.move_recipient[0] < TO_RESERVE -> view.reserve--; k = view.move_recipient[0]; view.share[k]++
    :: else
    fi;
    view.move_index[0] = view.move_index[1]; view.move_recipient[0] = view.move_recipient[1];
    view.move_index[1] = 0; view.move_recipient[1] = 0;
    view.move_count--
  :: else -> break
  od
}

/* With a single unit the first peer gets everything, so each run also covers a peer that reclaims nothing. */
inline divide_reserve() {
  view.share[A] = view.share[A] + view.reserve - view.reserve / 2;
  view.share[B] = view.share[B] + view.reserve / 2;
  view.reserve = 0;
  view.has_parked = false
}

inline fence_custodian() {
  decide_moves(255, false); divide_reserve(); begin_next_epoch()
}

#if defined(FENCE_ON_ONE_VOTE)
#define is_fence_complete (has_voted(A) || has_voted(B))
#elif defined(FENCE_ON_UNACKNOWLEDGED_VOTES)
#define is_fence_complete (has_voted(A) && has_voted(B))
#else
#define is_fence_complete (contains(view.pending[A].acknowledgers, B) && contains(view.pending[B].acknowledgers, A))
#endif

#ifdef IGNORE_VOTES
#define is_evidence true
#else
#define is_evidence (!has_voted(event_origin))
#endif

inline apply_acknowledgement() {
  for (i : 0 .. 3) {
    k = view.pending[i].origin;
    if
    :: is_pending(i) && current.field[k] >= view.pending[i].index && (i >= CANCEL || event_origin != C) ->
      view.pending[i].acknowledgers = view.pending[i].acknowledgers | SET(event_origin)
    :: else
    fi
  }
  if
  :: event_origin != C && is_evidence -> decide_moves(current.field[C], true)
  :: else
  fi;
  if
  :: is_fence_complete -> fence_custodian()
  :: else
  fi
}

/* Assumes the outcome under which the lost site could spend the most. */
inline apply_closure() {
  if
  :: has_voted(A) && has_voted(B) -> fence_custodian()
  :: else -> decide_moves(255, true); clear_votes()
  fi;
#if LOST_SITE == C
  divide_reserve();
#endif
  k = LOST_SITE % 3;
#ifdef RESELL_LOST_SHARE
  view.share[(k + 1) % 3] = view.share[(k + 1) % 3] + view.share[k];
#else
  view.settled = view.settled + view.share[k];
#endif
  view.share[k] = 0;
  view.home = successor(view.home)
}

inline apply_move() {
  k = view.move_count;
  view.move_index[k] = event_index; view.move_recipient[k] = current.field[0]; view.move_count++;
  if
  :: current.field[0] == TO_NEXT_EPOCH -> view.rolling_over = true
  :: else -> assert(!view.closed_posting); view.has_parked = true
  fi;
  if
#ifdef SPEND_BEFORE_CHOSEN
  :: site == C -> decide_moves(255, true)
#endif
  :: is_log_closed && LOST_SITE != C -> decide_moves(255, true)
  :: else
  fi
}

/* A final answer binds the venue once a site that survives has it. */
#define lower_final_quantity(quantity) \
  final_quantity = (site != LOST_SITE && (quantity) < final_quantity -> (quantity) : final_quantity)

inline apply_event(from) {
  event_origin = from;
  view.last_index[event_origin]++;
  event_index = view.last_index[event_origin];
  current.type = logs[event_origin].events[event_index - 1].type;
  for (i : 0 .. 2) { current.field[i] = logs[event_origin].events[event_index - 1].field[i] }
  if
  :: current.type == IMPORTED -> apply_acknowledgement()
  :: current.type == FILL -> assert(!view.closed_posting); view.share[event_origin]--; view.settled++
  :: current.type == TRANSFER ->
    assert(!view.closed_posting); k = current.field[0]; view.share[event_origin]--; view.share[k]++
  :: current.type == MOVE || current.type == FENCE_VOTE ->
    if
    :: current.field[1] == view.epoch && current.type == MOVE -> apply_move()
    :: current.field[1] == view.epoch && current.type == FENCE_VOTE -> open_pending(event_origin)
    :: else
    fi
  :: current.type == CANCEL_PENDING -> open_pending(CANCEL)
  :: current.type == CANCELLED ->
    assert(!has_undecided_move);
    lower_final_quantity(view.settled);
    view.closed_posting = true; view.reserve = 0;
    for (i : 0 .. 2) { view.share[i] = 0 }
    clear_pending(CANCEL)
  :: current.type == REDUCTION_STARTED -> open_pending(REDUCTION)
  :: current.type == AMENDED ->
    assert(!view.closed_posting);
    for (i : 0 .. 2) { view.share[i] = view.share[i] - current.field[i] }
    lower_final_quantity(view.settled + holding(A) + holding(B) + holding(C));
    clear_pending(REDUCTION)
  :: current.type == SITE_RETIRED ->
    view.retire_voters = view.retire_voters | SET(event_origin);
    if
    :: is_log_closed -> apply_closure()
    :: else
    fi
  fi;
  assert(view.share[A] >= 0 && view.share[B] >= 0 && view.share[C] >= 0 && view.reserve >= 0)
}

inline log_acknowledgement() {
  logs[site].events[view.last_index[site]].type = IMPORTED;
  for (i : 0 .. 2) { logs[site].events[view.last_index[site]].field[i] = view.last_index[i] }
  view.owes_acknowledgement = false;
  apply_event(site)
}

/* Logs an event whose fields are in `argument`. */
inline log_event(event_type) {
  if
  :: view.owes_acknowledgement -> log_acknowledgement()
  :: else
  fi;
  logs[site].events[view.last_index[site]].type = event_type;
  for (i : 0 .. 2) { logs[site].events[view.last_index[site]].field[i] = argument[i]; argument[i] = 0 }
  apply_event(site)
}

/* Sets `awaited` if a site outside `stopped` may yet fill the posting, or a reserve move is undecided. */
inline find_awaited_sites(stopped) {
  awaited = has_undecided_move;
  for (j : 0 .. 2) {
    if
    :: !contains(stopped, j) && !(j == LOST_SITE && is_log_closed) ->
      awaited = awaited || j == view.home || holding(j) > 0;
#ifndef CANCEL_IGNORES_RECLAIM
      awaited = awaited || (j != C && view.reserve > 0 && (!contains(stopped, 1 - j) || has_voted(1 - j)))
#endif
    :: else
    fi
  }
}

/* Fills `argument` with what to retire from the shares of `frozen`, and leaves in `excess` what they do not cover. */
inline plan_reduction(frozen) {
  excess = holding(A) + holding(B) + holding(C) - (view.settled < REDUCED_QUANTITY -> REDUCED_QUANTITY - view.settled : 0);
  for (j : 0 .. 2) {
    k = (site + j) % 3;
    argument[k] = (!contains(frozen, k) -> 0 : (k == site -> spendable_share : view.share[k]));
    argument[k] = (argument[k] < excess -> argument[k] : excess);
    excess = excess - argument[k]
  }
}

#if defined(REDUCE_WITHOUT_ACKNOWLEDGEMENT)
#define frozen_sites 7
#elif defined(REDUCE_FROM_RETIRED_SITE)
#define frozen_sites (view.pending[REDUCTION].acknowledgers | SET(site))
#else
#define frozen_sites \
  ((view.pending[REDUCTION].acknowledgers | SET(site)) & (is_active(LOST_SITE) -> 7 : 7 - SET(LOST_SITE)))
#endif

#define next_event(from) logs[from].events[view.last_index[from]]
#define third_site(from) (3 - site - (from))
#define has_dependencies(from) \
  (next_event(from).type != IMPORTED || next_event(from).field[third_site(from)] <= view.last_index[third_site(from)])
/* After its SITE_RETIRED event a survivor takes the lost site's events only through the other survivor. */
#define is_reachable(from) ((from) != LOST_SITE || !contains(view.retire_voters, site) \
  || views[third_site(from)].last_index[from] > view.last_index[from])
#define can_import(from) (is_active(site) && view.last_index[from] < views[from].last_index[from] \
  && is_reachable(from) && has_dependencies(from))

inline import_event(from) {
  apply_event(from);
  if
  :: current.type != IMPORTED && is_active(site) -> log_acknowledgement()
  :: else -> view.owes_acknowledgement = true
  fi
}

/* Each site keeps its own entry of `sellable_shares` current. */
byte sellable_shares[3];

inline check_and_compact() {
  sellable_shares[site] = (is_tradable && is_active(site) -> spendable_share : 0);
  assert(total_filled + sellable_shares[A] + sellable_shares[B] + sellable_shares[C] <= final_quantity);
  for (j : 0 .. 2) {
    if
    :: views[j].last_index[A] == view.last_index[A] && views[j].last_index[B] == view.last_index[B] &&
        views[j].last_index[C] == view.last_index[C] ->
      assert(views[j].reserve == view.reserve);
      for (i : 0 .. 2) { assert(views[j].share[i] == view.share[i]) }
    :: else
    fi;
    /* Erasing the events that every site has applied merges states that differ only in their past. */
    k = 0;
    do
    :: k < views[A].last_index[j] && k < views[B].last_index[j] && k < views[C].last_index[j] ->
      logs[j].events[k].type = 0;
      for (i : 0 .. 2) { logs[j].events[k].field[i] = 0 }
      k++
    :: else -> break
    od;
    argument[j] = 0
  }
  skip
}

proctype Site(byte site) {
  mtype decision;
  byte peer;
end:
  do
  :: atomic {
    if
    :: can_import((site + 1) % 3) -> decision = IMPORTED; peer = (site + 1) % 3
    :: can_import((site + 2) % 3) -> decision = IMPORTED; peer = (site + 2) % 3
    :: may_start(CAN_FILL) && is_tradable && spendable_share > 0 -> decision = FILL; total_filled++
    :: may_start(CAN_TRANSFER) && is_tradable && spendable_share > 0 ->
      decision = TRANSFER;
      if
      :: is_active((site + 1) % 3) -> peer = (site + 1) % 3
      :: is_active((site + 2) % 3) -> peer = (site + 2) % 3
      fi
    :: may_start(CAN_MOVE_RESERVE) && may_move && is_open && !has_voted(A) && !has_voted(B) &&
        (releasable_reserve > 0 || (is_tradable && spendable_share > 0)) ->
      decision = MOVE;
      if
      :: is_tradable && spendable_share > 0 -> peer = TO_RESERVE
      :: releasable_reserve > 0 -> peer = C
      :: releasable_reserve > 0 && is_tradable && is_active(A) -> peer = A
      fi
    :: may_start(CAN_MOVE_RESERVE) && may_move && (has_voted(A) || has_voted(B)) && !view.rolling_over ->
      decision = MOVE; peer = TO_NEXT_EPOCH
    :: may_start(CAN_FENCE) && site != C && view.has_parked && !has_voted(site) && view.retire_voters == 0 ->
      decision = FENCE_VOTE
    :: may_start(CAN_CANCEL) && !cancel_sent -> decision = CANCEL_PENDING; cancel_sent = true
    :: owns(CANCEL) -> decision = CANCELLED
    :: may_start(CAN_REDUCE) && !reduction_sent && view.home == site && is_open ->
      decision = REDUCTION_STARTED; reduction_sent = true
    :: owns(REDUCTION) && is_open && !has_undecided_move -> decision = AMENDED
    :: LOST_SITE != NONE && site != LOST_SITE && !contains(view.retire_voters, site) -> decision = SITE_RETIRED
    fi;
    d_step {
      if
      :: decision == IMPORTED -> import_event(peer); decision = 0
      :: decision == CANCEL_PENDING ->
        action_count++; find_awaited_sites(SET(site)); decision = (awaited -> CANCEL_PENDING : CANCELLED)
      :: decision == CANCELLED ->
        find_awaited_sites((view.pending[CANCEL].acknowledgers | SET(site))); decision = (awaited -> 0 : CANCELLED)
      :: decision == REDUCTION_STARTED ->
        action_count++; plan_reduction(SET(site)); decision = (excess > 0 -> REDUCTION_STARTED : AMENDED)
      :: decision == AMENDED -> plan_reduction(frozen_sites); decision = (excess > 0 -> 0 : AMENDED)
      :: decision == SITE_RETIRED
      :: else -> action_count++; argument[0] = peer; argument[1] = view.epoch
      fi;
      if
      :: decision != 0 -> log_event(decision)
      :: else
      fi;
      decision = 0; peer = 0;
      check_and_compact()
    }
  }
  od
}

/* A starts with nothing, B with one unit, and C with one unit of share and one of reserve. Any site is the home. */
init {
  byte site, home;
  atomic {
#if (ACTIONS) & (CAN_CANCEL | CAN_REDUCE)
    select(home : 0 .. 2);
#endif
    for (site : 0 .. 2) {
      view.share[B] = 1; view.share[C] = 1; view.reserve = 1; view.home = home;
      sellable_shares[site] = view.share[site];
      run Site(site)
    }
  }
}
