"""What ends a call early: its timeout, or another thread."""

import math
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar


class Interrupter:
    """Lets another thread end the calls that are made in one context."""

    def __init__(self) -> None:
        self.has_fired = False
        self._lock = threading.Lock()
        self._sockets: set[socket.socket] = set()

    def fire(self) -> bool:
        """Returns whether a transfer was under way. No other will begin."""
        with self._lock:
            self.has_fired = True
            for sock in self._sockets:
                shut_down(sock)
            return bool(self._sockets)

    @contextmanager
    def watching(self, sock: socket.socket) -> Iterator[None]:
        with self._lock:
            self._sockets.add(sock)
            if self.has_fired:
                shut_down(sock)
        try:
            yield
        finally:
            with self._lock:
                self._sockets.remove(sock)


INTERRUPTER: ContextVar[Interrupter | None] = ContextVar("interrupter", default=None)


class Deadline:
    """When one call must end, over all its attempts."""

    def __init__(self, seconds: float = math.inf) -> None:
        self.interrupter = INTERRUPTER.get() or Interrupter()
        self._seconds = float(seconds)
        self.renew()

    def renew(self) -> None:
        self._end = time.monotonic() + self._seconds

    @property
    def left(self) -> float:
        if self.interrupter.has_fired:
            return 0.0
        return max(0.0, self._end - time.monotonic())

    def cap(self, seconds: float) -> float:
        """A socket's timeout. With one of 0 it would not block."""
        return min(max(self.left, 0.001), seconds)


def shut_down(sock: socket.socket) -> None:
    """Wakes any thread that waits on the socket. The state of TLS is left to that thread."""
    with suppress(OSError):
        socket.socket.shutdown(sock, socket.SHUT_RDWR)
