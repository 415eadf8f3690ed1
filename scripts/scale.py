#!/usr/bin/env python3
"""Simulates the extreme cases of docs/performance/scale.md, and prints their figures."""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

LINK_GBPS = 25
LINK_BYTES_PER_S = LINK_GBPS * 125_000_000
JUMBO, STANDARD = 8972, 1472
# Chunks within the real unit of credit leave it as it is, so no credit traffic has to be estimated.
REAL_QUANTUM = ["--chunk-kib", "122"]


@dataclass
class Simulator:
    program: str
    folder: Path

    def write(self, hosts: int, stages: Iterable[Json]) -> Path:
        path = self.folder / "workload.jsonl"
        ordered = sorted(stages, key=lambda stage: stage["arrival_ms"])
        lines: list[Json] = [{"hosts": hosts, "link_gbps": LINK_GBPS}]
        lines += [{"id": f"s{n}"} | stage for n, stage in enumerate(ordered)]
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path

    def generate(self, arguments: str) -> Path:
        path = self.folder / "workload.jsonl"
        command = [self.program, "generate", *arguments.split()]
        path.write_bytes(subprocess.check_output(command))
        return path

    def run(self, workload: Path, *flags: object) -> Json:
        """The report of a run in which every stage completed, and every piece was right."""
        report = self.folder / "report.json"
        command = [self.program, "sim", workload, "--json", report, *flags]
        run = subprocess.run(
            list(map(str, command)), check=False, capture_output=True, text=True
        )
        if run.returncode != 0:
            raise SystemExit(run.stdout + run.stderr)
        return dict(json.loads(report.read_text()))


def stage(
    arrival_ms: float,
    senders: Iterable[int],
    receivers: Iterable[int],
    bytes_each: float,
    ready_ms: float = 0.0,
) -> Json:
    return {
        "arrival_ms": arrival_ms,
        "declared": True,
        "senders": [[host, 1, ready_ms] for host in senders],
        "receivers": [[host, int(bytes_each)] for host in receivers],
    }


def shares(report: Json) -> str:
    control, overhead = report["control_share_max"], report["overhead_share_max"]
    return f"control {control:.3%}, overhead {overhead:.3%}"


def live_ids(sim: Simulator) -> Iterator[str]:
    """50,000 coflows each wait 70 s for their senders, while host 0's link is full."""
    for hosts, arrive_s in [(4000, 20), (200, 20), (200, 65)]:
        place = "spread over 4,000 hosts" if hosts == 4000 else "all on host 0"
        rng = random.Random(1)
        busy = (arrive_s + 75) * LINK_BYTES_PER_S
        stages = [stage(0, [1, 2], [0], busy), stage(0, [0], [3, 4], busy / 2)]
        for _ in range(50_000):
            *senders, receiver = rng.sample(range(1, hosts), 3)
            receivers = [receiver if hosts == 4000 else 0]
            arrival = rng.uniform(0, 1000 * arrive_s)
            stages.append(stage(arrival, senders, receivers, 256 << 10, 70_000))
        workload = sim.write(hosts, stages)
        for size in (JUMBO, STANDARD):
            report = sim.run(workload, "--datagram-bytes", size, *REAL_QUANTUM)
            live = report["figures"]["peak_active_stages"]
            yield f"{live:.0f} in {arrive_s} s, {place}, size {size}: {shares(report)}"


def wait(sim: Simulator) -> Iterator[str]:
    """1,000 coflows of 2 to 40 MB are backlogged at once."""
    rng = random.Random(1)
    paths: dict[str, Callable[[], tuple[Iterable[int], Iterable[int]]]] = {
        "one downlink": lambda: ([rng.randrange(1, 100)], [0]),
        "one uplink": lambda: ([0], [rng.randrange(1, 100)]),
        "both ends of one path": lambda: ([1], [0]),
        "all links of 4 by 4 hosts": lambda: (range(4), range(4, 8)),
    }
    for place, ends in paths.items():
        stages = [
            stage(rng.uniform(0, 20), *ends(), rng.uniform(2e6, 40e6))
            for _ in range(1000)
        ]
        workload = sim.write(100, stages)
        for policy in ("fifo-tiers", "fifo-lm"):
            report = sim.run(workload, "--policy", policy, "--chunk-kib", 0)
            yield f"{place}, {policy}: longest wait {report['longest_wait_ms']:.0f} ms"


