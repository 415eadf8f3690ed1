"""Repeats a call whose outcome is unknown, at another daemon if the client has one."""

import copy
import re
import time

from . import _http
from ._deadline import Deadline
from ._errors import NoDaemonError, RefusedError, TagflowError, UnreachableError
from ._refusals import OverloadedError, UnavailableError

# An attempt that lasted this long, at a daemon that had just answered, was waiting there.
_WORKING_SECONDS = 1.0
# A daemon is passed over once a call and then a probe have each heard nothing for this long. It doubles with each
# round of the daemons, since all may be busy.
_STALL_SECONDS = 0.25
# The calls that mean the same at every host. The rest are about one host's files, holds or state.
_FOR_ANY_HOST = re.compile(
    r"/v1/(ids|hosts|canvass|coflows/[^/?]+(/(seal|cancel|flows|batches(/\d+)?|reroutes/\d+))?)(\?.*)?"
)


def call(
    daemon: _http.Daemon,
    method: str,
    path: str,
    deadline: Deadline,
    body: bytes | memoryview | None = None,
) -> bytes:
    """The body of the answer."""
    may_move = bool(daemon.others and _FOR_ANY_HOST.fullmatch(path))
    retry = Retry(daemon, deadline, may_move)
    while True:
        try:
            with retry.daemon.exchange(method, path, body, deadline) as response:
                return response.read()
        except TagflowError as error:
            retry.pause_or_raise(error)


class Retry:
    """The patience of one call, and the daemon to try next."""

    def __init__(
        self, daemon: _http.Daemon, deadline: Deadline, may_move: bool = False
    ) -> None:
        self._deadline = deadline
        self._daemon = self.daemon = daemon
        self._all = (daemon, *daemon.others) if may_move and daemon.others else ()
        self._turn, self._moves, self._prefers_home = daemon.turn, 0, False
        if self._all:
            self._take_turn()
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
        stalled = isinstance(error, _http.SilentError)
        if held and not stalled and not (in_vain and self._was_held_in_vain):
            self.reset()
        self._was_held_in_vain = in_vain
        if self._all and isinstance(error, UnreachableError | UnavailableError):
            return self._move_on(error)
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

    @property
    def has_moved(self) -> bool:
        return bool(self._all) and self._turn > 0

    def prefer_home(self, starts_there: bool) -> None:
        """Another daemon may wait for the verdict to fetch a flow that this client's own has."""
        self._prefers_home = True
        self._turn = 0 if starts_there else self._turn
        if self._all:
            self._take_turn()

    def _take_turn(self) -> None:
        self.daemon = copy.copy(self._all[self._turn])
        rounds = min(self._moves // len(self._all), 10)
        self.daemon.most_silence = _STALL_SECONDS * 2**rounds
        self.daemon.home = self._daemon if self._prefers_home and self._turn else None

    def _move_on(self, error: TagflowError) -> None:
        self._moves += 1
        is_back = isinstance(error, _http.HomeIsBackError)
        self._turn = 0 if is_back else (self._turn + 1) % len(self._all)
        self._daemon.turn = self._turn
        if self._moves % len(self._all) == 0 or not self._deadline.left:
            # A short silence is no reason to give up.
            is_silent = isinstance(error, _http.SilentError | NoDaemonError)
            self._pause(UnreachableError(str(error)) if is_silent else error)
        self._take_turn()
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
