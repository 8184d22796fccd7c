"""Exhaustive model of mass cancels, closes and disables under rules version 6, for one scope at three sites.

Usage: mass_cancel.py [--quick | --random WALK_COUNT | CONFIGURATION...]. The default is every configuration, which
takes minutes. The exit status is 1 if a result is unexpected. The engine's classes are MassCancels and
AppliedMassCancels. The model omits the transition from rules version 5.

Any import can be delayed for ever, which includes every partition and backlog. Any mass cancel can be delivered to any
site, any number of times and in any order, which includes resends, relays, moves and early copies. A close or disable
is a mass cancel without a sender. "Posting" also stands for a resting order.

The properties use only `received`, a record of deliveries that the rules never read:

COMPLETE   A site that has received a mass cancel stops each known posting whose own site had not received it.
SPARING    A posting is stopped only under the id of a mass cancel that its site had not received.
CONVERGED  Once all logs are imported, COMPLETE holds for every mass cancel that any surviving site has received.
WITHDRAWN  Then no request is live that its session had sent, without an answer, before an accepted mass cancel.
"""

import argparse
import random
import sys
import time
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

Item = TypeVar("Item")
Indexes = tuple[int, ...]

SITES = range(3)
LOST_SITE = 3
NO_SENDER = 0
COPY, POSTED, TOMBSTONE = "copy", "posted", "tombstone"
ZEROS = (0, 0, 0)
NO_WATERMARKS = ((0, 0),) * 3


class MassCancel(NamedTuple):
    """The entries of Config.mass_cancels that have one session are in the order of their submission."""

    request_id: int
    session: int


class Config(NamedTuple):
    mass_cancels: tuple[MassCancel, ...]
    max_copy_count: int = 3
    posting_count: int = 1
    slot_count: int = 8
    resends_by_other_sessions: bool = False
    retirement: bool = False
    deferral: bool = False
    id_eviction: bool = False
    unanswered_request: bool = False
    weakening: str = ""
    expected_violation: str = ""


class Event(NamedTuple):
    kind: str
    request_id: int
    sender: int
    imported: Indexes
    """The content of the IMPORTED event that precedes this one."""
    timestamp: int = 0
    mass_cancel: int = -1
    """An index of Config.mass_cancels, for the properties only."""


Logs = tuple[tuple[Event, ...], ...]


class Slot(NamedTuple):
    request_id: int
    sender: int
    copy_indexes: Indexes
    timestamp: int


class Site(NamedTuple):
    imported: Indexes = ZEROS
    slots: tuple[Slot, ...] = ()
    overflow: tuple[Slot, ...] = ()
    """One slot per set of origins, with the highest indexes of the copies that have lost their own slots."""
    applied_ids: frozenset[int] = frozenset()
    watermarks: tuple[tuple[int, int], ...] = NO_WATERMARKS
    """By origin, the last index that is withdrawn, and the id for the reports."""
    has_tombstone: bool = False
    deferred: tuple[Event, ...] = ()
    received: frozenset[int] = frozenset()
    received_with_sender: frozenset[int] = frozenset()


class Posting(NamedTuple):
    origin: int
    event_index: int
    must_end: frozenset[int]
    may_end: frozenset[int]
    unknown: frozenset[int]
    """The mass cancels of which its site had no event. A resend without a sender is not superseded, and may end it."""
    is_unanswered_request: bool


class State(NamedTuple):
    logs: Logs = ((), (), ())
    sites: tuple[Site, ...] = (Site(),) * 3
    postings: tuple[Posting, ...] = ()
    used_site_count: int = 0
    retired_site: int = -1
    has_retirement: bool = False
    has_reached_limit: bool = False
    copies_without_sender: frozenset[int] = frozenset()
    session_site: int = -1
    """Where the session that sent the unanswered request has had its mass cancel accepted."""


Step = tuple[str, State]


def replace_item(items: tuple[Item, ...], index: int, value: Item) -> tuple[Item, ...]:
    return items[:index] + (value,) + items[index + 1 :]


