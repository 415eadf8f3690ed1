"""Hosts that are killed during a run. Each line of its file has a host, and its milliseconds from the start."""

import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .machine import Place
from .workload import Stage

LONG_DEAD_MS = -3_500


def draw(
    places: list[Place], counts: tuple[int, int, int], seconds: float, seed: int
) -> Iterator[tuple[int, int]]:
    """So many receivers that are dead from the start, receivers that die, and senders that do.
    Each machine's first of each kind stays, to stand in for the others and to read for them."""
    rng, (dead, receivers, senders) = random.Random(seed), counts
    kinds = [(it.machine, it.is_stable) for it in places]
    later = [host for host in range(1, len(kinds)) if kinds[host - 1] == kinds[host]]
    stable = [host for host in later if places[host].is_stable]
    transient = [host for host in later if not places[host].is_stable]
    victims = rng.sample(stable, dead + receivers)
    yield from ((host, LONG_DEAD_MS) for host in victims[:dead])
    for host in victims[dead:] + rng.sample(transient, senders):
        yield host, rng.randrange(int(1000 * seconds))


@dataclass
class Losses:
    places: list[Place]
    at_ms: dict[int, int]

    @classmethod
    def read(cls, places: list[Place], path: Path | None) -> "Losses":
        rows = map(str.split, path.read_text().splitlines() if path else [])
        return cls(places, {int(host): int(ms) for host, ms in rows})

    def stand_in(self, sender: int) -> int:
        """It is on the same machine, and so has the same sources."""
        own = self.places[sender].machine
        places = enumerate(self.places)
        return next(n for n, it in places if it.machine == own and not it.is_stable)

    def named(self, stage: Stage, sender: int) -> int:
        """A client names no sender that has gone, which has no tasks."""
        is_gone = self.at_ms.get(sender, float("inf")) <= stage.arrival_ms
        return self.stand_in(sender) if is_gone else sender

    def client(self, stage: Stage) -> int:
        first = stage.senders[0]
        return self.stand_in(first) if first in self.at_ms else first

    def of(self, stage: Stage, took_ms: float) -> str:
        """The worst that befell a stage."""
        ages = {host: stage.arrival_ms - at for host, at in self.at_ms.items()}
        if any(-took_ms <= ages[it] < 0 for it in stage.senders if it in ages):
            return "Lost a sender"
        dead = [ages[it] for it in stage.receivers if it in ages]
        if any(-took_ms <= age < 1000 for age in dead):
            return "Lost a receiver"
        return "Named a dead one" if any(age > 0 for age in dead) else "Lost no host"
