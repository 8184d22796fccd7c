"""The exceptions of the package."""


class MulberryError(Exception):
    """A failed call. reason is one of the errors in docs/integrating/protocol.md, such as "UNKNOWN_INSTRUMENT"."""

    def __init__(self, reason: str, detail: str, request_id: int | None = None) -> None:
        super().__init__(reason, detail, request_id)
        self.reason = reason
        self.detail = detail
        self.request_id = request_id

    def __str__(self) -> str:
        message = f"{self.reason}: {self.detail}" if self.detail else self.reason
        return message if self.request_id is None else f"{message} (request_id={self.request_id})"


class RequestRejectedError(MulberryError):
    """The request changed nothing."""


class OutcomeUnknownError(MulberryError):
    """The request may have run. Resend it with its request_id, or call Session.resolve_request; never use a new id."""