# The rules. Each function is one site's deterministic step.


def has_copy(config: Config, logs: Logs, site: Site, origin: int, slot: Slot) -> bool:
    """Returns whether the imported part of the log of `origin` shows that it has the mass cancel of `slot`."""
    if slot.copy_indexes[origin] > 0:
        return True
    if config.weakening == "only own copies count":
        return False
    acknowledged = logs[origin][site.imported[origin] - 1].imported
    return any(0 < slot.copy_indexes[other] <= acknowledged[other] for other in SITES)


def is_superseded(config: Config, site: Site, event: Event) -> bool:
    if config.weakening == "no sender":
        return False
    if config.weakening == "one sequence per account":
        return any(slot.request_id > event.request_id for slot in site.slots)
    return event.sender != NO_SENDER and any(
        slot.sender == event.sender and slot.request_id > event.request_id for slot in site.slots
    )


def is_applied(config: Config, site: Site, event: Event) -> bool:
    if config.weakening == "every copy runs":
        return False
    return (
        event.request_id in site.applied_ids
        or any(slot.request_id == event.request_id for slot in site.slots)
        or is_superseded(config, site, event)
    )


def get_origins(slot: Slot) -> list[int]:
    return [origin for origin in SITES if slot.copy_indexes[origin] > 0]


def merge_into_overflow(overflow: tuple[Slot, ...], oldest: Slot) -> tuple[Slot, ...]:
    merged = oldest._replace(sender=NO_SENDER)
    others = []
    for slot in overflow:
        if get_origins(slot) == get_origins(oldest):
            merged = merged._replace(copy_indexes=tuple(map(max, slot.copy_indexes, oldest.copy_indexes)))
        else:
            others.append(slot)
    return tuple(sorted(others + [merged], key=get_origins))


def apply_copy(config: Config, site: Site, origin: int, event: Event) -> tuple[Site, bool]:
    """Applies a MASS_CANCEL_APPLIED event, the last of `origin`. Returns the site, and whether a slot overflowed."""
    index = site.imported[origin]
    was_applied = is_applied(config, site, event)
    may_supersede = not was_applied or any(slot.request_id == event.request_id for slot in site.slots)
    slots = []
    for slot in site.slots:
        has_same_sender = may_supersede and event.sender != NO_SENDER and slot.sender == event.sender
        if slot.request_id == event.request_id and was_applied:
            slot = slot._replace(sender=slot.sender or event.sender)
            if slot.copy_indexes[origin] == 0 and config.weakening != "second copies are not recorded":
                slot = slot._replace(copy_indexes=replace_item(slot.copy_indexes, origin, index))
        elif has_same_sender and slot.request_id < event.request_id and config.weakening != "no sender":
            continue
        slots.append(slot)
    site = site._replace(applied_ids=site.applied_ids | {event.request_id})
    if was_applied:
        return site._replace(slots=tuple(slots)), False
    slots.append(Slot(event.request_id, event.sender, replace_item(ZEROS, origin, index), event.timestamp))
    overflow = site.overflow
    has_overflowed = len(slots) > config.slot_count
    if has_overflowed:
        oldest = slots.pop(0)
        if config.weakening != "no overflow slots":
            overflow = merge_into_overflow(overflow, oldest)
    watermarks = site.watermarks
    for log in SITES:
        limit = event.imported[log] if config.weakening == "causal past only" else site.imported[log]
        if limit > watermarks[log][0]:
            watermarks = replace_item(watermarks, log, (limit, event.request_id))
    return site._replace(slots=tuple(slots), overflow=overflow, watermarks=watermarks), has_overflowed


def cover_imported_posting(config: Config, logs: Logs, site: Site, origin: int, event: Event) -> Site:
    if config.weakening in ("causal past only", "imports are not covered"):
        return site
    missing_ids = [
        slot.request_id
        for slot in site.slots + site.overflow
        if not has_copy(config, logs, site, origin, slot)
        and not (config.weakening == "timestamp limit" and event.timestamp > slot.timestamp)
    ]
    if not missing_ids:
        return site
    return site._replace(watermarks=replace_item(site.watermarks, origin, (site.imported[origin], missing_ids[0])))


