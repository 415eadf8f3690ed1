"""The table that compares the two systems' timings."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random
from statistics import fmean, quantiles

from harness.application import Job
from harness.events import Stage

SMALL_STAGE_BYTES = 10e6
RESAMPLES = 4000


@dataclass
class Timing:
    system: str
    round: int
    job: Job
    seconds: float
    stages: list[Stage]
    cpu_seconds: float = 0.0
    control_bytes: int = 0


def figures(timing: Timing) -> Iterator[tuple[str, float]]:
    """What a timing adds to each row. A row's first character only gives its place."""
    if timing.job[0] == "wide":
        (stage,) = timing.stages
        yield "1 job", timing.seconds
        yield "2 reading stage", stage.seconds
        yield "3 CPU of the job", timing.cpu_seconds
        yield "4 CPU of the reading tasks", stage.task_cpu_seconds
        return
    is_query = timing.job[0] == "tpch"
    name = timing.job[1] if is_query else f"sort {timing.job[1]} MB"
    yield f"1 {name}", timing.seconds
    yield f"2 all {'queries' if is_query else 'sorts'}", timing.seconds
    for stage in timing.stages:
        small = stage.remote_bytes + stage.local_bytes < SMALL_STAGE_BYTES
        size = "under 10 MB" if small else "of larger queries"
        yield f"3 stages {size if is_query else 'of sorts'}", stage.seconds
        yield "4 all stages", stage.seconds


def ratio(rounds: list[tuple[float, float]]) -> float:
    return sum(stock for stock, _ in rounds) / sum(ours for _, ours in rounds)


def interval(rounds: list[tuple[float, float]]) -> tuple[float, float]:
    """The ratio's 95% bootstrap interval. It is too narrow with only a few rounds."""
    draw = Random(0).choices
    cuts = quantiles(
        [ratio(draw(rounds, k=len(rounds))) for _ in range(RESAMPLES)], n=40
    )
    return cuts[0], cuts[-1]


def report(timings: list[Timing]) -> None:
    samples: defaultdict[tuple[str, int, str], list[float]] = defaultdict(list)
    for timing in timings:
        for row, seconds in figures(timing):
            samples[row, timing.round, timing.system].append(seconds)
    numbers = sorted({timing.round for timing in timings})
    print(
        "| Mean seconds | Stock | Tagflow | Stock / Tagflow | 95% interval | Worst round |"
    )
    for row in sorted({key[0] for key in samples}, key=lambda r: (r[0], len(r), r)):
        rounds = [
            (fmean(samples[row, n, "stock"]), fmean(samples[row, n, "tagflow"]))
            for n in numbers
        ]
        stock, ours = map(fmean, zip(*rounds, strict=True))
        low, high = interval(rounds)
        print(
            f"| {row[2:]} | {stock:.3f} | {ours:.3f} | {ratio(rounds):.2f}"
            f" | {low:.2f} to {high:.2f} | {min(ratio([each]) for each in rounds):.2f} |"
        )
    ours_only = [timing for timing in timings if timing.system == "tagflow"]
    remote = sum(stage.remote_bytes for each in ours_only for stage in each.stages)
    print(f"A round moves {remote / len(numbers) / 1e6:.0f} MB between hosts.")
    if control := sum(timing.control_bytes for timing in ours_only) / len(numbers):
        print(f"The drivers' host sends {control / 1e6:.1f} MB of control traffic.")
