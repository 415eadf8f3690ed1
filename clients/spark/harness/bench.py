"""Times stock shuffle and Tagflow in turn, in network namespaces with equal link caps."""

import argparse
import json
import random
import statistics
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from harness import install, network
from harness.application import PLUGIN, Application, Job
from harness.events import Stage
from harness.testbed import Failure, Testbed, require, testbed

SYSTEMS = {"stock": {}, "tagflow": PLUGIN}
QUERIES: list[Job] = [("tpch", f"q{number}") for number in range(1, 23)]
SORT_MEGABYTES = [[1200], [600, 600], [300] * 4]
SMALL_STAGE_BYTES = 10e6


@dataclass
class Timing:
    system: str
    round: int
    job: Job
    seconds: float
    stages: list[Stage]


class Bench:
    def __init__(self, bed: Testbed, tpch: Path, applications: int, cores: int) -> None:
        """Both systems' applications stay up, so that neither starts a round cold."""
        self.apps = {
            system: [
                Application(bed, f"{system}-{n}", tpch, cores, settings)
                for n in range(applications)
            ]
            for system, settings in SYSTEMS.items()
        }
        self._digests: dict[Job, str] = {}

    def run(self, system: str, round_: int, lists: list[list[Job]]) -> list[Timing]:
        """Each application runs its list of jobs back to back, all of them at once."""

        def work(app: Application, jobs: list[Job]) -> list[Timing]:
            return [self._time(system, round_, app, job) for job in jobs]

        with ThreadPoolExecutor(len(lists)) as pool:
            return [
                each
                for done in pool.map(work, self.apps[system], lists)
                for each in done
            ]

    def warm_up(self, lists: list[list[Job]]) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda system: self.run(system, 0, lists), SYSTEMS))

    def _time(self, system: str, round_: int, app: Application, job: Job) -> Timing:
        outcome = app.run(job)
        events = outcome.events
        require(not outcome.error, f"{job} failed on {system}: {outcome.error[:2000]}")
        require(
            self._digests.setdefault(job, outcome.digest) == outcome.digest,
            f"{job} differs",
        )
        wanted = events.remote_bytes if system == "tagflow" else 0
        require(events.tagflow_bytes == wanted, f"{job} fell back: {outcome.fallbacks}")
        return Timing(system, round_, job, outcome.seconds, events.shuffle_stages)


def in_turn(number: int) -> list[str]:
    return sorted(SYSTEMS, reverse=number % 2 == 1)


def idle(bed: Testbed, tpch: Path, rounds: int, _seed: int) -> list[Timing]:
    """One job at a time."""
    bench = Bench(bed, tpch, applications=1, cores=2)
    jobs = [*QUERIES, ("bulk_sort", 1200)]
    bench.warm_up([jobs])
    return [
        timing
        for round_ in range(1, rounds + 1)
        for position, job in enumerate(jobs)
        for system in in_turn(round_ + position)
        for timing in bench.run(system, round_, [[job]])
    ]


def congested(bed: Testbed, tpch: Path, rounds: int, seed: int) -> list[Timing]:
    """Two applications share the 22 queries, while three others sort."""
    sorts: list[list[Job]] = [
        [("bulk_sort", size) for size in each] for each in SORT_MEGABYTES
    ]
    bench = Bench(bed, tpch, applications=2 + len(sorts), cores=2)
    queries = random.Random(seed).sample(QUERIES, len(QUERIES))
    halves = [queries[:11], queries[11:]]
    small_sort: list[Job] = [("bulk_sort", 100)]
    bench.warm_up(halves + [small_sort] * len(sorts))
    timings = []
    for round_ in range(1, rounds + 1):
        lists = [
            random.Random(seed + round_).sample(half, 11) for half in halves
        ] + sorts
        for system in in_turn(round_):
            timings += bench.run(system, round_, lists)
    return timings


