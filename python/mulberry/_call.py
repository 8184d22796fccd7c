"""One call to the child process, and the future for its answer."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import TypeVar, cast

from ._codec import JsonObject

T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class _Answer:
    value: object
    error: Exception | None


class Call(Future[T]):
    """A future whose answer is set and awaited without a shared lock.

    A signal handler or a KeyboardInterrupt can stop a thread that holds the lock of a Future. The reader must then
    still deliver every answer, so only run_callbacks takes that lock.
    """

    def __init__(
        self, line: bytes, decode: Callable[[JsonObject], T], request_id: object, deadline: float | None
    ) -> None:
        """deadline is the monotonic time after which the call fails without an answer."""
        super().__init__()
        self.set_running_or_notify_cancel()
        self.line = line
        self.request_id = request_id
        self.deadline = deadline
        self.is_written = False
        self._decode = decode
        self._answer: _Answer | None = None
        self._waiter_locks: list[threading.Lock] = []

    def set_answer(self, answer: JsonObject) -> None:
        try:
            self._answer = _Answer(self._decode(answer), None)
        except Exception as error:
            self._answer = _Answer(None, error)
        for lock in self._waiter_locks.copy():
            lock.release()

    def run_callbacks(self) -> None:
        """Passes the answer to the callbacks, and to concurrent.futures.wait."""
        if (error := self.exception()) is None:
            self.set_result(self.result())
        else:
            self.set_exception(error)

    def wait_for_answer(self, timeout: float | None) -> bool:
        if self._answer is None:
            lock = threading.Lock()
            lock.acquire()
            self._waiter_locks.append(lock)
            if self._answer is None:
                lock.acquire(timeout=-1 if timeout is None else max(timeout, 0))
            self._waiter_locks.remove(lock)
        return self._answer is not None

    def done(self) -> bool:
        return self._answer is not None

    def running(self) -> bool:
        return self._answer is None

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.wait_for_answer(timeout):
            raise TimeoutError
        return cast(_Answer, self._answer).error

    def result(self, timeout: float | None = None) -> T:
        if (error := self.exception(timeout)) is not None:
            raise error
        return cast(T, cast(_Answer, self._answer).value)
