#!/usr/bin/env python3
"""Prints a workload of many short stages beside a few giants, for `tagflow versus` and `tagflow sim`.

docs/performance/tcp.md has the figures.
"""

import argparse
import itertools
import json
import math
import random
from collections.abc import Iterator
from statistics import NormalDist
from typing import Any, NamedTuple


class Mix(NamedTuple):
    hosts: int
    link_gbps: float
    seconds: float
    stages_per_second: float
    giants_per_second: float
    load: float
    # The last hosts only receive, and the load is on their links. With 0, every host does both.
    receivers: int
    least_flows: int
    most_flows: int
    # A flow's bytes in the median short stage, and the deviation of their logarithm between stages.
    flow_bytes: float
    sigma: float


MIXES = {
    "blocks": Mix(10, 25, 5, 50, 2, 0.45, 3, 24, 3200, 36e3, 0.35),
    "volleys": Mix(8, 10, 8, 300, 1.25, 0.35, 0, 2, 32, 80e3, 1.3),
    "hundred": Mix(3, 100, 4, 100, 2.5, 0.55, 1, 2, 64, 400e3, 1.5),
}


def quantiles(rng: random.Random, count: int) -> list[float]:
    """Evenly spread over 0 to 1, and shuffled, so that every seed has a tail of about the same weight."""
    return [
        (n + rng.uniform(0.25, 0.75)) / count for n in rng.sample(range(count), count)
    ]


def bursts(rng: random.Random, count: int, seconds: float) -> list[float]:
    """Arrivals in runs of up to 16, about 1 ms apart, with three times as many runs during one short peak."""
    times: list[float] = []
    while len(times) < count:
        start = seconds * (
            rng.uniform(0.40, 0.47) if rng.random() < 0.15 else rng.random()
        )
        gaps = (
            rng.expovariate(1000) for _ in range(min(int(rng.paretovariate(1.3)), 16))
        )
        times += (start + delay for delay in itertools.accumulate(gaps))
    return times[:count]


def stages(mix: Mix, rng: random.Random, undeclared: float) -> Iterator[dict[str, Any]]:
    """Stages with hot hosts, skewed keys, heavy tails and bursts. A host may have many mappers or partitions."""

    def tasks(flows: float) -> tuple[int, list[float]]:
        """The number of mappers, and each partition's size over the usual one. One key in a hundred is hot."""
        mappers = max(
            1, min(round(math.sqrt(flows) * rng.lognormvariate(0, 0.4)), int(flows))
        )
        heats = (
            rng.uniform(5, 35) if rng.random() < 0.01 else 1
            for _ in range(round(flows / mappers))
        )
        return mappers, [heat * rng.lognormvariate(0, 0.4) for heat in heats]

    link_bytes = mix.link_gbps * 1.25e8 * mix.seconds
    offered = mix.load * (mix.receivers or mix.hosts) * link_bytes
    count = max(1, round(mix.stages_per_second * mix.seconds))
    plans = []
    for arrival, width, bulk in zip(
        bursts(rng, count, mix.seconds), quantiles(rng, count), quantiles(rng, count)
    ):
        mappers, keys = tasks(
            mix.least_flows * (mix.most_flows / mix.least_flows) ** width
        )
        flow_bytes = mix.flow_bytes * math.exp(NormalDist(0, mix.sigma).inv_cdf(bulk))
        plans.append((arrival, mappers, [key * mappers * flow_bytes for key in keys]))
    # Ordinary stages shrink only if they would leave the giants less than a fifth of the load.
    ordinary = sum(sum(sizes) for _, _, sizes in plans)
    scale = min(1, 0.8 * offered / ordinary)
    plans = [
        (arrival, mappers, [size * scale for size in sizes])
        for arrival, mappers, sizes in plans
    ]
    shares = [
        rank**-0.7
        for rank in range(1, max(2, round(mix.giants_per_second * mix.seconds)) + 1)
    ]
    for share, moment in zip(shares, quantiles(rng, len(shares))):
        mappers, keys = tasks(8 * mix.hosts)
        unit = (offered - ordinary * scale) * share / sum(shares) / sum(keys)
        plans.append(
            (0.9 * moment * mix.seconds, mappers, [key * unit for key in keys])
        )

    hosts = range(mix.hosts)
    popularity = [(rank + 1) ** -0.5 for rank in rng.sample(hosts, len(hosts))]
    uplinks, downlinks = [0.0] * mix.hosts, [0.0] * mix.hosts

    def place(volume: float, among: list[int], booked: list[float]) -> int:
        """Chooses by popularity, passing over links that would be more than 85% booked."""
        roomy = [host for host in among if booked[host] + volume < 0.85 * link_bytes]
        roomy = roomy or [min(among, key=booked.__getitem__)]
        host = rng.choices(roomy, [popularity[host] for host in roomy])[0]
        booked[host] += volume
        return host

    for number, (arrival, mappers, sizes) in enumerate(sorted(plans)):
        targets = (
            list(hosts[-mix.receivers :])
            if mix.receivers
            else rng.sample(hosts, len(hosts) // 2)
        )
        sources = [host for host in hosts if host not in targets]
        weights = [rng.randint(70, 130) for _ in range(mappers)]
        per_weight = sum(sizes) / sum(weights)
        yield {
            "id": f"s{number}",
            "arrival_ms": round(arrival * 1e3, 3),
            "declared": rng.random() >= undeclared,
            "senders": [
                (place(weight * per_weight, sources, uplinks), weight, 0)
                for weight in weights
            ],
            "receivers": [
                (place(size, targets, downlinks), int(size)) for size in sizes
            ],
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mix", choices=MIXES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--undeclared", type=float, default=0, help="share of stages")
    args = parser.parse_args()
    mix = MIXES[args.mix]
    print(json.dumps({"hosts": mix.hosts, "link_gbps": mix.link_gbps}))
    for stage in stages(mix, random.Random(args.seed), args.undeclared):
        print(json.dumps(stage))


if __name__ == "__main__":
    main()
