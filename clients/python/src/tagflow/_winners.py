"""What all processes of a streaming shuffle know alike, from its coflow's events.

Invariants:

1. **A map's winner is its first attempt to be saved.** Every host gives the same events in the same order, so
   all readers agree, even if another attempt is saved once the winner has been freed.
2. **A winner is freed only once every partition's reader has passed it,** and only when a map has asked for room,
   or a lost host keeps the shuffle from finishing.

A map asks, and a reader answers, by withdrawing a batch that was never added. Its number is the message.
"""

import functools
import os
import secrets
import threading
from collections.abc import Callable
from typing import NamedTuple

from ._client import Client
from ._deadline import Deadline
from ._errors import CoflowFailedError
from ._http import coflow_path
from ._trial import silent_hosts
from ._types import BatchEvent, Problem, Status, event_from_json, status_from_json

# Attempts have the numbers below these.
_FIRST_ASK, _FIRST_ANSWER = 2 << 30, 3 << 30


class Winner(NamedTuple):
    map: int
    batch: int


class Winners:
    """Threads may share it."""

    def __init__(self, coflow: str, maps: int, partitions: int) -> None:
        self._coflow, self._maps = coflow, maps
        self._lock = threading.Lock()
        self._when_dropped: dict[int, Callable[[], None]] = {}
        # How many winners there were at the last ask, and how many each reader has passed.
        self._asked_at = -1
        self._passed = [0] * partitions
        # Each saved batch that is still there, with the number of winners to pass before it may go.
        self._held: dict[int, int] = {}
        self._lost: set[int] = set()
        #: As of the latest events, and ever.
        self.silent: set[int] = set()
        self.has_lost_host = False
        #: Where the events go on.
        self.cursor = 0
        #: In the order in which they were saved.
        self.order: list[Winner] = []
        self.of_map: dict[int, int] = {}
        self.dropped: dict[int, Problem] = {}

    def follow(
        self, client: Client, wait: float, deadline: Deadline, seen: int | None = None
    ) -> Status:
        """Takes the next events, if any come within `wait` seconds.

        It does not wait if another thread has taken any since the cursor was `seen`.
        """
        after = self.cursor if seen is None else seen
        rest = f"/batches?after={after}&wait_ms={round(1000 * deadline.cap(wait))}"
        news = client._call("GET", coflow_path(self._coflow, rest), deadline.left)
        status = status_from_json(news["status"])
        if status.state == "failed":
            raise CoflowFailedError(status)
        with self._lock:
            self.silent = silent_hosts(status)
            has_moved = any(it.why == "silent" for it in status.moved)
            self.has_lost_host |= has_moved or bool(self.silent)
            # Otherwise another thread has been first.
            if after == self.cursor:
                for event in news["events"]:
                    self._take(event_from_json(event))
                self.cursor = news["next"]
        return status

    def _take(self, event: BatchEvent) -> None:
        if event.batch >= _FIRST_ANSWER:
            partition, before = divmod(event.batch - _FIRST_ANSWER, self._maps)
            self._passed[partition] = max(self._passed[partition], before + 1)
        elif event.batch >= _FIRST_ASK:
            self._asked_at = max(self._asked_at, event.batch - _FIRST_ASK)
        elif event.state == "saved" and event.task is not None:
            self._held[event.batch] = 0
            if event.task not in self.of_map:
                self.order.append(Winner(event.task, event.batch))
                self._held[event.batch] = len(self.order)
                self.of_map[event.task] = event.batch
        elif event.state == "lost":
            self._lost.add(event.batch)
        elif event.cause:
            self.dropped[event.batch] = event.cause
            self._held.pop(event.batch, None)
            if action := self._when_dropped.pop(event.batch, None):
                action()

    def new_batch(self) -> int:
        """A number for an attempt. One that is under way elsewhere may have it too, which gives `conflict`."""
        while True:
            batch = secrets.randbelow(_FIRST_ASK)
            if batch not in self._held and batch not in self.dropped:
                return batch

    def when_dropped(self, batch: int, action: Callable[[], None]) -> None:
        with self._lock:
            if batch not in self.dropped:
                self._when_dropped[batch] = action
                return
        action()

    def has_lacked_room(self) -> bool:
        return self._asked_at >= 0

    def holds_any(self) -> bool:
        return bool(self._held)

    def holds_lost(self) -> bool:
        """Whether a seal would fail the shuffle."""
        with self._lock:
            return not self._lost.isdisjoint(self._held)

    def slowest_reader(self) -> int:
        return self._passed.index(min(self._passed))

    def to_make_room(self) -> list[int]:
        """The batches that a map which lacks room should withdraw: any that may go, or else its ask."""
        with self._lock:
            passed, count = min(self._passed), len(self.order)
            spent = [batch for batch, due in self._held.items() if due <= passed]
            return spent or [_FIRST_ASK + count] * (self._asked_at < count)

    def to_answer(self, partition: int, passed: int) -> list[int]:
        """The same for a reader. Only the slowest answer, since each answer stays in the record.

        One that is at its end cannot be asked later, so it answers unasked if a host has been lost.
        """
        with self._lock:
            said = self._passed[partition]
            is_asked = self._asked_at == len(self.order)
            is_parting = passed == self._maps and self.has_lost_host
            is_due = passed > said and (
                is_parting or (is_asked and said == min(self._passed))
            )
            return [_FIRST_ANSWER + partition * self._maps + passed - 1] * is_due


def of(coflow: str, maps: int, partitions: int) -> Winners:
    """This process's, so that each task need not follow the events from the first."""
    return _of(os.getpid(), coflow, maps, partitions)


@functools.lru_cache(64)
def _of(_process: int, coflow: str, maps: int, partitions: int) -> Winners:
    return Winners(coflow, maps, partitions)
