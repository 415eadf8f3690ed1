"""Workloads in the format of docs/workloads.md, whose first hosts are the receivers."""

import itertools
import json
import random
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# Every flow is cut from the same random bytes, at a place of its own.
POOL_BYTES = 128 << 20


def pool() -> bytes:
    rng = random.Random(0)
    return b"".join(rng.randbytes(1 << 20) for _ in range(POOL_BYTES >> 20))


@dataclass
class Stage:
    number: int
    arrival_ms: float
    senders: list[int]
    weights: list[int]
    receivers: list[int]
    totals: list[int]

    def __post_init__(self) -> None:
        self.weight = sum(self.weights)

    def coflow(self, start_at: int) -> uuid.UUID:
        """An ID that every machine can work out."""
        created = 1000 * start_at + int(self.arrival_ms)
        salt = random.Random(f"{start_at} {self.number}").getrandbits(62)
        return uuid.UUID(int=created << 80 | 7 << 76 | 2 << 62 | salt)

    def offsets(self, row: int) -> list[int]:
        """Where in the pool each flow of the sender in this row starts, and the last one ends."""
        sizes = [total * self.weights[row] // self.weight for total in self.totals]
        first = random.Random(self.number << 20 | row).randint(
            0, POOL_BYTES - sum(sizes)
        )
        return list(itertools.accumulate(sizes, initial=first))


def read(path: Path) -> list[Stage]:
    lines = map(json.loads, path.read_text().splitlines()[1:])
    return [
        Stage(
            number,
            line["arrival_ms"],
            [host for host, _, _ in line["senders"]],
            [weight for _, weight, _ in line["senders"]],
            [host for host, _ in line["receivers"]],
            [total for _, total in line["receivers"]],
        )
        for number, line in enumerate(lines)
    ]


@dataclass
class Generator:
    receivers: int
    senders: int
    rng: random.Random

    def between(self, low: float, high: float) -> int:
        return round(low * float((high / low) ** self.rng.random()))

    def stage(self, at_ms: float, width: int, fan: int, flow_bytes: int) -> Json:
        """Senders differ up to threefold, and a few partitions are several times the mean."""
        rng, first = self.rng, self.receivers
        senders = rng.sample(range(first, first + self.senders), width)
        skews = [rng.lognormvariate(0, 0.5) for _ in range(fan)]
        scale = flow_bytes * width * fan / sum(skews)
        return {
            "id": f"{at_ms:.3f}",
            "arrival_ms": round(at_ms, 3),
            "senders": [[host, rng.randint(50, 150), 0] for host in senders],
            "receivers": [
                [host, round(scale * skew)]
                for host, skew in zip(rng.sample(range(first), fan), skews)
            ],
        }

    def stream(self, per_hour: float, seconds: float) -> Iterator[Json]:
        """80% of the stages have up to 8 senders, 17% up to 100 and 3% up to 1,000."""
        at = 0.0
        while (at := at + self.rng.expovariate(per_hour / 3600)) < seconds:
            span = self.rng.choices([(1, 8), (9, 100), (101, 1000)], [80, 17, 3])[0]
            width = min(self.between(*span), self.senders)
            fan = min(self.between(max(1, width / 8), width), self.receivers)
            yield self.stage(1000 * at, width, fan, self.between(10_000, 100_000))
