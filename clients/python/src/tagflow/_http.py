"""HTTP to one daemon, with its errors turned into this package's."""

import functools
import http.client
import io
import json
import math
import socket
import ssl
import struct
import sys
import traceback
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from ._deadline import Deadline
from ._errors import RefusedError, TagflowError, UnreachableError
from ._find import INSTALLED, find
from ._pool import Pool
from ._refusals import refused
from ._types import problem_from_json, to_json, without_defaults

_CONNECT_SECONDS = 10.0
# About what a Unix socket holds. Each system call gives up the interpreter's lock, so they should be few.
_BUFFER_BYTES = 1 << 18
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


@dataclass
class Daemon:
    """Where a daemon listens, and how to call it."""

    # Its endpoint, or its number in the local cluster, or None for any on this machine.
    place: str | int | None
    headers: dict[str, str | bytes] = field(repr=False)
    patience: float
    always_check: bool
    pool: Pool = field(default_factory=Pool, init=False)
    # Caps the patience with a daemon that does not answer at all.
    most_absence: float = field(default=math.inf, init=False)
    _found: str | None = field(default=None, init=False)

    def at(self, place: str | int | None) -> "Daemon":
        return Daemon(place, self.headers, self.patience, self.always_check)

    @property
    def endpoint(self) -> str:
        # Before Python 3.12, `cached_property` has a lock that a fork can copy while it is held.
        if isinstance(self.place, str):
            return self.place
        self._found = self._found or find(self.place)
        return self._found

    @property
    def stands_for_local_cluster(self) -> bool:
        return self.place is None and self.endpoint != str(INSTALLED)

    @property
    def is_tcp(self) -> bool:
        return self.endpoint.startswith(("http://", "https://"))

    @property
    def is_checked(self) -> bool:
        """Over a Unix socket the kernel copies bytes that the daemon has just checked."""
        return self.always_check or self.is_tcp

    @property
    def _silence(self) -> float:
        """How long a call may hear nothing before a probe, and then the probe."""
        patience = min(self.patience, self.most_absence)
        return min(max(patience / 2, _LEAST_SILENCE_SECONDS), _LONGEST_SECONDS)

    @contextmanager
    def exchange(
        self,
        method: str,
        path: str,
        body: bytes | None,
        deadline: Deadline,
    ) -> Iterator[http.client.HTTPResponse]:
        """Makes one call, and gives the successful response, which the caller reads whole."""
        with self._translated(), ExitStack() as unless_kept:
            sock = unless_kept.push(self.pool.take() or self._connect(deadline))
            with (
                deadline.interrupter.watching(sock),
                self._request(
                    sock, method, path, body, deadline
                ).getresponse() as response,
            ):
                # The library takes headers that are cut short for whole ones.
                if response.length is None and not response.chunked:
                    raise http.client.IncompleteRead(b"")
                if response.status >= http.client.MULTIPLE_CHOICES:
                    raise refusal(response.read(), response.status)
                yield response
                is_kept = self._is_reusable(response)
            if is_kept:
                unless_kept.pop_all()
                self.pool.give(sock)

    def _is_reusable(self, response: http.client.HTTPResponse) -> bool:
        # Over TCP, a read renews the lease until its connection is closed or used again.
        renews = self.is_tcp and response.headers.get("Tagflow-Lease", "none") != "none"
        try:
            return not (renews or response.will_close or response.read())
        except (http.client.HTTPException, ConnectionError):
            # The caller has all its bytes, and only the mark of their end is missing.
            return False

    def begin(self, path: str, deadline: Deadline) -> socket.socket:
        """Sends a `GET`, and gives its socket, which blocks."""
        with self._translated(), ExitStack() as unless_sent:
            sock = unless_sent.enter_context(self._connect(deadline))
            # It closes with a reset. An orderly close would keep its port for a minute.
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
            self._request(sock, "GET", path, None, deadline)
            sock.settimeout(None)
            unless_sent.pop_all()
            return sock

    def probe(self, deadline: Deadline) -> None:
        """Returns if the daemon answers at all."""
        # A daemon that was away has broken every connection, though no sign of that may have come.
        self.pool.close()
        deadline, twin = Deadline(deadline.cap(self._silence)), self.at(self.endpoint)
        with (
            closing(twin.pool),
            suppress(RefusedError),
            twin.exchange("GET", "/healthz", None, deadline),
        ):
            pass

    def _connect(self, deadline: Deadline) -> socket.socket:
        timeout = deadline.cap(_CONNECT_SECONDS)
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
        deadline: Deadline,
    ) -> http.client.HTTPConnection:
        host = urlsplit(self.endpoint).netloc if self.is_tcp else "localhost"
        connection = http.client.HTTPConnection(host)
        connection.sock = _Stream(sock, functools.partial(self._step, sock, deadline))
        # The daemon may refuse a call, and close, before it has read the body.
        with suppress(ConnectionError, ssl.SSLEOFError):
            connection.request(method, path, body, self.headers)
        return connection

    def _step(
        self, sock: socket.socket, deadline: Deadline, step: Callable[[], int]
    ) -> int:
        """Waits for one transfer as long as the daemon shows that it is not paused."""
        while deadline.left:
            if (seconds := deadline.cap(self._silence)) != sock.gettimeout():
                sock.settimeout(seconds)
            try:
                return step()
            except TimeoutError as error:
                if error.errno or _is_applications(error) or not deadline.left:
                    raise
            try:
                self.probe(deadline)
            except TagflowError as error:
                if isinstance(error.__cause__, TimeoutError):
                    raise SilentError(f"{error}: is it paused?") from error
        raise TimeoutError("timed out")

    @contextmanager
    def _translated(self) -> Iterator[None]:
        try:
            yield
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, OSError) and _is_applications(error):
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
        return io.BufferedReader(_Stream(self._socket, self._patiently), _BUFFER_BYTES)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._patiently(functools.partial(self._socket.recv_into, buffer))


@functools.cache
def _tls() -> ssl.SSLContext:
    return ssl.create_default_context()


def _is_applications(error: BaseException) -> bool:
    """Whether the application's code raised it, as a signal handler does."""
    frame, _ = list(traceback.walk_tb(error.__traceback__))[-1]
    package = frame.f_globals.get("__name__", "").partition(".")[0]
    is_ours = frame.f_globals.get("__package__") == __package__
    # A library such as gevent may have replaced the sockets.
    providers = {it.__module__.partition(".")[0] for it in socket.socket.__mro__}
    return not (is_ours or package in providers or package in sys.stdlib_module_names)


def refusal(body: bytes, status: int | None = None) -> TagflowError:
    try:
        return refused(problem_from_json(json.loads(body)))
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


def fill(response: http.client.HTTPResponse, view: memoryview) -> None:
    """As `read_exactly`, into the caller's memory."""
    while view:
        if not (length := response.readinto(view)):
            raise http.client.IncompleteRead(b"", len(view))
        view = view[length:]


def coflow_path(coflow: str, rest: str = "") -> str:
    return f"/v1/coflows/{uuid.UUID(coflow)}{rest}"


def encode(body: object) -> bytes | None:
    if isinstance(body, dict):
        body = without_defaults(body)
    if body is None or isinstance(body, bytes):
        return body
    return json.dumps(body, default=to_json).encode()
