"""Keeps a coflow's lease for a reader whose process the daemon cannot see."""

import os
import socket
import tempfile
import threading
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, suppress
from typing import IO, NamedTuple

from ._errors import TagflowError

# Under half of the least lease.
_PAUSE_SECONDS = 0.04


class Piece(NamedTuple):
    """A part of a read."""

    data: bytes
    is_last: bool
    # What the end of the lease would do: `deletes`, `fails` or `none`.
    lease: str


class ConnectedHold:
    """Keeps a call open that holds the lease. A thread makes it again if it breaks."""

    def __init__(self, call: Callable[[], socket.socket]) -> None:
        self._call = call
        self._pid = os.getpid()
        self._closed = threading.Event()
        self._socket: socket.socket | None = None
        self._connect()
        # A process that can start no thread still has this first call.
        with suppress(RuntimeError):
            threading.Thread(target=self._keep, daemon=True).start()

    def _connect(self) -> None:
        with suppress(TagflowError):
            self._socket = self._call()

    def _keep(self) -> None:
        while not self._closed.is_set():
            if self._socket:
                with self._socket, suppress(OSError):
                    self._socket.recv(1)
            if not self._closed.wait(_PAUSE_SECONDS):
                self._connect()
        if self._socket:
            self._socket.close()

    def close(self) -> None:
        self._closed.set()
        # This ends the call even if a child has its descriptor, so no child may do it.
        if self._socket and os.getpid() == self._pid:
            with suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)


def drained(pieces: Iterator[Piece], files: ExitStack) -> Iterator[Piece]:
    """Takes all the pieces now, into a temporary file. An error keeps its place among them."""
    file = files.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
    taken, failure = [], None
    try:
        for piece in pieces:
            taken.append((file.write(piece.data), piece.is_last))
    except TagflowError as error:
        failure = error
    file.seek(0)
    return _replayed(file, taken, failure)


def _replayed(
    file: IO[bytes], taken: list[tuple[int, bool]], failure: TagflowError | None
) -> Generator[Piece, None, None]:
    for length, is_last in taken:
        yield Piece(file.read(length), is_last, "deletes")
    if failure:
        raise failure
