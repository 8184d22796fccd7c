"""Converts between the package's types and the objects of docs/integrating/json-session.md."""

from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any, TypeVar

from .errors import MulberryError, OutcomeUnknownError, RequestRejectedError
from .model import Book, Bust, Fill, FillBatch, Level, Outcome, Report, Request, Resolution, Side, Stage

JsonObject = dict[str, Any]
T = TypeVar("T")

_CONVERTERS_BY_FIELD: Mapping[str, Callable[[Any], object]] = {
    "price": Decimal,
    "tick_size": Decimal,
    "reference_price": Decimal,
    "price_band_percent": Decimal,
    "side": Side, "pending_sites": tuple,
}


def _list_field_names(record_type: Any) -> tuple[str, ...]:
    """Returns a dataclass's fields in the order of its constructor."""
    names: tuple[str, ...] = record_type.__match_args__
    return names


def encode_request(request: Request) -> JsonObject:
    call = {name: value for name in _list_field_names(type(request)) if (value := getattr(request, name)) is not None}
    if "price" in call:
        if isinstance(call["price"], float):
            raise TypeError(f"price must be a Decimal, an int or a str such as '99.5', not the float {call['price']}")
        call["price"] = str(call["price"])
    return call


def decode_record(record_type: Callable[..., T], members: JsonObject) -> T:
    """Builds a flat dataclass. It ignores the members that a newer release has added."""
    values = []
    for name in _list_field_names(record_type):
        value = members.get(name)
        converter = _CONVERTERS_BY_FIELD.get(name)
        values.append(value if value is None or converter is None else converter(value))
    return record_type(*values)


def decode_result(answer: JsonObject) -> Any:
    if "error" in answer:
        raise MulberryError(answer["error"]["reason"], answer["error"]["detail"])
    return answer["result"]


def decode_outcome(answer: JsonObject, resent_id: int | None) -> Outcome:
    """No error shows that an earlier copy of resent_id has not run, not even that of a malformed line."""
    request_id = answer.get("request_id", resent_id)
    if "error" in answer:
        reason = answer["error"]["reason"]
        was_sent = request_id is not None or reason == "OUTCOME_UNKNOWN"
        raise (OutcomeUnknownError if was_sent else RequestRejectedError)(reason, answer["error"]["detail"], request_id)
    result = answer["result"]
    if result["type"] == "REJECTED":
        raise RequestRejectedError(result["reason"], result["detail"], request_id)
    if result["reason"] == "UNKNOWN_TARGET":
        raise RequestRejectedError(result["reason"], "the account has no request with target_request_id", request_id)
    return Outcome(
        answer["request_id"],
        Stage(result["stage"]),
        result["type"],
        result["reason"],
        result["detail"],
        _decode_fills(result),
        _decode_other_reports(result),
    )


def decode_resolution(result: JsonObject) -> Resolution:
    return Resolution(result["has_run"], _decode_fills(result))


def decode_book(result: JsonObject) -> Book:
    bids, offers = (tuple(decode_record(Level, level) for level in result[side]) for side in ("bids", "offers"))
    return Book(result["instrument"], result["halted"], bids, offers)


def decode_fill_batch(result: JsonObject) -> FillBatch:
    return FillBatch(
        _decode_fills(result),
        _decode_other_reports(result),
        result["token"],
        tuple(result["confirmed_through"]),
        tuple(result["lost_after"]),
        tuple(result["unreachable_sites"]),
        tuple(decode_record(Bust, bust) for bust in result["busts"]),
    )


def _decode_fills(result: JsonObject) -> tuple[Fill, ...]:
    return tuple(
        decode_record(Fill, report | {"fill_id": report["event_id"]})
        for report in result["reports"]
        if report["type"] == "FILL"
    )


def _decode_other_reports(result: JsonObject) -> tuple[Report, ...]:
    return tuple(decode_record(Report, report) for report in result["reports"] if report["type"] != "FILL")
