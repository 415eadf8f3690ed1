"""Keeps a coflow's lease while the application is busy."""

import json
import os
import secrets
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, closing, suppress
from typing import IO, NamedTuple

from ._deadline import Deadline, shut_down
from ._errors import RefusedError, TagflowError, UnreachableError
from ._http import Daemon, coflow_path
from ._read import Read
from ._refusals import OverloadedError, UnavailableError
from ._retry import call

# Under half of the least lease.
_PAUSE_SECONDS = 0.04
# How long the end of a hold may keep its caller.
_END_SECONDS = 1.0


class Piece(NamedTuple):
    """A part of a read."""

    data: bytes
    is_last: bool
    # What the end of the lease would do: `deletes`, `fails` or `none`.
    lease: str


def leased(
    read: Read,
    parts: Generator[tuple[bytes, bool], None, None],
    is_saved: Callable[[], bool],
) -> Generator[bytes, None, None]:
    """Holds the lease from the first part to the last. Each part has the read's whole timeout.

    Where the hold could break while the consumer is busy, and that could delete the flows,
    the rest is taken at once, as soon as it `is_saved` and so keeps no part waiting.
    """

    with closing(parts), ExitStack() as files, ExitStack() as held:
        rest: Iterator[Piece]
        rest = pieces = (Piece(*part, read.lease) for part in parts)
        is_firm = None
        while piece := next(rest, None):
            if piece.is_last:
                held.close()
            elif is_firm is None and piece.lease != "none":
                is_firm = hold(read.daemon, read.coflow, held, read.deadline)
            is_at_risk = not (is_firm or piece.is_last) and piece.lease == "deletes"
            if is_at_risk and rest is pieces and is_saved():
                rest = drained(pieces, files)
            yield piece.data
            read.deadline.renew()


def hold(daemon: Daemon, coflow: str, until: ExitStack, deadline: Deadline) -> bool:
    """Holds the lease. Returns whether that outlasts a restart of the daemon by itself."""
    path = coflow_path(coflow, f"/holds/{secrets.randbits(63)}")
    if not daemon.is_tcp:
        # A call that times out or is interrupted may still take effect.
        until.callback(_end_hold, daemon, path)
        with suppress(RefusedError):
            answer = call(daemon, "PUT", f"{path}?pid={os.getpid()}", deadline)
            if json.loads(answer)["held"]:
                return True
    connected = coflow_path(coflow, "/hold")
    until.enter_context(
        closing(ConnectedHold(lambda: daemon.begin(connected, Deadline())))
    )
    return False


def _end_hold(daemon: Daemon, path: str) -> None:
    """The daemon keeps a hold across its restarts, so this goes on until it answers, or the process ends."""

    def has_ended(deadline: Deadline) -> bool:
        try:
            call(daemon, "DELETE", path, deadline)
        except (TimeoutError, UnreachableError, UnavailableError, OverloadedError):
            return False
        except TagflowError:
            pass
        return True

    def insist() -> None:
        while not has_ended(Deadline()):
            time.sleep(_END_SECONDS)

    # While the interpreter exits, starting a thread would wait for ever.
    if not has_ended(Deadline(_END_SECONDS)) and not sys.is_finalizing():
        with suppress(RuntimeError):
            threading.Thread(target=insist, daemon=True).start()


class ConnectedHold:
    """For a process that the daemon cannot see: an open call, which a thread makes again if it breaks."""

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
            shut_down(self._socket)


def drained(pieces: Iterator[Piece], files: ExitStack) -> Iterator[Piece]:
    """Takes all the pieces now, into a temporary file. An error keeps its place among them."""
    file = files.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
    taken, failure = [], None
    try:
        for piece in pieces:
            taken.append((file.write(piece.data), piece.is_last))
    except TagflowError as error:
        failure = error
    file.flush()
    return _replayed(file, taken, failure)


def _replayed(
    file: IO[bytes], taken: list[tuple[int, bool]], failure: TagflowError | None
) -> Generator[Piece, None, None]:
    offset = 0
    for length, is_last in taken:
        # A forked child shares the file's own offset, and may move it.
        data, end = b"", offset + length
        while offset < end:
            if not (more := os.pread(file.fileno(), end - offset, offset)):
                raise EOFError("a temporary file has been cut short")
            data, offset = data + more, offset + len(more)
        yield Piece(data, is_last, "deletes")
    if failure:
        raise failure
