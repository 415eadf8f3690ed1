"""HTTP to one daemon, with its errors turned into this package's."""

import functools
import http.client
import io
import json
import math
import socket
import ssl
import struct
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from ._errors import RefusedError, TagflowError, UnreachableError
from ._types import Problem, from_json

_CONNECT_SECONDS = 10.0
# A socket refuses a timeout of centuries.
_LONGEST_SECONDS = 1e6
# A daemon on a busy machine can take this long to answer a probe.
_LEAST_SILENCE_SECONDS = 3.0
_NO_LINGER = struct.pack("ii", 1, 0)
# What a proxy answers for a daemon that it cannot reach.
_GATEWAY_STATUSES = (502, 503, 504)
# A call that waits sends nothing, so only probes find that the daemon's machine has died.
_TCP_OPTIONS = {
    "TCP_KEEPIDLE": 10,
    "TCP_KEEPINTVL": 5,
    "TCP_KEEPCNT": 4,
    "TCP_USER_TIMEOUT": 30_000,
}


class SilentError(UnreachableError):
    """The daemon has had all its patience, and has answered neither a call nor a probe."""


@dataclass(frozen=True)
class Daemon:
    """Where a daemon listens, and how to call it."""

    endpoint: str
    headers: dict[str, str | bytes]
    patience: float

    @property
    def is_tcp(self) -> bool:
        return self.endpoint.startswith(("http://", "https://"))

    @property
    def _silence(self) -> float:
        """How long a call may hear nothing before a probe, and then the probe."""
        return min(max(self.patience / 2, _LEAST_SILENCE_SECONDS), _LONGEST_SECONDS)

    @contextmanager
    def exchange(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        deadline: float = math.inf,
    ) -> Iterator[http.client.HTTPResponse]:
        """Makes one call, gives the successful response, and closes the connection."""
        with self._translated(), self._connect(deadline) as sock:
            connection = self._request(sock, method, path, body, deadline)
            with connection.getresponse() as response:
                # The library takes headers that are cut short for whole ones.
                if response.length is None and not response.chunked:
                    raise http.client.IncompleteRead(b"")
                if response.status >= http.client.MULTIPLE_CHOICES:
                    raise refusal(response.read(), response.status)
                yield response

    def begin(self, path: str) -> socket.socket:
        """Sends a `GET`, and gives its socket, which blocks."""
        with self._translated(), ExitStack() as unless_sent:
            sock = unless_sent.enter_context(self._connect(math.inf))
            # It closes with a reset. An orderly close would keep its port for a minute.
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
            self._request(sock, "GET", path, None, math.inf)
            sock.settimeout(None)
            unless_sent.pop_all()
            return sock

    def probe(self, deadline: float = math.inf) -> None:
        """Returns if the daemon answers at all."""
        deadline = min(deadline, time.monotonic() + self._silence)
        with suppress(RefusedError), self.exchange("GET", "/healthz", None, deadline):
            pass

    def _connect(self, deadline: float) -> socket.socket:
        timeout = _until(deadline, _CONNECT_SECONDS)
        with ExitStack() as unless_connected:
            if self.is_tcp:
                url = urlsplit(self.endpoint)
                is_secure = url.scheme == "https"
                address = (url.hostname, url.port or (443 if is_secure else 80))
                sock = socket.create_connection(address, timeout)
                unless_connected.push(sock)
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                # Not every system has them all.
                for name in _TCP_OPTIONS.keys() & vars(socket):
                    option = getattr(socket, name)
                    sock.setsockopt(socket.IPPROTO_TCP, option, _TCP_OPTIONS[name])
                if is_secure:
                    sock = _tls().wrap_socket(sock, server_hostname=url.hostname)
            else:
                sock = unless_connected.push(socket.socket(socket.AF_UNIX))
                sock.settimeout(timeout)
                sock.connect(self.endpoint)
            unless_connected.pop_all()
            return sock

    def _request(
        self,
        sock: socket.socket,
        method: str,
        path: str,
        body: bytes | None,
        deadline: float,
    ) -> http.client.HTTPConnection:
        host = urlsplit(self.endpoint).netloc if self.is_tcp else "localhost"
        connection = http.client.HTTPConnection(host)
        connection.sock = _Stream(sock, functools.partial(self._step, sock, deadline))
        # The daemon may refuse a call, and close, before it has read the body.
        with suppress(ConnectionError, ssl.SSLEOFError):
            connection.request(method, path, body, self.headers)
        return connection

    def _step(
        self, sock: socket.socket, deadline: float, step: Callable[[], int]
    ) -> int:
        """Waits for one transfer as long as the daemon shows that it is not paused."""
        while True:
            sock.settimeout(_until(deadline, self._silence))
            try:
                return step()
            except TimeoutError as error:
                if (
                    error.errno
                    or _is_applications(error)
                    or time.monotonic() >= deadline
                ):
                    raise
            try:
                self.probe(deadline)
            except TagflowError as error:
                if isinstance(error.__cause__, TimeoutError):
                    raise SilentError(f"{error}: is it paused?") from error

    @contextmanager
    def _translated(self) -> Iterator[None]:
        try:
            yield
        except (OSError, http.client.HTTPException) as error:
            if _is_applications(error):
                raise
            message = f"no answer from the daemon at {self.endpoint}: {error}"
            raise UnreachableError(message) from error


class _Stream(io.RawIOBase):
    """A socket as the HTTP library uses it, with each transfer made by `patiently`."""

    def __init__(
        self, sock: socket.socket, patiently: Callable[[Callable[[], int]], int]
    ) -> None:
        self._socket = sock
        self._patiently = patiently

    def sendall(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._patiently(functools.partial(self._socket.send, rest)) :]

    def makefile(self, _mode: str) -> io.BufferedReader:
        # The library closes this stream before it has read an answer that ends the connection.
        return io.BufferedReader(_Stream(self._socket, self._patiently))

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._patiently(functools.partial(self._socket.recv_into, buffer))


@functools.cache
def _tls() -> ssl.SSLContext:
    return ssl.create_default_context()


def _until(deadline: float, most: float) -> float:
    """A socket's timeout. With one of 0 it would not block."""
    return min(max(deadline - time.monotonic(), 0.001), most)


def _is_applications(error: BaseException) -> bool:
    """Whether a signal handler raised this timeout. A socket's own comes from no Python code."""
    if not isinstance(error, TimeoutError) or error.errno:
        return False
    frame, _ = list(traceback.walk_tb(error.__traceback__))[-1]
    return frame.f_globals.get("__name__") not in (__name__, "socket", "ssl")


def refusal(body: bytes, status: int | None = None) -> TagflowError:
    try:
        return RefusedError(from_json(Problem, json.loads(body)))
    except (ValueError, TypeError, AttributeError):
        if status in _GATEWAY_STATUSES:
            return UnreachableError(f"a proxy answers for the daemon, with {status}")
        return TagflowError(f"unexpected answer: {body[:200]!r}")


def read_exactly(response: http.client.HTTPResponse, length: int) -> bytes:
    """The library's own sized read returns fewer bytes if the connection breaks."""
    # At the end of a chunk, even a read of nothing waits for the next.
    data = response.read(length) if length else b""
    if len(data) != length:
        raise http.client.IncompleteRead(data, length - len(data))
    return data