def handover(sim: Simulator) -> Iterator[str]:
    """The 8 best-ranked coflows on a link lose their senders, and others are waiting."""
    top = [stage(n, [2 * n + 1, 2 * n + 2], [0], 2e9) for n in range(8)]
    rest = [stage(20, [host], [0], 4e9) for host in (17, 18)]
    workload = sim.write(200, top + rest)
    victims = ",".join(map(str, range(1, 17)))
    for fault in ("--kill", "--pause"):
        outage = [fault, victims, "--outage-at-ms", 300, "--outage-ms", 3000]
        timeline = sim.run(workload, *outage, *REAL_QUANTUM)["timeline"]
        step_ms = timeline["step_ms"]
        steps = [sum(step.values()) for step in timeline["steps"]]
        full = statistics.mean(steps[int(100 / step_ms) : int(280 / step_ms)])
        after = steps[int(280 / step_ms) : int(1300 / step_ms)]
        lost_ms = sum(1 - received / full for received in after) * step_ms
        yield f"{fault[2:]}: the link loses {lost_ms:.0f} ms"


def bystanders(sim: Simulator) -> Iterator[str]:
    """At a workload's peak, senders of the stages that were about to end stop for 10 s."""
    for hosts, victims_wanted, shape in [
        (48, 2, "--link-gbps 0.1 --stages 400 --seconds 40"),
        (400, 4, "--link-gbps 1 --stages 2000 --seconds 20 --width 40"),
    ]:
        workload = sim.generate(f"--hosts {hosts} {shape}")
        stages = [json.loads(line) for line in workload.read_text().splitlines()[1:]]
        calm = sim.run(workload)["stages"]
        spans = [(s["arrival_ms"], s["arrival_ms"] + s["completion_ms"]) for s in calm]
        peak = max(
            (start for start, _ in spans),
            key=lambda at: sum(start <= at < end for start, end in spans),
        )
        # Of the stages that are well under way, the next to end are the best ranked.
        running = [n for n, span in enumerate(spans) if span[0] < peak < span[1] - 20]
        running.sort(key=lambda n: spans[n][1])
        senders = dict.fromkeys(s[0] for n in running for s in stages[n]["senders"])
        victims = set(list(senders)[:victims_wanted])
        spared = [
            n
            for n, stage in enumerate(stages)
            if victims.isdisjoint(e[0] for e in stage["senders"] + stage["receivers"])
            and spans[n][1] > peak
            and spans[n][0] < peak + 10_000
        ]
        for fault in ("--kill", "--pause"):
            names = ",".join(map(str, victims))
            hit = sim.run(workload, fault, names, "--outage-at-ms", peak)["stages"]
            before, after = (
                sorted(run[n]["completion_ms"] for n in spared) for run in (calm, hit)
            )
            p99 = int(0.99 * (len(spared) - 1))
            yield (
                f"{fault[2:]} {len(victims)} of {hosts} hosts, {len(spared)} other stages: "
                f"mean {sum(after) / sum(before):.2f}x, p99 {after[p99] / before[p99]:.2f}x"
            )


def wide(sim: Simulator) -> Iterator[str]:
    """One stage of 1,000 senders by 1,000 receivers."""
    for flow_bytes in (1 << 10, 1 << 20):
        wide = stage(0, range(1000), range(1000, 2000), 1000 * flow_bytes)
        report = sim.run(sim.write(2000, [wide]))
        result, drops = report["stages"][0], report["figures"]["queue_drops"]
        yield (
            f"flows of {flow_bytes} bytes: {result['completion_ms']:.1f} ms "
            f"(alone {result['alone_ms']:.1f}), {drops:.0f} drops"
        )


def coarse(sim: Simulator) -> Iterator[str]:
    """The same uneven traffic as single datagrams and as chunks."""
    workload = sim.generate("--hosts 24 --link-gbps 25 --stages 100 --seconds 5")
    for kib in (0, 1024, 8192):
        report = sim.run(workload, "--chunk-kib", kib)
        mean_ms = report["summary"]["mean_ms"]
        yield f"chunks of {kib} KiB: mean {mean_ms:.1f} ms, {shares(report)}"


CASES = [live_ids, wait, handover, bystanders, wide, coarse]


def main() -> None:
    cases = {case.__name__.replace("_", "-"): case for case in CASES}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", nargs="+", choices=cases)
    parser.add_argument("--program", default="tagflow", help="the binary to run")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        simulator = Simulator(arguments.program, Path(folder))
        for name in arguments.case:
            for line in cases[name](simulator):
                print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    main()
