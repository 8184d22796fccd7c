"""A session with one site of the venue."""

import os
import shutil
import time
import warnings
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Any, Generic, Self, TypeVar

from . import _codec
from ._call import Call
from ._codec import JsonObject
from ._process import SessionProcess
from .errors import MulberryError
from .model import (
    Amend,
    Book,
    Cancel,
    ControlChange,
    CounterpartyPermission,
    FillBatch,
    Instrument,
    Logon,
    MassCancel,
    OpenRequest,
    Order,
    Outcome,
    Post,
    Price,
    QuoteProtection,
    Request,
    Resolution,
    Side,
    Stage,
    TimeInForce,
)

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 30.0
_READ_TIMEOUT_SECONDS = 60.0
_READ_MARGIN_SECONDS = 1.0


def _to_millis(seconds: float) -> int:
    return round(seconds * 1000)


class Stream(Generic[T]):
    """An iterator without an end, for one thread. Nothing is read ahead of the application beyond a fixed window."""

    def __init__(self, process: SessionProcess, stream_id: int, decode: Callable[[JsonObject], T]) -> None:
        self._process = process
        self._stream_id = stream_id
        self._decode = decode
        self._pending_read: Call[T | None] | None = None
        self._closed = False

    def read_next(self, timeout: float) -> T | None:
        """Returns the next item, or None if there is none within timeout seconds."""
        deadline = time.monotonic() + timeout
        while True:
            # After a KeyboardInterrupt the earlier read is still pending, and its item must not be skipped.
            is_new_read = self._pending_read is None
            if self._pending_read is None:
                members = {"stream": self._stream_id, "timeout_ms": _to_millis(max(deadline - time.monotonic(), 0))}
                self._pending_read = self._process.create_call("read_stream", members, self._decode_item)
            self._process.enqueue_call(self._pending_read)
            if not self._pending_read.wait_for_answer(deadline - time.monotonic() + is_new_read * _READ_MARGIN_SECONDS):
                return None
            try:
                item = self._pending_read.result()
            except MulberryError:
                self._pending_read = None
                raise
            # The interpreter runs a signal handler only at a call or a backward jump, and none precedes the return.
            self._pending_read = None
            if item is not None or is_new_read:
                return item

    def close(self) -> None:
        """Ends the stream, and an iteration over it in another thread."""
        self._closed = True
        try:
            self._process.start_call("close_stream", {"stream": self._stream_id}, _codec.decode_result).result()
        except MulberryError:
            pass  # The stream has ended with its session.

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while not self._closed:
            try:
                if (item := self.read_next(_READ_TIMEOUT_SECONDS)) is not None:
                    return item
            except MulberryError:
                if not self._closed:
                    raise
        raise StopIteration

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _decode_item(self, answer: JsonObject) -> T | None:
        result = _codec.decode_result(answer)
        return None if result is None else self._decode(result)