def apply_event(config: Config, state: State, site_index: int, origin: int) -> State:
    """Applies the next event of `origin`, whether local or imported."""
    site = state.sites[site_index]
    event = state.logs[origin][site.imported[origin]]
    site = site._replace(imported=replace_item(site.imported, origin, site.imported[origin] + 1))
    has_overflowed = False
    if event.kind == COPY:
        site, has_overflowed = apply_copy(config, record_receipt(site, event), origin, event)
    elif event.kind == TOMBSTONE:
        site = site._replace(has_tombstone=True)
    elif origin != site_index:
        site = cover_imported_posting(config, state.logs, site, origin, event)
    return state._replace(
        sites=replace_item(state.sites, site_index, site),
        has_reached_limit=state.has_reached_limit or has_overflowed,
    )


def log_event(config: Config, state: State, site_index: int, event: Event) -> State:
    event = event._replace(imported=state.sites[site_index].imported)
    state = state._replace(logs=replace_item(state.logs, site_index, state.logs[site_index] + (event,)))
    return apply_event(config, state, site_index, site_index)


def run_client_copy(config: Config, state: State, site_index: int, event: Event) -> State:
    site = record_receipt(state.sites[site_index], event)
    state = state._replace(sites=replace_item(state.sites, site_index, site))
    if is_applied(config, site, event):
        return state
    if config.weakening == "copies are not logged" and count_copies(state) > 0:
        site, _ = apply_copy(config, site, site_index, event._replace(imported=site.imported))
        return state._replace(sites=replace_item(state.sites, site_index, site))
    return log_event(config, state, site_index, event)


def choose_sender(config: Config, mass_cancel_index: int) -> int:
    """The library names its session only in a mass cancel whose id exceeds those of its earlier ones."""
    mass_cancel = config.mass_cancels[mass_cancel_index]
    is_highest = all(
        earlier.request_id < mass_cancel.request_id
        for earlier in config.mass_cancels[:mass_cancel_index]
        if earlier.session == mass_cancel.session
    )
    return mass_cancel.session if is_highest or config.weakening == "sender on falling ids" else NO_SENDER


# The environment.


def record_receipt(site: Site, event: Event) -> Site:
    if event.mass_cancel in site.received:
        return site
    with_sender = site.received_with_sender | ({event.mass_cancel} if event.sender != NO_SENDER else set())
    return site._replace(received=site.received | {event.mass_cancel}, received_with_sender=frozenset(with_sender))


def find_earlier_in_session(config: Config, mass_cancel_indexes: frozenset[int]) -> set[int]:
    return {
        earlier
        for later in mass_cancel_indexes
        for earlier in range(later)
        if config.mass_cancels[earlier].session == config.mass_cancels[later].session != NO_SENDER
    }


def count_copies(state: State) -> int:
    return sum(event.kind == COPY for log in state.logs for event in log) + sum(len(s.deferred) for s in state.sites)


def accept_posting(config: Config, state: State, site_index: int, timestamp: int, is_unanswered_request: bool) -> State:
    site = state.sites[site_index]
    missing = frozenset(range(len(config.mass_cancels))) - site.received
    known = {event.mass_cancel for log in SITES for event in state.logs[log][: site.imported[log]]}
    posting = Posting(
        site_index,
        len(state.logs[site_index]) + 1,
        missing - find_earlier_in_session(config, site.received),
        missing - find_earlier_in_session(config, site.received_with_sender),
        frozenset(range(len(config.mass_cancels))) - known,
        is_unanswered_request,
    )
    state = state._replace(postings=state.postings + (posting,))
    return log_event(config, state, site_index, Event(POSTED, 0, NO_SENDER, ZEROS, timestamp))