def small(bed: Testbed, tpch: Path, rounds: int, _seed: int) -> list[Timing]:
    """One stage of 2 million small blocks. It prints what each run cost."""
    bench = Bench(bed, tpch, applications=1, cores=1)
    jobs: list[Job] = [("wide", 1000, 2000, 20_000_000)]
    bench.warm_up([jobs])
    timings = []
    for round_ in range(1, rounds + 1):
        for system in in_turn(round_):
            cpu, control = bed.cpu_seconds(), bed.control_bytes()
            timings += bench.run(system, round_, [jobs])
            (stage,) = timings[-1].stages
            print(
                f"{system}: {stage.remote_bytes / 1e6:.0f} MB remote in {stage.seconds} s,"
                f" {stage.task_cpu_seconds:.1f} CPU-seconds in the stage's tasks,"
                f" {bed.cpu_seconds() - cpu:.1f} in all for the job,"
                f" {(bed.control_bytes() - control) / 1e6:.1f} MB of control traffic"
            )
    return timings


def report(timings: list[Timing]) -> None:
    """Prints mean seconds over all rounds, and the ratio in each round."""
    samples: defaultdict[str, list[tuple[str, int, float]]] = defaultdict(list)
    for timing in timings:
        kind = "queries" if timing.job[0] == "tpch" else "sorts"
        name = timing.job[1] if kind == "queries" else f"sort {timing.job[1]} MB"
        for row in (f"1 {name}", f"2 all {kind}"):
            samples[row].append((timing.system, timing.round, timing.seconds))
        for stage in timing.stages:
            small = stage.remote_bytes + stage.local_bytes < SMALL_STAGE_BYTES
            size = "under 10 MB" if small else "of larger queries"
            for row in (
                f"3 stages {'of sorts' if kind == 'sorts' else size}",
                "4 all stages",
            ):
                samples[row].append((timing.system, timing.round, stage.seconds))

    def mean(row: str, system: str, round_: int | None = None) -> float:
        return statistics.mean(
            seconds
            for s, r, seconds in samples[row]
            if s == system and round_ in (None, r)
        )

    print("| Mean seconds | Stock | Tagflow | Stock / Tagflow, by round |")
    rounds = sorted({timing.round for timing in timings})
    for row in sorted(samples, key=lambda row: (row[0], len(row), row)):
        ratios = " ".join(
            f"{mean(row, 'stock', r) / mean(row, 'tagflow', r):.2f}" for r in rounds
        )
        print(
            f"| {row[2:]} | {mean(row, 'stock'):.3f} | {mean(row, 'tagflow'):.3f} | {ratios} |"
        )


LOADS = {"idle": (idle, 10), "congested": (congested, 0.2), "small": (small, 10)}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench", description=__doc__)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument(
        "--link-gbps", type=float, help="[default: 0.2 congested, else 10]"
    )
    parser.add_argument("--policy", default="fifo-tiers")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="of the TPC-H data")
    parser.add_argument("--spark", default=install.VERSIONS[0])
    install.add_tagflow_option(parser)
    parser.add_argument("--json", type=Path, help="write every timing here")
    args = parser.parse_args()
    load, gbps = LOADS[args.load]
    gbps = args.link_gbps or gbps
    spark, tagflow = install.spark(args.spark), install.tagflow(args.tagflow)
    tpch = install.tpch(args.scale)
    try:
        with network.capped(5, gbps) as hosts, testbed(spark, tagflow, hosts) as bed:
            # As an installed daemon has it. A local cluster does not by default.
            realtime = ["--set", "link.realtime=true"]
            bed.start_tagflow(gbps, "--policy", args.policy, *realtime)
            bed.start_spark()
            timings = load(bed, tpch, args.rounds, args.seed)
    except Failure as failure:
        sys.exit(f"FAILED: {failure}")
    if args.json:
        args.json.write_text(json.dumps([asdict(timing) for timing in timings]))
    if load is not small:
        report(timings)


if __name__ == "__main__":
    main()
