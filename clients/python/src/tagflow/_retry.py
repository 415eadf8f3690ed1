"""Repeats a call whose outcome is unknown."""

import time

from . import _http
from ._deadline import Deadline
from ._errors import NoDaemonError, RefusedError, TagflowError, UnreachableError
from ._refusals import OverloadedError, UnavailableError

# An attempt that lasted this long, at a daemon that had just answered, was waiting there.
_WORKING_SECONDS = 1.0


def call(
    daemon: _http.Daemon,
    method: str,
    path: str,
    deadline: Deadline,
    body: bytes | None = None,
) -> bytes:
    """The body of the answer."""
    retry = Retry(daemon, deadline)
    while True:
        try:
            with daemon.exchange(method, path, body, deadline) as response:
                return response.read()
        except TagflowError as error:
            retry.pause_or_raise(error)


class Retry:
    """The patience of one call."""

    def __init__(self, daemon: _http.Daemon, deadline: Deadline) -> None:
        self._deadline = deadline
        self._daemon = daemon
        self._first_failure: float | None = None
        self._attempt_began = time.monotonic()
        self._was_held_in_vain = False

    def reset(self) -> None:
        self._first_failure = None

    def pause_or_raise(self, error: TagflowError) -> None:
        """Returns once the call is worth repeating."""
        if isinstance(error, RefusedError) and error.problem.unbound:
            # That is no outage, so its caller repeats it with no limit.
            raise error
        # This is a new outage, unless the daemon has twice held the call only to refuse it.
        held = time.monotonic() - self._attempt_began > _WORKING_SECONDS
        in_vain = held and isinstance(error, RefusedError)
        if held and not (in_vain and self._was_held_in_vain):
            self.reset()
        self._was_held_in_vain = in_vain
        self._pause(error)
        # Only an answer shows that it is back: a proxy can hold a call for a dead daemon.
        absent = isinstance(error, UnreachableError)
        while absent:
            try:
                self._daemon.probe(self._deadline)
                absent = False
            except UnreachableError as again:
                self._pause(again)
            except TagflowError:
                absent = False
        self._attempt_began = time.monotonic()

    def _pause(self, error: TagflowError) -> None:
        if not self._deadline.left and isinstance(
            error, UnreachableError | UnavailableError | OverloadedError
        ):
            raise TimeoutError(f"the call did not end in time: {error}") from error
        if isinstance(error, _http.SilentError | NoDaemonError):
            raise error
        unknown = isinstance(error, UnreachableError | UnavailableError)
        overloaded = isinstance(
            error, OverloadedError
        ) and error.problem.retry_after_ms in range(1000)
        self._first_failure = self._first_failure or time.monotonic()
        waited = time.monotonic() - self._first_failure
        patience = self._daemon.patience
        if isinstance(error, UnreachableError):
            patience = min(patience, self._daemon.most_absence)
        if not (unknown or overloaded) or waited >= patience:
            raise error
        pause = 0.2 if overloaded else min(max(waited, 0.005), 0.2)
        time.sleep(self._deadline.cap(pause))
