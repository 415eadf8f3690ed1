"""Times kept maps against stock shuffle with its service, and against Spark's push-based shuffle."""

import os
import signal
import subprocess
import sys
import threading
import time
from argparse import ArgumentParser, Namespace
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing import Pool
from pathlib import Path
from statistics import median

from harness import install, network
from harness.application import PLUGIN, Application, Job, Outcome, Settings
from harness.bench import QUERIES
from harness.kept import ALWAYS, NEVER
from harness.testbed import Testbed, await_true, require, testbed

SYSTEMS = {
    "stock": {},
    # Spark runs its push code only on YARN, or under its test flag.
    "magnet": {
        "spark.shuffle.manager": "Magnet$Manager",
        "spark.shuffle.sort.io.plugin.class": "Magnet$Mergers",
        "spark.testing": "true",
        "spark.serializer": "org.apache.spark.serializer.KryoSerializer",
        "spark.shuffle.push.enabled": "true",
        "spark.shuffle.push.minShuffleSizeToWait": "0",
        "spark.shuffle.service.port": "7338",
    },
    "never": PLUGIN | NEVER,
    "auto": PLUGIN,
    "always": PLUGIN | ALWAYS,
}
COMMON = {
    "spark.shuffle.service.enabled": "true",
    "spark.executor.memory": "1500m",
    "spark.driver.memory": "1g",
    "spark.sql.ui.retainedExecutions": "1",
}
NOTICE = {
    "spark.decommission.enabled": "true",
    "spark.storage.decommission.enabled": "true",
}
NOTICE_SECONDS = 10
VICTIM = 2
ORDINARY = ["revenue", "deduplicated"]
FAULTS = ["crash", "silence", "notice", "no-fault"]


class Field(Testbed):
    role_options = Testbed.role_options + " -Dspark.shuffle.service.enabled=true"
    merger_pids: dict[int, int]

    def start_mergers(self, hosts: range) -> None:
        java = [
            "java",
            "-Xmx1g",
            "-cp",
            f"{self.spark.home}/jars/*:{self.spark.job_classes}",
        ]
        self.merger_pids = {
            n: self.spawn(
                f"merger-{n}", n, [*java, "Magnet", self.hosts[n].address], {}
            ).pid
            for n in hosts
        }
        await_true(
            "the mergers",
            lambda: all("listening" in self.log(f"merger-{n}") for n in hosts),
        )


@dataclass
class Sample:
    load: str
    system: str
    seconds: float
    digest: str
    maps_rerun: int
    later_maps_rerun: int
    fetch_failures: int
    parts: dict[str, float]

    @staticmethod
    def of(load: str, system: str, outcomes: list[Outcome]) -> "Sample":
        for outcome in outcomes:
            require(not outcome.error, f"{load} on {system}: {outcome.error[:2000]}")
        maps = outcomes[0].events.maps
        first = min(stage for stage, _ in maps)
        rerun = sum(count - 1 for (stage, _), count in maps.items() if stage == first)
        print(
            f"{load}, {system}: {sum(each.seconds for each in outcomes):.2f} s",
            file=sys.stderr,
        )
        return Sample(
            load,
            system,
            sum(each.seconds for each in outcomes),
            "".join(each.digest for each in outcomes),
            rerun,
            sum(each.events.maps_rerun for each in outcomes) - rerun,
            sum(each.events.task_ends["FetchFailed"] for each in outcomes),
            parts(outcomes),
        )


def parts(outcomes: list[Outcome]) -> dict[str, float]:
    """Where the time and the bytes went."""
    stages = [stage for each in outcomes for stage in each.events.stages]
    reading = [stage for stage in stages if stage.remote_bytes]
    return {
        "s mapping": sum(stage.seconds for stage in stages if not stage.remote_bytes),
        "s reading": sum(stage.seconds for stage in reading),
        "s of readers' CPU": sum(stage.task_cpu_seconds for stage in reading),
        "s of their waits": sum(stage.fetch_wait_ms for stage in reading) / 1000,
        "GB remote": sum(stage.remote_bytes for stage in reading) / 1e9,
        "GB there early": sum(each.events.bytes_in_place for each in outcomes) / 1e9,
    }


