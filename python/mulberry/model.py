"""The requests that a session sends, and the values that it returns."""

from dataclasses import dataclass
from decimal import Decimal
from enum import StrEnum
from typing import ClassVar

Price = Decimal | int | str
"""An exact price with up to 8 decimal places. A float is refused, because most decimals have no exact float."""


class Side(StrEnum):
    BUY = "BUY"
    SELL = "SELL"


class TimeInForce(StrEnum):
    IOC = "IOC"
    FOK = "FOK"
    DAY = "DAY"


class Stage(StrEnum):
    """How far a request has got."""

    ANSWER = "ANSWER"
    """The session's site has answered. A cancel is in force there, and an order may be waiting for quota."""
    OUTCOME = "OUTCOME"
    """A posting is live, an order has ended or rests, or an amend or cancel is final. Fills survive a node's loss."""
    CONFIRMATION = "CONFIRMATION"
    """The fills of the outcome also survive the loss of the site."""


@dataclass(frozen=True, slots=True)
class Order:
    """A trader's limit order. None selects the venue's default. The history records the last three fields."""

    method: ClassVar[str] = "order"
    instrument: str
    side: Side
    price: Price
    quantity: int
    time_in_force: TimeInForce = TimeInForce.IOC
    min_quantity: int | None = None
    quota_wait_ms: int | None = None
    price_protection_bps: int | None = None
    request_id: int | None = None
    client_order_id: str | None = None
    client_account: str | None = None
    parties: str | None = None


@dataclass(frozen=True, slots=True)
class Post:
    """A dealer's firm offer or bid. Its request id names the posting."""

    method: ClassVar[str] = "post"
    instrument: str
    side: Side
    price: Price
    quantity: int
    min_quantity: int | None = None
    suspend_after_ms: int | None = None
    request_id: int | None = None
    client_order_id: str | None = None
    client_account: str | None = None
    parties: str | None = None


@dataclass(frozen=True, slots=True)
class Amend:
    """Changes the price of a posting, its lifetime total quantity, or both."""

    method: ClassVar[str] = "amend"
    instrument: str
    target_request_id: int
    price: Price | None = None
    quantity: int | None = None
    request_id: int | None = None


@dataclass(frozen=True, slots=True)
class Cancel:
    method: ClassVar[str] = "cancel"
    instrument: str
    target_request_id: int
    request_id: int | None = None


@dataclass(frozen=True, slots=True)
class MassCancel:
    """Cancels all that the account has in one instrument or, with None, in all.

    For a resend, sender_id is the Logon.sender_id of the session that first sent it.
    """

    method: ClassVar[str] = "mass_cancel"
    instrument: str | None = None
    request_id: int | None = None
    sender_id: int | None = None


Request = Order | Post | Amend | Cancel | MassCancel


@dataclass(frozen=True, slots=True)
class Logon:
    account_id: int
    role: str
    site: str
    site_count: int
    sender_id: int


@dataclass(frozen=True, slots=True)
class Fill:
    """One side of a trade. timestamp counts nanoseconds since 1970, and maker tells a posting from an order."""

    fill_id: str
    timestamp: int
    account_id: int
    instrument: str
    request_id: int
    side: Side
    price: Decimal
    quantity: int
    maker: bool
    counterparty_account_id: int
    counterparty_firm: str


@dataclass(frozen=True, slots=True)
class Report:
    """An execution report other than a fill, such as "RESTING" or "CANCELLED". None means that it lacks the value."""

    event_id: str
    timestamp: int
    type: str
    reason: str
    account_id: int
    instrument: str
    request_id: int
    target_request_id: int | None
    side: Side | None
    price: Decimal | None
    quantity: int | None
    filled_quantity: int | None
    remaining_quantity: int | None