def generate_copies(config: Config, state: State, site_index: int) -> Iterator[Step]:
    site = state.sites[site_index]
    for index, mass_cancel in enumerate(config.mass_cancels):
        request_id = mass_cancel.request_id
        if config.weakening == "numbered closes":
            if any(index in other.received for other in state.sites):
                continue
            request_id = max(site.applied_ids, default=0) + 1
        senders = {choose_sender(config, index)} | ({NO_SENDER} if config.resends_by_other_sessions else set())
        for sender in senders:
            event = Event(COPY, request_id, sender, ZEROS, 0, index)
            if not is_applied(config, site, event) and count_copies(state) >= config.max_copy_count:
                continue
            sent = state
            if sender == NO_SENDER and not is_applied(config, site, event):
                sent = sent._replace(copies_without_sender=sent.copies_without_sender | {index})
            label = f"accepts mass cancel {request_id} of sender {sender}"
            if config.unanswered_request and mass_cancel.session == 1:
                named = sent._replace(session_site=site_index)
                drops_name = config.weakening == "withdrawal is not repeated" and state.session_site >= 0
                if not site.has_tombstone and not drops_name:
                    named = log_event(config, named, site_index, Event(TOMBSTONE, 0, NO_SENDER, ZEROS))
                yield label + " from its session", run_client_copy(config, named, site_index, event)
                if not any(index in other.received for other in state.sites):
                    continue
                label += " ahead of a backlog"
            if not site.deferred:
                yield label, run_client_copy(config, sent, site_index, event)
            if config.deferral and not site.deferred and not is_applied(config, site, event):
                deferring = site._replace(deferred=(event,))
                yield label + ", deferred", sent._replace(sites=replace_item(sent.sites, site_index, deferring))


def generate_site_steps(config: Config, state: State, site_index: int) -> Iterator[Step]:
    site = state.sites[site_index]
    yield from generate_copies(config, state, site_index)
    if site.deferred:
        resumed = state._replace(sites=replace_item(state.sites, site_index, site._replace(deferred=())))
        yield "runs its deferred copy", run_client_copy(config, resumed, site_index, site.deferred[0])
    elif len(state.postings) < config.posting_count:
        for timestamp in (0, 1) if config.weakening == "timestamp limit" else (0,):
            yield f"accepts a posting stamped {timestamp}", accept_posting(config, state, site_index, timestamp, False)
        if config.unanswered_request and not site.has_tombstone:
            yield "runs the unanswered request", accept_posting(config, state, site_index, 0, True)
    for origin in SITES:
        if origin != site_index and can_import(state, site, origin):
            yield f"imports from {'abc'[origin]}", apply_event(config, state, site_index, origin)
    if config.id_eviction and site.applied_ids:
        sites = replace_item(state.sites, site_index, site._replace(applied_ids=frozenset()))
        yield "evicts its ids", state._replace(sites=sites, has_reached_limit=True)
    if config.retirement and not state.has_retirement:
        yield "is lost and retired", retire_site(state, site_index)


def can_import(state: State, site: Site, origin: int) -> bool:
    log = state.logs[origin]
    return site.imported[origin] < len(log) and all(
        needed <= held for needed, held in zip(log[site.imported[origin]].imported, site.imported)
    )


def retire_site(state: State, site_index: int) -> State:
    final_index = max(site.imported[site_index] for index, site in enumerate(state.sites) if index != site_index)
    return state._replace(
        logs=replace_item(state.logs, site_index, state.logs[site_index][:final_index]),
        sites=replace_item(state.sites, site_index, Site()),
        postings=tuple(p for p in state.postings if p.origin != site_index or p.event_index <= final_index),
        session_site=LOST_SITE if state.session_site == site_index else state.session_site,
        retired_site=site_index,
        has_retirement=True,
    )


def replace_site(config: Config, state: State) -> State:
    """The replacement imports every log, its predecessor's included, before it logs an event."""
    site_index = state.retired_site
    state = state._replace(retired_site=-1)
    while True:
        origin = next((o for o in SITES if can_import(state, state.sites[site_index], o)), None)
        if origin is None:
            return state
        event = state.logs[origin][state.sites[site_index].imported[origin]]
        state = apply_event(config, state, site_index, origin)
        if origin == site_index and event.kind == POSTED:
            site = cover_imported_posting(config, state.logs, state.sites[site_index], origin, event)
            state = state._replace(sites=replace_item(state.sites, site_index, site))


