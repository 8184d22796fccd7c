"""Runs `mulberry session --json`, and matches its answers to calls."""

import atexit
import itertools
import json
import os
import re
import select
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from io import FileIO
from queue import SimpleQueue
from typing import Any, TypeVar, cast

from ._call import Call
from ._codec import JsonObject
from ._writer import CallWriter
from .errors import MulberryError

T = TypeVar("T")

_EXIT_TIMEOUT_SECONDS = 10
_MAX_ERROR_LENGTH = 2000
_READ_BYTES = 1 << 16
_DEADLINE_SCAN_MILLIS = 1000

# The child applies a call's timeout. If it has not answered this much later, it hangs and is killed.
_ANSWER_MARGIN_SECONDS = 5.0

# A terminal or a service manager signals every process of an application, and the child must still send its last
# cancels. The JVM leaves these signals ignored, and exits at the end of its input.
_IGNORE_SIGNALS_COMMAND = ("/bin/sh", "-c", 'trap "" HUP INT TERM; exec "$@"', "sh")

_open_processes: set["SessionProcess"] = set()


class SessionProcess:
    """Thread-safe, and safe in a signal handler. The futures' callbacks run on one thread of their own."""

    def __init__(self, command: Sequence[str], environment: Mapping[str, str]) -> None:
        self._call_ids = itertools.count(1)
        # Whoever removes a call answers it.
        self._calls_by_id: dict[int, Call[Any]] = {}
        self._answered_calls: SimpleQueue[Call[Any] | None] = SimpleQueue()
        self._end_detail: str | None = None
        self._error_file = tempfile.TemporaryFile(buffering=0)
        self._process = subprocess.Popen(
            [*_IGNORE_SIGNALS_COMMAND, *command],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._error_file,
            env=environment,
            start_new_session=True,
        )
        self._input = cast(FileIO, self._process.stdin)
        self._output = cast(FileIO, self._process.stdout)
        _open_processes.add(self)
        self._writer = CallWriter(self._input)
        self._lines = self._read_lines()
        try:
            first_line = next(self._lines, None)
        except BaseException:
            self._stop_process()
            raise
        if first_line is None:
            detail = self._stop_process()
            # The JVM can print notices before the error.
            error = re.search(r"^mulberry: ([A-Z_]+)(:|$)", detail, re.MULTILINE)
            raise MulberryError(error[1] if error else "UNAVAILABLE", detail)
        self.logon: JsonObject = json.loads(first_line)["logon"]
        self._reader = threading.Thread(target=self._read_answers, name="mulberry-reader", daemon=True)
        self._callback_thread = threading.Thread(target=self._run_callbacks, name="mulberry-callbacks", daemon=True)
        self._callback_thread.start()
        self._reader.start()

    def start_call(
        self, method: str, members: JsonObject, decode: Callable[[JsonObject], T], timeout: float | None = None
    ) -> Call[T]:
        """Returns a future for what decode returns or raises for the call's answer."""
        call = self.create_call(method, members, decode, timeout)
        self._writer.write_call(call)
        return call

    def create_call(
        self, method: str, members: JsonObject, decode: Callable[[JsonObject], T], timeout: float | None = None
    ) -> Call[T]:
        call_id = next(self._call_ids)
        line = json.dumps({"id": call_id, "method": method} | members).encode() + b"\n"
        deadline = None if timeout is None else time.monotonic() + timeout + _ANSWER_MARGIN_SECONDS
        call = self._calls_by_id[call_id] = Call(line, decode, members.get("request_id"), deadline)
        if self._end_detail is not None:
            self._calls_by_id.pop(call_id, None)
            raise MulberryError("UNAVAILABLE", self._end_detail)
        return call

    def enqueue_call(self, call: Call[Any]) -> None:
        """Sends a call of create_call, unless it has been sent."""
        if not call.done():
            self._writer.enqueue_call(call)

    def close(self) -> None:
        # The reader is not alive in a forked process, whose parent owns the child.
        if self._reader.is_alive():
            self._end_detail = self._end_detail or "the session is closed"
            self._writer.close()
            self._reader.join(_EXIT_TIMEOUT_SECONDS)
            self._process.kill()
            self._reader.join()
            if threading.current_thread() is not self._callback_thread:
                self._callback_thread.join(_EXIT_TIMEOUT_SECONDS)

    def finish_writes(self) -> None:
        self._writer.wait_until_written(_EXIT_TIMEOUT_SECONDS)

    def detach_after_fork(self) -> None:
        """An open copy of the input would keep the child, and so the session, alive after the parent's death."""
        for file in (self._input, self._output, self._error_file):
            file.close()
        self._fail_all_calls("the session belongs to the process that forked this one; call connect here")

    def _read_lines(self) -> Iterator[bytes]:
        """Yields the JSON lines of the output, or raises TimeoutError if it is silent past the deadline of a call."""
        poller = select.poll()
        poller.register(self._output, select.POLLIN)
        partial_line = bytearray()
        was_overdue = False
        while True:
            if poller.poll(_DEADLINE_SCAN_MILLIS):
                if not (chunk := self._output.read(_READ_BYTES)):
                    return
                was_overdue = False
                partial_line += chunk
                if b"\n" in chunk:
                    *lines, partial_line = partial_line.split(b"\n")
                    # A JVM option can make the JVM print lines of its own before the logon.
                    yield from (bytes(line) for line in lines if line.startswith(b"{"))
            elif was_overdue:
                raise TimeoutError("it has not answered a call within its timeout")
            else:
                # One more interval, because both processes may have been paused together.
                now = time.monotonic()
                calls = self._calls_by_id.copy().values()
                was_overdue = any(call.deadline is not None and call.deadline < now for call in calls)

    def _read_answers(self) -> None:
        cause = "the session's process has exited."
        try:
            for line in self._lines:
                answer = json.loads(line)
                self._answer_call(int(answer["id"]), answer)
        except TimeoutError as error:
            cause = f"the session's process was killed, because {error}."
        except Exception as error:
            cause = f"the session has ended, because an answer of its process is unreadable: {error!r}."
        finally:
            self._fail_all_calls(f"{cause} {self._stop_process()}".strip())
            self._answered_calls.put(None)

    def _run_callbacks(self) -> None:
        while (call := self._answered_calls.get()) is not None:
            # Future logs an Exception, and a callback's sys.exit must not end this thread either.
            with suppress(BaseException):
                call.run_callbacks()

    def _answer_call(self, call_id: int, answer: JsonObject) -> None:
        if (call := self._calls_by_id.pop(call_id, None)) is not None:
            call.set_answer(answer)
            self._answered_calls.put(call)

    def _fail_all_calls(self, detail: str) -> None:
        self._end_detail = detail
        error = {"reason": "OUTCOME_UNKNOWN", "detail": detail}
        for call_id, call in self._calls_by_id.copy().items():
            self._answer_call(call_id, {"request_id": call.request_id, "error": error})

    def _stop_process(self) -> str:
        """Returns the end of the process's standard error."""
        self._writer.close()
        self._process.kill()
        self._process.wait()
        with self._output, self._error_file:
            self._error_file.seek(max(0, self._error_file.seek(0, os.SEEK_END) - _MAX_ERROR_LENGTH))
            detail = self._error_file.read().decode(errors="replace").strip()
        _open_processes.discard(self)
        return detail


def _finish_all_writes() -> None:
    for process in _open_processes.copy():
        process.finish_writes()


def _detach_all_processes() -> None:
    while _open_processes:
        _open_processes.pop().detach_after_fork()


atexit.register(_finish_all_writes)
os.register_at_fork(after_in_child=_detach_all_processes)
