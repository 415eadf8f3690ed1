"""Times stock shuffle and Tagflow in turn, on the same links."""

import json
import os
import random
import signal
import sys
from argparse import ArgumentParser, Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import asdict
from pathlib import Path

from harness import install, links, network
from harness.application import PLUGIN, Application, Job
from harness.report import Timing, report
from harness.testbed import SECRET, Failure, Testbed, require, testbed

SYSTEMS = {"stock": {}, "tagflow": PLUGIN}
QUERIES: list[Job] = [("tpch", f"q{number}") for number in range(1, 23)]
SORT_MEGABYTES = [[1200], [600, 600], [300] * 4]
SORTS_IN_A_ROUND = 6


class Bench:
    def __init__(
        self, bed: Testbed, tpch: Path, applications: int, cores: int, suffix: str = ""
    ) -> None:
        """Both systems' applications stay up, so that neither starts a round cold."""
        self.apps = {
            system: [
                Application(bed, f"{system}-{n}{suffix}", tpch, cores, settings)
                for n in range(applications)
            ]
            for system, settings in SYSTEMS.items()
        }
        self._workers = len(bed.workers)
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

    def stop(self) -> None:
        for apps in self.apps.values():
            for app in apps:
                app.stop()

    def _time(self, system: str, round_: int, app: Application, job: Job) -> Timing:
        outcome = app.run(job)
        events = outcome.events
        require(not outcome.error, f"{job} failed on {system}: {outcome.error[:2000]}")
        require(
            self._digests.setdefault(job, outcome.digest) == outcome.digest,
            f"{job} differs",
        )
        hosts = events.hosts_joined
        require(
            len(hosts) in (0, self._workers), f"{app.name} has executors on {hosts}"
        )
        wanted = events.remote_bytes if system == "tagflow" else 0
        require(events.tagflow_bytes == wanted, f"{job} fell back: {outcome.fallbacks}")
        return Timing(system, round_, job, outcome.seconds, events.shuffle_stages)


def in_turn(number: int) -> list[str]:
    return sorted(SYSTEMS, reverse=number % 2 == 1)


def idle(bed: Testbed, tpch: Path, args: Namespace) -> list[Timing]:
    """One job at a time: the queries and a sort."""
    bench = Bench(bed, tpch, applications=1, cores=2)
    jobs = [*QUERIES, ("bulk_sort", 1200 * args.sort_scale)]
    bench.warm_up([jobs])
    return [
        timing
        for round_ in range(1, args.rounds + 1)
        for position, job in enumerate(jobs)
        for system in in_turn(round_ + position)
        for timing in bench.run(system, round_, [[job]])
    ]


def sort(bed: Testbed, tpch: Path, args: Namespace) -> list[Timing]:
    """The large sort alone.

    Each round has new JVMs, because one set can stay several percent faster than another.
    """
    jobs: list[Job] = [("bulk_sort", 1200 * args.sort_scale)]
    timings = []
    for round_ in range(1, args.rounds + 1):
        bench = Bench(bed, tpch, applications=1, cores=2, suffix=f"-{round_}")
        bench.warm_up([jobs * 2])
        for position in range(SORTS_IN_A_ROUND):
            for system in in_turn(round_ + position):
                timings += bench.run(system, round_, [jobs])
        bench.stop()
    return timings


