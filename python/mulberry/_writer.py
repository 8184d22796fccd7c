"""Writes calls to the child's standard input."""

import os
import select
import threading
import time
from collections import deque
from contextlib import suppress
from io import FileIO
from queue import SimpleQueue
from typing import Any

from ._call import Call


class CallWriter:
    """Writes each call whole, once and in order, and never blocks. A signal handler can call it, or interrupt it."""

    def __init__(self, pipe: FileIO) -> None:
        os.set_blocking(pipe.fileno(), False)
        self._pipe = pipe
        self._lock = threading.RLock()
        # A call stays here until it is written. None closes the pipe.
        self._backlog: deque[Call[Any] | None] = deque()
        self._wakeups: SimpleQueue[None] = SimpleQueue()
        threading.Thread(target=self._write_backlog, name="mulberry-writer", daemon=True).start()

    def write_call(self, call: Call[Any]) -> None:
        """Writes at once if it can, because the writer thread may wait 5 ms for the interpreter's lock."""
        with self._lock, suppress(BrokenPipeError, ValueError):
            # A pipe takes a line of up to PIPE_BUF bytes whole or not at all.
            if self._backlog or len(call.line) > select.PIPE_BUF or not self._pipe.write(call.line):
                self.enqueue_call(call)

    def enqueue_call(self, call: Call[Any] | None) -> None:
        """Unlike write_call, it can be repeated after an interrupt: a call is written only once."""
        with self._lock:
            try:
                self._backlog.append(call)
            finally:
                self._wakeups.put(None)

    def close(self) -> None:
        """Closes the pipe after the calls so far."""
        self.enqueue_call(None)

    def wait_until_written(self, timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while self._backlog and not self._pipe.closed and time.monotonic() < deadline:
            time.sleep(0.01)

    def _write_backlog(self) -> None:
        # If the process has exited, the reader fails the calls.
        with self._pipe, suppress(BrokenPipeError):
            poller = select.poll()
            poller.register(self._pipe, select.POLLOUT)
            while True:
                while not self._backlog:
                    self._wakeups.get()
                if (call := self._backlog[0]) is None:
                    return
                unwritten_bytes = memoryview(b"" if call.is_written else call.line)
                call.is_written = True
                while unwritten_bytes:
                    poller.poll()
                    unwritten_bytes = unwritten_bytes[self._pipe.write(unwritten_bytes) or 0 :]
                self._backlog.popleft()