def generate_steps(config: Config, state: State) -> Iterator[Step]:
    # The sites are symmetric, so they take their first steps in the order a, b, c.
    for site_index in range(min(state.used_site_count + 1, len(SITES))):
        used = state._replace(used_site_count=max(state.used_site_count, site_index + 1))
        if site_index == state.retired_site:
            yield f"{'abc'[site_index]} is replaced", replace_site(config, used)
            continue
        for label, successor in generate_site_steps(config, used, site_index):
            yield f"{'abc'[site_index]} {label}", successor


def find_violation(config: Config, state: State) -> str:
    survivors = [site for index, site in enumerate(state.sites) if index != state.retired_site]
    log_lengths = tuple(map(len, state.logs))
    is_converged = all(site.imported == log_lengths and not site.deferred for site in survivors)
    for posting in state.postings:
        allowed = posting.may_end | (posting.unknown & state.copies_without_sender)
        allowed_ids = {config.mass_cancels[index].request_id for index in allowed}
        for site in survivors:
            if site.imported[posting.origin] < posting.event_index:
                continue
            watermark, cancel_id = site.watermarks[posting.origin]
            is_stopped = watermark >= posting.event_index
            if not is_stopped and site.received & posting.must_end:
                return "COMPLETE"
            has_exact_ids = not state.has_reached_limit and config.weakening != "numbered closes"
            if is_stopped and has_exact_ids and cancel_id not in allowed_ids:
                return "SPARING"
            if not is_converged or is_stopped:
                continue
            if any(other.received & posting.must_end for other in survivors):
                return "CONVERGED"
            if posting.is_unanswered_request and not site.has_tombstone and state.session_site in SITES:
                return "WITHDRAWN"
    return ""


def check_config(config: Config) -> tuple[int, str, list[str]]:
    """Returns the number of states, and the first violation with a shortest trace, if there is one."""
    parents: dict[State, tuple[State, str] | None] = {State(): None}
    queue = deque(parents)
    while queue:
        state = queue.popleft()
        for label, successor in generate_steps(config, state):
            if successor in parents:
                continue
            parents[successor] = (state, label)
            violation = find_violation(config, successor)
            if violation:
                trace = []
                while parent := parents[successor]:
                    successor, label = parent
                    trace.append(label)
                return len(parents), violation, trace[::-1]
            queue.append(successor)
    return len(parents), "", []


ONE = (MassCancel(1, 1),)
ONE_SESSION = (MassCancel(1, 1), MassCancel(2, 1))
FALLING_IDS = (MassCancel(2, 1), MassCancel(1, 1))
TWO_PROCESSES = (MassCancel(1, 1), MassCancel(2, 2))
THREE = (MassCancel(1, 1), MassCancel(3, 1), MassCancel(2, 2))
CLOSES = (MassCancel(1, NO_SENDER), MassCancel(2, NO_SENDER))

