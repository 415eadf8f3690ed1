"""Idle connections to one daemon."""

import os
import select
import socket
import weakref
from collections import deque
from contextlib import suppress

_MOST_IDLE = 8

# Each with the process that made it.
_Idle = deque[tuple[int, socket.socket]]


class Pool:
    """A connection is used only by the process that made it. There is no lock for a fork to copy."""

    def __init__(self) -> None:
        self._idle: _Idle = deque()
        weakref.finalize(self, _close, self._idle)

    def __reduce__(self) -> tuple[type["Pool"], tuple[()]]:
        return Pool, ()

    def take(self) -> socket.socket | None:
        with suppress(IndexError):
            while True:
                pid, sock = self._idle.pop()
                if pid == os.getpid() and not _has_ended(sock):
                    return sock
                sock.close()
        return None

    def give(self, sock: socket.socket) -> None:
        if len(self._idle) < _MOST_IDLE:
            self._idle.append((os.getpid(), sock))
        else:
            sock.close()

    def close(self) -> None:
        _close(self._idle)


def _has_ended(idle: socket.socket) -> bool:
    poll = select.poll()
    poll.register(idle, select.POLLIN)
    return bool(poll.poll(0))


def _close(idle: _Idle) -> None:
    with suppress(IndexError):
        while True:
            idle.pop()[1].close()