class Session:
    """One account's connection to one site, which reconnects and resends by itself. Thread-safe.

    A method that sends a request returns its Outcome, or raises RequestRejectedError or OutcomeUnknownError.
    """

    def __init__(self, process: SessionProcess) -> None:
        """Applications call connect instead."""
        self._process = process
        self.logon = _codec.decode_record(Logon, process.logon)

    def submit(
        self,
        request: Request,
        *,
        wait: Stage = Stage.OUTCOME,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        resend: bool = False,
        first_site: str | None = None,
    ) -> Future[Outcome]:
        """Sends request without waiting. The requests of one thread reach the venue in order.

        The future completes at the stage wait or, after timeout seconds, with the stage that the request has reached.
        Set resend for a request_id that any process may have sent before, and first_site to the site that it was
        sent to. A resend starts only there. Otherwise it repeats this site's answer or, without one, is resolved.
        """
        members = _codec.encode_request(request) | {"wait": wait, "timeout_ms": _to_millis(timeout), "resend": resend}
        if first_site is not None:
            members["first_site"] = first_site
        decode = partial(_codec.decode_outcome, resent_id=request.request_id if resend else None)
        return self._process.start_call(request.method, members, decode, timeout)

    def buy(
        self, instrument: str, price: Price, quantity: int, time_in_force: TimeInForce = TimeInForce.IOC
    ) -> Outcome:
        return self.submit(Order(instrument, Side.BUY, price, quantity, time_in_force)).result()

    def sell(
        self, instrument: str, price: Price, quantity: int, time_in_force: TimeInForce = TimeInForce.IOC
    ) -> Outcome:
        return self.submit(Order(instrument, Side.SELL, price, quantity, time_in_force)).result()

    def post(self, instrument: str, side: Side, price: Price, quantity: int) -> Outcome:
        return self.submit(Post(instrument, side, price, quantity)).result()

    def amend(
        self, instrument: str, target_request_id: int, *, price: Price | None = None, quantity: int | None = None
    ) -> Outcome:
        return self.submit(Amend(instrument, target_request_id, price, quantity)).result()

    def cancel(self, instrument: str, target_request_id: int) -> Outcome:
        """While a site is unreachable, this returns after the timeout with the type "CANCEL_PENDING"."""
        return self.submit(Cancel(instrument, target_request_id)).result()

    def cancel_all(self, instrument: str | None = None) -> Outcome:
        """Returns once this site has accepted the mass cancel, or after the timeout with ANSWER if only another has."""
        return self.submit(MassCancel(instrument)).result()

    def generate_request_id(self) -> int:
        """Returns a new id, for an application that stores each request before it sends it."""
        return int(self._call("next_request_id", {}))

    def resolve_request(
        self, instrument: str, request_id: int, *, timeout: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Resolution:
        """Cancels a request whose outcome is unknown, at any site, and returns what it did."""
        members = {"instrument": instrument, "target_request_id": request_id, "timeout_ms": _to_millis(timeout)}
        return _codec.decode_resolution(self._call("resolve", members, timeout))

    def get_book(self, instrument: str, depth: int = 10) -> Book:
        return _codec.decode_book(self._call("get_book", {"instrument": instrument, "depth": depth}))

    def watch_book(self, instrument: str, depth: int = 10, *, interval: float = 0.05) -> Stream[Book]:
        """Yields the book now and after each change, at most every interval seconds. A slow reader gets the latest."""
        result = self._call(
            "watch_book", {"instrument": instrument, "depth": depth, "interval_ms": _to_millis(interval)}
        )
        return Stream(self._process, result["stream"], _codec.decode_book)

    def stream_fills(self, start: str = "now", *, all_reports: bool = False) -> Stream[FillBatch]:
        """Yields each fill of the account at all sites once, after start: "now", "beginning" or a batch's token.

        The first batch comes at once, and may hold only a token. An operator or viewer gets both sides of every trade.
        """
        result = self._call("stream_fills", {"start": start, "all_reports": all_reports})
        return Stream(self._process, result["stream"], _codec.decode_fill_batch)

    def list_open_requests(self, instrument: str | None = None) -> list[OpenRequest]:
        """Returns the account's postings and waiting orders at all sites. It warns if a site is unreachable."""
        result = self._call("list_open_requests", {"instrument": instrument})
        if sites := result["unreachable_sites"]:
            warnings.warn(f"the list lacks the latest events of the unreachable sites {sites}", stacklevel=2)
        return [_codec.decode_record(OpenRequest, request) for request in result["requests"]]

    def block_counterparty(self, firm: str) -> ControlChange:
        """Stops firm from seeing and trading the postings of this dealer's firm. It works at a site that is cut off."""
        return _codec.decode_record(ControlChange, self._call("block_counterparty", {"firm": firm}))

    def unblock_counterparty(self, firm: str) -> ControlChange:
        """Ends the block of this dealer's firm. An operator's block stays."""
        return _codec.decode_record(ControlChange, self._call("unblock_counterparty", {"firm": firm}))

    def list_counterparties(self) -> list[CounterpartyPermission]:
        """Returns the permissions of this dealer's firm or, for an operator or viewer, of all."""
        return [_codec.decode_record(CounterpartyPermission, row) for row in self._call("list_counterparties", {})]

    def set_quote_protection(self, max_value: int, interval: float) -> ControlChange:
        """Has all postings of this dealer withdrawn when they trade max_value within interval seconds. 0 removes it.

        A stream of fills then has a "QUOTE_PROTECTION_TRIGGERED" among its other_reports.
        """
        members = {"max_value": max_value, "interval_ms": _to_millis(interval)}
        return _codec.decode_record(ControlChange, self._call("set_quote_protection", members))

    def list_quote_protections(self) -> list[QuoteProtection]:
        """Returns this dealer's quote protection, if any, or for an operator or viewer all."""
        return [_codec.decode_record(QuoteProtection, row) for row in self._call("list_quote_protections", {})]

    def list_instruments(self) -> list[Instrument]:
        return [_codec.decode_record(Instrument, instrument) for instrument in self._call("list_instruments", {})]

    def close(self) -> None:
        """Waits up to 2 s for the unanswered calls, and logs out."""
        self._process.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _call(self, method: str, members: JsonObject, timeout: float | None = None) -> Any:
        return self._process.start_call(method, members, _codec.decode_result, timeout).result()


def connect(
    account: str,
    *,
    site: str = "a",
    config: str | Path | None = None,
    secret: str | None = None,
    cancel_on_disconnect: float | None = None,
    launcher: str | Path | None = None,
) -> Session:
    """Logs on, or raises MulberryError.

    config and secret default as they do for the `mulberry` command. cancel_on_disconnect is a delay in seconds.
    launcher is the path of that command, and defaults to MULBERRY_LAUNCHER and then to the one on PATH.
    """
    launcher_name = str(launcher or os.environ.get("MULBERRY_LAUNCHER", "mulberry"))
    launcher_path = shutil.which(launcher_name)
    if launcher_path is None:
        raise FileNotFoundError(
            f"the command {launcher_name!r} was not found: add the distribution's bin directory to PATH,"
            " or give the command's path in MULBERRY_LAUNCHER or in launcher"
        )
    command = [launcher_path, "session", "--json", f"--account={account}", f"--site={site}"]
    if config is not None:
        command.append(f"--config={config}")
    if cancel_on_disconnect is not None:
        command.append(f"--cancel-on-disconnect-ms={max(1, _to_millis(cancel_on_disconnect))}")
    # Other users can list a process's arguments, but not its environment.
    environment = dict(os.environ) | ({} if secret is None else {"MULBERRY_SECRET": secret})
    return Session(SessionProcess(command, environment))