@dataclass(frozen=True, slots=True)
class Outcome:
    """What a request has done by stage. type and reason are those of its latest report."""

    request_id: int
    stage: Stage
    type: str
    reason: str
    detail: str
    fills: tuple[Fill, ...]
    other_reports: tuple[Report, ...]

    @property
    def filled_quantity(self) -> int:
        return sum(fill.quantity for fill in self.fills)


@dataclass(frozen=True, slots=True)
class Resolution:
    """What a request did at all sites. It can no longer start or fill."""

    has_run: bool
    fills: tuple[Fill, ...]

    @property
    def filled_quantity(self) -> int:
        return sum(fill.quantity for fill in self.fills)


@dataclass(frozen=True, slots=True)
class ControlChange:
    """A dealer's saved change. pending_sites may still trade without it, and apply it once they are reachable."""

    summary: str
    pending_sites: tuple[str, ...]


@dataclass(frozen=True, slots=True)
class CounterpartyPermission:
    """The client firm "*" stands for all that have no permission of their own."""

    dealer_firm: str
    client_firm: str
    allowed: bool
    blocked_by_operator: bool
    blocked_by_dealer: bool


@dataclass(frozen=True, slots=True)
class QuoteProtection:
    account: str
    max_value: int
    interval_ms: int


@dataclass(frozen=True, slots=True)
class Level:
    """The postings at one price. local_quantity trades at this site at once, and venue_quantity is at all sites."""

    price: Decimal
    local_quantity: int
    venue_quantity: int
    posting_count: int


@dataclass(frozen=True, slots=True)
class Book:
    """The best price of each side is first."""

    instrument: str
    halted: bool
    bids: tuple[Level, ...]
    offers: tuple[Level, ...]


@dataclass(frozen=True, slots=True)
class Instrument:
    """A rule of 0 is no rule. price_type is "UNIT" or "PERCENT"."""

    symbol: str
    tick_size: Decimal
    lot_size: int
    min_quantity: int
    reference_price: Decimal
    price_band_percent: Decimal
    max_order_value: int
    price_type: str
    halted: bool
    delisted: bool


@dataclass(frozen=True, slots=True)
class OpenRequest:
    """A live "POSTING" or a waiting "ORDER", of any site."""

    kind: str
    account: str
    firm: str
    instrument: str
    request_id: int
    site: str
    side: Side
    state: str
    price: Decimal
    quantity: int
    filled_quantity: int
    remaining_quantity: int


@dataclass(frozen=True, slots=True)
class Bust:
    """An operator has annulled the fill fill_id. A resumed stream can have a second bust of one fill."""

    fill_id: str
    bust_id: str
    timestamp: int
    account_id: int
    instrument: str
    request_id: int
    side: Side
    price: Decimal
    quantity: int
    reason: str


@dataclass(frozen=True, slots=True)
class FillBatch:
    """The next fills of a stream. Store token in the transaction that stores them, and resume from it."""

    fills: tuple[Fill, ...]
    other_reports: tuple[Report, ...]
    token: str
    confirmed_through: tuple[str, ...]
    lost_after: tuple[str, ...]
    unreachable_sites: tuple[str, ...]
    busts: tuple[Bust, ...] = ()

    def confirms_fill(self, fill_id: str) -> bool:
        """Returns whether this batch says that a fill of this or an earlier batch survives the loss of a site."""
        return any(distance <= 0 for distance in _list_distances(fill_id, self.confirmed_through))

    def voids_fill(self, fill_id: str) -> bool:
        """Returns whether this batch says that a fill of this or an earlier batch was lost with its site."""
        return any(distance > 0 for distance in _list_distances(fill_id, self.lost_after))


def _list_distances(event_id: str, boundary_ids: tuple[str, ...]) -> list[int]:
    """Returns by how many events event_id follows each of boundary_ids that is in its log."""
    log_name, _, index = event_id.rpartition("-")
    boundaries = (boundary_id.rpartition("-") for boundary_id in boundary_ids)
    return [int(index) - int(boundary_index) for name, _, boundary_index in boundaries if name == log_name]
