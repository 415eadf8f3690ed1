"""HTTP to one daemon, with its errors turned into this package's."""

import http.client
import json
import os
import socket
import struct
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

from ._errors import RefusedError, TagflowError, UnreachableError
from ._types import Problem, from_json

# A socket refuses a timeout of centuries.
_LONGEST_TIMEOUT_SECONDS = 1e6
_CONNECT_SECONDS = 10.0
_NO_LINGER = struct.pack("ii", 1, 0)
# A call that waits sends nothing, so only probes find that the daemon's machine has died.
_TCP_OPTIONS = {
    "TCP_KEEPIDLE": 10,
    "TCP_KEEPINTVL": 5,
    "TCP_KEEPCNT": 4,
    "TCP_USER_TIMEOUT": 30_000,
}


def is_tcp(endpoint: str) -> bool:
    return endpoint.startswith("http://")


class _Connection(http.client.HTTPConnection):
    def __init__(self, endpoint: str, timeout: float | None) -> None:
        self.endpoint = endpoint
        self._limit = timeout
        self._is_tcp = is_tcp(endpoint)
        address = endpoint.removeprefix("http://").rstrip("/")
        super().__init__(address if self._is_tcp else "localhost", timeout=timeout)

    def connect(self) -> None:
        if self._is_tcp:
            timeout = min(self._limit or _CONNECT_SECONDS, _CONNECT_SECONDS)
            self.sock = socket.create_connection((self.host, self.port), timeout)
            self.sock.settimeout(self._limit)
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Not every system has them all.
            for name in _TCP_OPTIONS.keys() & vars(socket):
                option = getattr(socket, name)
                self.sock.setsockopt(socket.IPPROTO_TCP, option, _TCP_OPTIONS[name])
        else:
            self.sock = socket.socket(socket.AF_UNIX)
            self.sock.settimeout(self.timeout)
            self.sock.connect(self.endpoint)


class _BriefConnection(_Connection):
    """Leaves nothing behind once it has ended, so that many can be made each second."""

    last_fork = object()
    _copy: socket.socket | None = None

    @classmethod
    def note_fork(cls) -> None:
        cls.last_fork = object()

    def connect(self) -> None:
        self._fork_before = self.last_fork
        super().connect()
        # It closes with a reset. An orderly close would keep its port for a minute.
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
        self._copy = self.sock.dup()

    def end(self) -> None:
        if self._copy:
            with self._copy, suppress(OSError):
                # A child's descriptor would keep it open, and with it the lease.
                if self.last_fork is not self._fork_before:
                    self._copy.shutdown(socket.SHUT_RDWR)


# Not every system can fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_BriefConnection.note_fork, after_in_parent=_BriefConnection.note_fork
    )


def touch(
    endpoint: str, headers: dict[str, str | bytes], path: str, timeout: float
) -> None:
    """A `GET` whose answer is of no interest, for a thread that repeats it often."""
    brief = _BriefConnection(endpoint, timeout)
    try:
        with exchange(brief, headers, "GET", path, None):
            pass
    finally:
        brief.end()


def connection(endpoint: str, timeout: float) -> _Connection:
    """One that is not open yet, and waits `timeout` seconds for each step of a call."""
    limit = timeout if timeout < _LONGEST_TIMEOUT_SECONDS else None
    return _Connection(endpoint, limit)


@contextmanager
def exchange(
    connection: _Connection,
    headers: dict[str, str | bytes],
    method: str,
    path: str,
    body: bytes | None,
) -> Iterator[http.client.HTTPResponse]:
    """Makes one call, gives the successful response, and closes the connection."""
    try:
        with closing(connection):
            connection.connect()
            # The daemon may refuse a call, and close, before it has read the body.
            with suppress(ConnectionError):
                connection.request(method, path, body, headers)
            # After `Connection: close`, it is the response that has the socket.
            with connection.getresponse() as response:
                # The library takes headers that are cut short for whole ones.
                if response.length is None and not response.chunked:
                    raise http.client.IncompleteRead(b"")
                if response.status >= http.client.MULTIPLE_CHOICES:
                    raise refusal(response.read())
                yield response
    except (OSError, http.client.HTTPException) as error:
        message = f"no answer from the daemon at {connection.endpoint}: {error}"
        raise UnreachableError(message) from error


def refusal(body: bytes) -> TagflowError:
    try:
        return RefusedError(from_json(Problem, json.loads(body)))
    except (ValueError, TypeError, AttributeError):
        return TagflowError(f"unexpected answer: {body[:200]!r}")


def read_exactly(response: http.client.HTTPResponse, length: int) -> bytes:
    """The library's own sized read returns fewer bytes if the connection breaks."""
    # At the end of a chunk, even a read of nothing waits for the next.
    data = response.read(length) if length else b""
    if len(data) != length:
        raise http.client.IncompleteRead(data, length - len(data))
    return data
