"""Runs `mulberry session --json`, and matches its answers to calls."""

import itertools
import json
import subprocess
import tempfile
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import IO, Any, TypeVar, cast

from ._codec import JsonObject
from .errors import MulberryError

T = TypeVar("T")

_EXIT_TIMEOUT_SECONDS = 10
_MAX_ERROR_LENGTH = 2000


class SessionProcess:
    """Thread-safe. One thread reads all answers, so a future's callbacks must not wait for another call."""

    def __init__(self, command: Sequence[str], environment: Mapping[str, str]) -> None:
        self._error_file = tempfile.TemporaryFile()
        # In a session of its own, the process outlives a Ctrl-C and can still send the application's last cancels.
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._error_file,
            env=environment,
            start_new_session=True,
        )
        self._input = cast(IO[bytes], self._process.stdin)
        self._output = cast(IO[bytes], self._process.stdout)
        self._call_ids = itertools.count(1)
        self._write_lock = threading.Lock()
        self._calls_lock = threading.Lock()
        self._calls_by_id: dict[int, tuple[Future[Any], Callable[[JsonObject], object], object]] = {}
        self._exit_detail: str | None = None
        self._reader = threading.Thread(target=self._read_answers, name="mulberry-reader", daemon=True)
        # A JVM option can make the JVM print lines of its own.
        first_line = next((line for line in self._output if line.startswith(b"{")), None)
        if first_line is None:
            detail = self._wait_for_exit()
            self._close_input()
            reason = detail.removeprefix("mulberry: ").partition(":")[0]
            raise MulberryError(reason if reason.isupper() and reason.isidentifier() else "UNAVAILABLE", detail)
        self.logon: JsonObject = json.loads(first_line)["logon"]
        self._reader.start()

    def start_call(self, method: str, members: JsonObject, decode: Callable[[JsonObject], T]) -> Future[T]:
        """Returns a future for what decode returns or raises for the call's answer."""
        call_id = next(self._call_ids)
        line = json.dumps({"id": call_id, "method": method} | members).encode() + b"\n"
        future: Future[T] = Future()
        future.set_running_or_notify_cancel()
        with self._calls_lock:
            if self._exit_detail is not None or self._input.closed:
                raise MulberryError("UNAVAILABLE", self._exit_detail or "the session is closed")
            self._calls_by_id[call_id] = (future, decode, members.get("request_id"))
        # If the process has exited, the reader fails the call.
        with self._write_lock, suppress(BrokenPipeError, ValueError):
            self._input.write(line)
            self._input.flush()
        return future

    def close(self) -> None:
        self._close_input()
        self._reader.join(_EXIT_TIMEOUT_SECONDS)
        self._process.kill()
        self._reader.join()

    def _close_input(self) -> None:
        with self._write_lock, suppress(BrokenPipeError):
            self._input.close()

    def _read_answers(self) -> None:
        for line in self._output:
            if line.startswith(b"{") and line.endswith(b"\n"):
                self._complete_call(json.loads(line))
        detail = "the session's process has exited. " + self._wait_for_exit()
        with self._calls_lock:
            self._exit_detail = detail.strip()
        error = {"reason": "OUTCOME_UNKNOWN", "detail": self._exit_detail}
        for call_id, (_, _, request_id) in list(self._calls_by_id.items()):
            self._complete_call({"id": call_id, "request_id": request_id, "error": error})

    def _complete_call(self, answer: JsonObject) -> None:
        future, decode, _ = self._calls_by_id.pop(answer["id"])
        try:
            result = decode(answer)
        except Exception as error:
            future.set_exception(error)
        else:
            future.set_result(result)

    def _wait_for_exit(self) -> str:
        """Returns the end of the process's standard error."""
        self._process.wait()
        with self._output, self._error_file:
            self._error_file.seek(0)
            return self._error_file.read().decode(errors="replace").strip()[-_MAX_ERROR_LENGTH:]
