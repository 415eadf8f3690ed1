"""HTTP to one daemon, with its errors turned into this package's."""

import http.client
import json
import socket
from collections.abc import Iterator
from contextlib import closing, contextmanager

from ._errors import RefusedError, TagflowError, UnreachableError
from ._types import Problem, from_json


class _UnixConnection(http.client.HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("localhost")
        self._path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self._path)


@contextmanager
def exchange(
    endpoint: str, headers: dict[str, str], method: str, path: str, body: bytes | None
) -> Iterator[http.client.HTTPResponse]:
    """Makes one call on its own connection, and gives the successful response."""
    connection = (
        http.client.HTTPConnection(endpoint.removeprefix("http://").rstrip("/"))
        if endpoint.startswith("http://")
        else _UnixConnection(endpoint)
    )
    try:
        with closing(connection):
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            if response.status >= http.client.MULTIPLE_CHOICES:
                raise refusal(response.read())
            yield response
    except (OSError, http.client.HTTPException) as error:
        message = f"no answer from the daemon at {endpoint}: {error}"
        raise UnreachableError(message) from error


def refusal(body: bytes) -> TagflowError:
    try:
        return RefusedError(from_json(Problem, json.loads(body)))
    except (ValueError, TypeError, AttributeError):
        return TagflowError(f"unexpected answer: {body[:200]!r}")


def read_exactly(response: http.client.HTTPResponse, length: int) -> bytes:
    """The library's own sized read returns fewer bytes if the connection breaks."""
    data = response.read(length)
    if len(data) != length:
        raise http.client.IncompleteRead(data, length - len(data))
    return data
