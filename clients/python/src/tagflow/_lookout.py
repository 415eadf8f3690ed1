"""Works round lost hosts while an engine with its own scheduler is still writing maps."""

import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from ._client import Client
from ._deadline import Deadline
from ._errors import TagflowError
from ._trial import silent_hosts
from ._types import Status

_LOOK_SECONDS = 1.0
# A daemon that only restarts is back by then, and its maps need not run again.
_GRACE_SECONDS = 3.0
_Mend = Callable[[Status], object]


class Lookout:
    """It leaves the shuffle to `run` and `finish` while they last, since they know each map's host."""

    def __init__(self) -> None:
        self._others: list[None] = []
        self._grace = Deadline(_GRACE_SECONDS)
        self._is_over = threading.Event()

    def __reduce__(self) -> tuple[type["Lookout"], tuple[()]]:
        return Lookout, ()

    def start(self, client: Client, coflow: str, mend: _Mend) -> None:
        """It ends at the verdict, or with the object whose method `mend` is."""
        task = client, coflow, weakref.WeakMethod(mend)
        # A process that can start no thread still has `run` and `finish`.
        with suppress(RuntimeError):
            threading.Thread(target=self._look, args=task, daemon=True).start()

    def stop(self) -> None:
        self._is_over.set()

    @contextmanager
    def relieved(self) -> Iterator[None]:
        self._others.append(None)
        try:
            yield
        finally:
            self._grace.renew()
            self._others.pop()

    def _look(
        self, client: Client, coflow: str, find: Callable[[], _Mend | None]
    ) -> None:
        while not self._is_over.wait(_LOOK_SECONDS) and find():
            # `finish` meets the same error, and raises it.
            with suppress(TagflowError, OSError):
                status = client.status(coflow)
                if status.state in ("complete", "failed"):
                    return
                if not silent_hosts(status):
                    self._grace.renew()
                elif not (self._others or self._grace.left) and (mend := find()):
                    mend(status)
                    del mend
