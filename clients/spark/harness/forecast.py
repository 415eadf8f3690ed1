"""Checks `tagflow estimate`: it forecasts from stock shuffle's logs what the plugin then does."""

import json
import shutil
import subprocess
import sys
from argparse import ArgumentParser
from dataclasses import asdict
from pathlib import Path
from statistics import fmean

from harness import install, links, network
from harness.application import Job
from harness.bench import Bench, in_turn
from harness.testbed import QUICK_JAVA, Failure, Testbed, testbed

WORKERS = 3
# The links' Gbps, and the megabytes that each application sorts, job after job.
LOADS = {
    "congested": (0.025, [[160], [50] * 3, [12] * 8]),
    "slower": (0.008, [[48], [16] * 3, [4] * 8]),
    "idle": (10, [[100] * 4]),
}


def record(bed: Testbed, load: str, rounds: int, folder: Path) -> None:
    """Leaves a folder for each round, with stock shuffle's events and both systems' times."""
    gbps, sizes = LOADS[load]
    lists: list[list[Job]] = [[("bulk_sort", size) for size in each] for each in sizes]
    bench = Bench(bed, install.tpch(0.01), applications=len(lists), cores=1)
    small: list[Job] = [("bulk_sort", 10)] * 3
    bench.warm_up([small] * len(lists))
    logs = [
        next(bed.folder.glob(f"events-{a.name}/[!.]*")) for a in bench.apps["stock"]
    ]
    for round_ in range(1, rounds + 1):
        before = [log.stat().st_size for log in logs]
        timings = []
        for system in in_turn(round_):
            with links.watch([*bed.worker_pids.values()], gbps, f"{round_}, {system}"):
                timings += bench.run(system, round_, lists)
        events = folder / str(round_) / "events"
        events.mkdir(parents=True)
        for number, (log, start) in enumerate(zip(logs, before, strict=True)):
            text = log.read_bytes()
            head = text[: text.rindex(b"\n", 0, text.index(b"SparkListenerJobStart"))]
            rest = text[text.rindex(b"\n", 0, start) : text.rindex(b"\n") + 1]
            (events / str(number)).write_bytes(head + rest)
        times = json.dumps([asdict(timing) for timing in timings])
        events.with_name("timings.json").write_text(times)


def compare(tagflow: Path, load: str, round_: Path) -> None:
    gbps, sizes = LOADS[load]
    saved = round_ / "estimate.json"
    command = [str(tagflow), "estimate", str(round_ / "events"), f"--json={saved}"]
    subprocess.run([*command, f"--link-gbps={gbps}"], check=True)
    timings = json.loads((round_ / "timings.json").read_text())
    forecast = json.loads(saved.read_text())
    for number, each in enumerate(sizes):
        stages = [
            stage
            for stage in forecast["stages"]
            if stage["application"] == number and stage["bytes"]
        ]
        for system, model in ("stock", "fair_ms"), ("tagflow", "tagflow_ms"):
            own = [
                t for t in timings if (t["system"], t["job"][1]) == (system, each[0])
            ]
            stage = error(
                fmean(stage["seconds"] for timing in own for stage in timing["stages"]),
                fmean(stage[model] for stage in stages),
            )
            job = error(
                fmean(timing["seconds"] for timing in own),
                forecast["applications"][number][model] / len(each),
            )
            print(
                f"Round {round_.name}, {each[0]} MB, {system}: stage {stage}; job {job}"
            )


def error(real: float, forecast_ms: float) -> str:
    told = forecast_ms / 1000
    return f"{real:.2f} s, forecast {told:.2f} s ({told / real - 1:+.0%})"


def main() -> None:
    parser = ArgumentParser(prog="forecast", description=__doc__)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--spark", default=install.VERSIONS[0])
    parser.add_argument("--again", action="store_true", help="use the last run's logs")
    install.add_tagflow_option(parser)
    args = parser.parse_args()
    tagflow, gbps = install.tagflow(args.tagflow), LOADS[args.load][0]
    folder = install.TARGET / "forecast" / args.load
    if not args.again:
        shutil.rmtree(folder, ignore_errors=True)
        try:
            with (
                network.capped(WORKERS + 1, gbps, 9000) as hosts,
                testbed(install.spark(args.spark), tagflow, hosts) as bed,
            ):
                bed.java_options = QUICK_JAVA
                bed.start_tagflow(gbps, "--datagram-bytes", "8972")
                bed.start_spark()
                record(bed, args.load, args.rounds, folder)
        except Failure as failure:
            sys.exit(f"FAILED: {failure}")
    for round_ in sorted(folder.iterdir()):
        compare(tagflow, args.load, round_)


if __name__ == "__main__":
    main()
