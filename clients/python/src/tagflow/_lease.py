"""Keeps a coflow's lease while a read's consumer is busy, and would not see it break."""

import os
import threading
import time
import weakref
from collections.abc import Callable, Hashable
from contextlib import suppress

from ._errors import RefusedError, TagflowError

# The client does not know the lease, so this is under half of the least.
_PAUSE_SECONDS = 0.04
# For the whole process, however many coflows it reads.
_MOST_CALLS_A_SECOND = 200


class _Renewal:
    """A thread calls `renew` for as long as anything refers to this."""

    def __init__(self, renew: Callable[[], None]) -> None:
        self.renew = renew
        args = (weakref.ref(self),)
        # A process that can start no thread still has the read's own connection.
        with suppress(RuntimeError):
            threading.Thread(target=_repeat, args=args, daemon=True).start()


_RENEWALS: weakref.WeakValueDictionary[Hashable, _Renewal] = (
    weakref.WeakValueDictionary()
)
# Those whose readers have outlasted a pause, and so make calls.
_CALLING: weakref.WeakSet[_Renewal] = weakref.WeakSet()


def _repeat(wanted: weakref.ref[_Renewal]) -> None:
    # It outlives its readers for one pause, so that a run of short reads starts few threads.
    while renewal := wanted():
        time.sleep(_PAUSE_SECONDS)
        del renewal
        if (renewal := wanted()) is None:
            return
        _CALLING.add(renewal)
        renew = renewal.renew
        # From here a finished read is forgotten at once, and slows no other's renewals.
        del renewal
        try:
            renew()
        except TagflowError as error:
            if isinstance(error, RefusedError) and error.problem.code == "released":
                return
        time.sleep(max(len(_CALLING) / _MOST_CALLS_A_SECOND - _PAUSE_SECONDS, 0))


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_CALLING.clear)


class Hold:
    """One read's part in a renewal, which all reads with the same `key` share."""

    def __init__(self, key: Hashable, renew: Callable[[], None]) -> None:
        # A child process has none of its parent's threads.
        self._key = (os.getpid(), key)
        self._renew = renew
        self._renewal: _Renewal | None = None

    def keep(self, wanted: bool) -> None:
        if not wanted:
            self.close()
        elif self._renewal is None:
            renewal = _RENEWALS.get(self._key) or _Renewal(self._renew)
            renewal.renew = self._renew
            self._renewal = _RENEWALS[self._key] = renewal

    def close(self) -> None:
        self._renewal = None