def congested(bed: Testbed, tpch: Path, args: Namespace) -> list[Timing]:
    """Two applications share the 22 queries, while three others sort."""
    sorts: list[list[Job]] = [
        [("bulk_sort", size * args.sort_scale) for size in each]
        for each in SORT_MEGABYTES
    ]
    bench = Bench(bed, tpch, applications=2 + len(sorts), cores=2)
    queries = random.Random(args.seed).sample(QUERIES, len(QUERIES))
    halves = [queries[:11], queries[11:]]
    small_sort: list[Job] = [("bulk_sort", 100)]
    bench.warm_up(halves + [small_sort] * len(sorts))
    watched = [] if args.machines else list(bed.worker_pids.values())
    timings = []
    for round_ in range(1, args.rounds + 1):
        lists = [
            random.Random(args.seed + round_).sample(half, 11) for half in halves
        ] + sorts
        for system in in_turn(round_):
            with links.watch(watched, args.link_gbps, f"Round {round_}, {system}"):
                timings += bench.run(system, round_, lists)
    alone = [timing.seconds for timing in bench.run("stock", 0, halves)]
    print(
        f"With no sorts, a query takes {sum(alone) / len(alone):.3f} s on stock shuffle."
    )
    return timings


def small(bed: Testbed, tpch: Path, args: Namespace) -> list[Timing]:
    """One stage of 2 million small blocks."""
    bench = Bench(bed, tpch, applications=1, cores=1)
    jobs: list[Job] = [("wide", 1000, 2000, 20_000_000)]
    bench.warm_up([jobs])
    timings = []
    for round_ in range(1, args.rounds + 1):
        for system in in_turn(round_):
            cpu, control = bed.cpu_seconds(), bed.control_bytes()
            (timing,) = bench.run(system, round_, [jobs])
            timing.cpu_seconds = bed.cpu_seconds() - cpu
            timing.control_bytes = bed.control_bytes() - control
            timings.append(timing)
    return timings


LOADS = {
    "idle": (idle, 10),
    "sort": (sort, 10),
    "congested": (congested, 0.2),
    "small": (small, 10),
}


def arguments() -> Namespace:
    parser = ArgumentParser(prog="bench", description=__doc__)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument(
        "--link-gbps", type=float, help="[default: 0.2 congested, else 10]"
    )
    parser.add_argument(
        "--share", type=float, default=1, help="of each link that the daemons may use"
    )
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--policy", default="fifo-tiers")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="of the TPC-H data")
    parser.add_argument("--sort-scale", type=int, default=1, help="of the sorts' data")
    parser.add_argument("--spark", default=install.VERSIONS[0])
    install.add_tagflow_option(parser)
    parser.add_argument("--json", type=Path, help="write every timing here")
    apart = parser.add_argument_group(
        "separate machines",
        f"Run the same command from the same path on each, with the same ${SECRET}, and cap"
        " their links yourself. The first runs the drivers and reports. The others are"
        " workers until they are stopped.",
    )
    apart.add_argument("--machines", help="their IP addresses, with commas between")
    apart.add_argument("--machine", type=int, default=0, help="this one's position")
    args = parser.parse_args()
    if args.machines and SECRET not in os.environ:
        parser.error(f"--machines needs ${SECRET}")
    if args.machines and args.load == "small":
        parser.error("small counts the CPU time of one machine")
    return args


def main() -> None:
    args = arguments()
    load, gbps = LOADS[args.load]
    gbps = args.link_gbps = args.link_gbps or gbps
    spark, tagflow = install.spark(args.spark), install.tagflow(args.tagflow)
    tpch = install.tpch(args.scale)
    site = (
        nullcontext(network.machines(args.machines.split(","), args.machine))
        if args.machines
        else network.capped(5, gbps, args.mtu)
    )
    options = ["--policy", args.policy, "--datagram-bytes", str(args.mtu - 28)]
    # As an installed daemon has it. A local cluster does not by default.
    options += ["--set", "link.realtime=true"]
    try:
        with site as hosts, testbed(spark, tagflow, hosts) as bed:
            bed.start_tagflow(gbps * args.share, *options)
            bed.start_spark()
            while not hosts[0].here:
                signal.pause()
            timings = load(bed, tpch, args)
    except KeyboardInterrupt:
        sys.exit("Stopped.")
    except Failure as failure:
        sys.exit(f"FAILED: {failure}")
    if args.json:
        args.json.write_text(json.dumps([asdict(timing) for timing in timings]))
    report(timings)


if __name__ == "__main__":
    main()