QUICK_WALK_COUNT = 200
CONFIGS = {
    "small: one mass cancel": Config(ONE, deferral=True),
    "small: one session": Config(ONE_SESSION, max_copy_count=2),
    "small: overflow": Config(TWO_PROCESSES, max_copy_count=2, slot_count=1),
    "one session": Config(ONE_SESSION, max_copy_count=4),
    "two processes": Config(TWO_PROCESSES, max_copy_count=4),
    "three mass cancels": Config(THREE),
    "restarted process": Config(ONE_SESSION, resends_by_other_sessions=True),
    "two postings": Config(ONE_SESSION, max_copy_count=2, posting_count=2),
    "falling ids": Config(FALLING_IDS),
    "closes": Config(CLOSES, max_copy_count=4),
    "retirement": Config(ONE_SESSION, max_copy_count=2, retirement=True),
    "deferral": Config(ONE_SESSION, deferral=True),
    "slot overflow": Config(TWO_PROCESSES, slot_count=1),
    "merged overflow": Config(THREE, slot_count=1),
    "id eviction": Config(TWO_PROCESSES, max_copy_count=2, slot_count=1, id_eviction=True),
    "unanswered request": Config(ONE, max_copy_count=2, unanswered_request=True, retirement=True),
}
for weakening, base, violation in (
    ("causal past only", Config(ONE), "COMPLETE"),
    ("timestamp limit", Config(ONE), "COMPLETE"),
    ("numbered closes", Config(CLOSES), "COMPLETE"),
    ("imports are not covered", Config(ONE), "COMPLETE"),
    ("one sequence per account", Config(TWO_PROCESSES), "COMPLETE"),
    ("sender on falling ids", Config(FALLING_IDS), "COMPLETE"),
    ("no overflow slots", CONFIGS["slot overflow"], "COMPLETE"),
    ("no sender", Config(ONE_SESSION), "SPARING"),
    ("every copy runs", Config(ONE), "SPARING"),
    ("second copies are not recorded", Config(ONE), "SPARING"),
    ("only own copies count", Config(ONE), "SPARING"),
    ("copies are not logged", Config(ONE), "SPARING"),
    ("withdrawal is not repeated", CONFIGS["unanswered request"], "WITHDRAWN"),
):
    CONFIGS["weakened: " + weakening] = base._replace(weakening=weakening, expected_violation=violation)


def run_random_walks(walk_count: int) -> bool:
    """Samples configurations that are too large to exhaust, with all features. Returns whether all walks passed."""
    generator = random.Random(1)
    for walk in range(walk_count):
        request_ids = generator.sample(range(1, 6), 5)
        config = Config(
            tuple(MassCancel(request_id, generator.randrange(3)) for request_id in request_ids),
            max_copy_count=15,
            posting_count=4,
            slot_count=generator.choice((2, 8, 8)),
            resends_by_other_sessions=generator.random() < 0.5,
            retirement=generator.random() < 0.3,
            deferral=generator.random() < 0.3,
            id_eviction=generator.random() < 0.1,
        )
        state, trace = State(), []
        for _ in range(60):
            steps = [step for step in generate_steps(config, state) if step[1] != state]
            if not steps:
                break
            weights = [8 if "imports" in label else 3 if "posting" in label else 1 for label, _ in steps]
            label, state = generator.choices(steps, weights)[0]
            trace.append(label)
            violation = find_violation(config, state)
            if violation:
                print(f"walk {walk} violates {violation}: {config}\n    " + "; ".join(trace))
                return False
    print(f"{walk_count:,} random walks: all properties hold")
    return True


def check_configs(names: list[str]) -> bool:
    """Returns whether each configuration has its expected result."""
    is_expected = True
    for name in names:
        start_seconds = time.monotonic()
        state_count, violation, trace = check_config(CONFIGS[name])
        is_expected &= violation == CONFIGS[name].expected_violation
        result = f"violates {violation}" if violation else "holds"
        print(f"{name}: {result}; {state_count:,} states, {time.monotonic() - start_seconds:.0f} s", flush=True)
        if trace:
            print("    " + "; ".join(trace), flush=True)
    return is_expected


def main() -> None:
    parser = argparse.ArgumentParser(description="Checks the model of mass cancels.")
    parser.add_argument("--quick", action="store_true", help="small configurations, all weakened ones and a few walks")
    parser.add_argument("--random", type=int, metavar="WALK_COUNT", help="sample large configurations")
    parser.add_argument("names", nargs="*", metavar="CONFIGURATION")
    arguments = parser.parse_args()
    if arguments.quick:
        names = [name for name in CONFIGS if name.startswith(("small", "weakened"))]
        is_expected = check_configs(names) and run_random_walks(QUICK_WALK_COUNT)
    elif arguments.random:
        is_expected = run_random_walks(arguments.random)
    else:
        is_expected = check_configs(arguments.names or list(CONFIGS))
    sys.exit(0 if is_expected else 1)


if __name__ == "__main__":
    main()