@dataclass
class Study:
    args: Namespace
    spark: install.Spark
    tagflow: Path
    tpch: Path

    def etl(
        self, megabytes: int, maps: int, tasks: int, map_ms: int = 0, task_ms: int = 0
    ) -> Job:
        """The sizes are for eight task slots."""
        return ("etl", *map(self.scaled, (megabytes, maps, tasks)), map_ms, task_ms)

    def scaled(self, size: int) -> int:
        return int(size * self.args.workers * self.args.cores // 8)

    @contextmanager
    def cluster(
        self, name: str, gbps: float, systems: list[str], applications: int
    ) -> Iterator[Field]:
        """No worker has cores to spare, so a lost executor is not replaced."""
        with (
            network.capped(self.args.workers + 1, gbps, 9000) as hosts,
            testbed(self.spark, self.tagflow, hosts, Field, name) as bed,
        ):
            assert isinstance(bed, Field)
            bed.worker_cores = applications * self.args.cores
            bed.start_tagflow(
                gbps, "--datagram-bytes", "8972", "--set", "link.realtime=true"
            )
            bed.start_spark()
            bed.start_mergers(bed.workers if "magnet" in systems else range(0))
            yield bed

    def start(
        self, bed: Testbed, system: str, suffix: str, extra: Settings
    ) -> Application:
        mergers = ",".join(bed.hosts[n].address for n in bed.workers)
        settings = {**COMMON, **SYSTEMS[system], "spark.magnet.hosts": mergers, **extra}
        return Application(bed, system + suffix, self.tpch, self.args.cores, settings)

    def in_turn(self, gbps: float, loads: dict[str, list[Job]]) -> list[Sample]:
        """One job at a time. The first round warms up."""
        systems, samples = self.args.systems, []
        with self.cluster("-".join(loads), gbps, systems, len(systems)) as bed:
            apps = {system: self.start(bed, system, "", {}) for system in systems}

            if any(load in ORDINARY for load in loads):
                tables: Job = ("make_tables", self.scaled(6_400_000))
                with ThreadPoolExecutor() as pool:
                    list(pool.map(lambda app: app.run(tables), apps.values()))

            def time_load(load: str, system: str) -> Sample:
                cpu, received = bed.cpu_seconds(), bed.counter("bytes_received")
                outcomes = [apps[system].run(job) for job in loads[load]]
                sample = Sample.of(load, system, outcomes)
                sample.parts["s of all CPU"] = bed.cpu_seconds() - cpu
                moved = bed.counter("bytes_received") - received
                sample.parts["GB by the daemons"] = moved / 1e9
                if load in ORDINARY:
                    sample.digest = apps[system].run(("result",)).digest
                    require(sample.digest, f"{load} on {system} left no result")
                apps[system].run(("tidy",))
                return sample

            for load in loads:
                with ThreadPoolExecutor() as pool:
                    list(pool.map(time_load, [load] * len(systems), systems))
                for turn in range(self.args.rounds):
                    order = systems[::-1] if turn % 2 else systems
                    samples += [time_load(load, system) for system in order]
        return samples

    def congested(self, system: str) -> list[Sample]:
        """One application is timed, while two others shuffle without pause."""
        job, done = self.etl(300, 24, 24, 1000), threading.Event()

        def hog(app: Application, megabytes: int) -> list[Sample]:
            samples = []
            while not done.is_set():
                outcome = app.run(self.etl(megabytes, 32, 32))
                samples.append(
                    Sample.of(
                        f"beside it, {self.scaled(megabytes)} MB", system, [outcome]
                    )
                )
                app.run(("tidy",))
            return samples[:-1]

        with (
            self.cluster(f"congested-{system}", 0.3, [system], 3) as bed,
            ThreadPoolExecutor() as pool,
        ):
            timed, *others = (self.start(bed, system, f"-{n}", {}) for n in range(3))
            list(pool.map(lambda app: app.run(self.etl(100, 16, 16)), [timed, *others]))
            hogs = pool.map(hog, others, (600, 900))
            try:
                outcomes = [timed.run(job) for _ in range(1 + self.args.rounds)][1:]
            finally:
                done.set()
            samples = [Sample.of("congested", system, [each]) for each in outcomes]
            return samples + [sample for some in hogs for sample in some]

    def fault(self, fault: str, system: str, round_: int) -> Sample:
        """A host goes once a third of the reducers have ended."""
        with self.cluster(f"{fault}-{system}-{round_}", 1, [system], 1) as bed:
            app = self.start(bed, system, "", NOTICE if fault == "notice" else {})
            app.run(self.etl(100, 16, 16))
            mark = bed.folder / "mark"
            moment = (self.scaled(48), self.scaled(16), str(mark))
            app.start(("marking", *moment, *self.etl(400, 40, 48, 3000, 2000)))
            await_true("the reducers", mark.exists, 300)
            if fault == "silence":
                enter = bed.hosts[VICTIM].enter
                subprocess.run(
                    [*enter, "ip", "link", "set", "eth0", "down"], check=True
                )
            elif fault == "notice":
                os.kill(bed.worker_pids[VICTIM], signal.SIGPWR)
                time.sleep(NOTICE_SECONDS)
            if fault != "no-fault":
                if bed.merger_pids:
                    os.kill(bed.merger_pids[VICTIM], signal.SIGKILL)
                bed.crash(VICTIM)
            return Sample.of(fault, system, [app.finish()])

    def run(self) -> Iterator[list[Sample]]:
        args = self.args
        fast: dict[str, list[Job]] = {
            "sort": [self.etl(1200, 48, 48)],
            "skew": [("hot_key", self.scaled(1000), self.scaled(40))],
            "wide": [("wide", 400, 1000, 6_000_000)],
            "tpch": QUERIES,
        }
        fast |= {load: [(load,)] for load in ORDINARY}
        if wanted := {load: fast[load] for load in fast if load in args.loads}:
            yield self.in_turn(10, wanted)
        if "slow" in args.loads:
            yield self.in_turn(0.3, {"slow": [self.etl(1200, 48, 48, 1000)]})
        if "congested" in args.loads:
            yield [each for system in args.systems for each in self.congested(system)]
        cases = [
            (fault, system, round_)
            for fault in args.loads
            if fault in FAULTS
            for round_ in range(args.rounds)
            for system in args.systems
        ]
        if cases:
            # A test bed's names come from its process's ID.
            with Pool(args.jobs, maxtasksperchild=1) as pool:
                yield pool.starmap(self.fault, cases, chunksize=1)


def report(samples: list[Sample]) -> None:
    loads: defaultdict[str, dict[str, list[Sample]]] = defaultdict(dict)
    for sample in samples:
        loads[sample.load].setdefault(sample.system, []).append(sample)
    for load, systems in loads.items():
        first = next(iter(systems.values()))
        for system, runs in systems.items():
            seconds = [run.seconds for run in runs]
            print(
                f"{load}, {system}: {median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f}),"
                f" {median(run.seconds for run in first) / median(seconds):.2f}x,"
                f" {max(run.maps_rerun for run in runs)}"
                f"+{max(run.later_maps_rerun for run in runs)} rerun,"
                f" {max(run.fetch_failures for run in runs)} failed",
            )
            medians = (
                f"{median(run.parts[name] for run in runs):.2f} {name}"
                for name in runs[0].parts
            )
            print("  " + ", ".join(medians), flush=True)
            require(
                all(run.digest == first[0].digest for run in runs),
                f"the rows of {load} differ",
            )


def main() -> None:
    parser = ArgumentParser(
        prog="study",
        description=__doc__,
        epilog="Each line has the median time, its range, the gain over the first system, and"
        " the most maps rerun (of the first stage + of later ones) and fetches failed"
        " in any round. The line below it has the medians of the parts. It needs root.",
    )
    loads = ["sort", "skew", "wide", "tpch", *ORDINARY, "slow", "congested", *FAULTS]
    parser.add_argument("loads", nargs="+", choices=loads)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--cores", type=int, default=3, help="of each executor")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument(
        "--jobs", type=int, default=1, help="how many faults run at once"
    )
    parser.add_argument("--spark", default=install.VERSIONS[0])
    install.add_tagflow_option(parser)
    args = parser.parse_args()
    needs = install.spark(args.spark), install.tagflow(args.tagflow), install.tpch(1)
    for samples in Study(args, *needs).run():
        report(samples)


if __name__ == "__main__":
    main()
