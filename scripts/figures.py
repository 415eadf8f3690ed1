#!/usr/bin/env python3
"""Prints the tables of simulated figures in docs/performance.md and docs/performance/."""

import argparse
import itertools
import json
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from statistics import mean

POLICIES = ["fair", "fifo-lm", "fifo-tiers"]
SEEDS = {
    "trace": [0],
    "fleet": [201],
    "hall": [201, 202, 203],
    "crowd": [201, 202, 203],
    "rack": [201, 202, 203, 204, 205, 206],
}
Row = list[str]


@dataclass(frozen=True)
class Run:
    """`system` is a policy, or `ideal-` and a scheduler. `shape` has flags of `generate`."""

    workload: str
    system: str = "fifo-tiers"
    flags: str = ""
    shape: str = ""

    def under(self, system: str) -> "Run":
        return replace(self, system=system)

    def ideal(self, scheduler: str) -> "Run":
        return replace(self, system=f"ideal-{scheduler}", flags="")


def file_name(*words: object) -> str:
    return "_".join(" ".join(map(str, words)).replace("--", "").split())


@dataclass
class Reports:
    """Tables are made twice: first to learn which runs they want, and then with those done."""

    args: argparse.Namespace
    wanted: dict[tuple[Run, int], None] = field(default_factory=dict)
    ready: bool = False

    def seeds(self, run: Run) -> list[int]:
        chosen: list[int] | None = self.args.seeds
        return chosen if chosen and run.workload != "trace" else SEEDS[run.workload]

    def path(self, run: Run, seed: int) -> Path:
        name = file_name(run.workload, run.shape, seed, run.system, run.flags)
        return Path(self.args.dir, f"{name}.json")

    def each(self, run: Run, key: str) -> list[float]:
        """A figure of the run, for each seed."""
        seeds = self.seeds(run)
        if not self.ready:
            self.wanted |= {(run, seed): None for seed in seeds}
            return [1.0] * len(seeds)
        reports = (json.loads(self.path(run, seed).read_text()) for seed in seeds)
        return [(it | it["summary"] | it["figures"])[key] for it in reports]

    def stages_ms(self, run: Run) -> list[float]:
        """Every stage's time, seed after seed."""
        if not self.ready:
            return self.each(run, "mean_ms")
        paths = (self.path(run, seed) for seed in self.seeds(run))
        reports = (json.loads(path.read_text()) for path in paths)
        return [stage["completion_ms"] for it in reports for stage in it["stages"]]

    def seconds(self, run: Run, key: str = "mean_ms") -> float:
        return mean(self.each(run, key)) / 1e3

    def ratios(self, run: Run, other: Run, key: str = "mean_ms") -> list[float]:
        return [a / b for a, b in zip(self.each(run, key), self.each(other, key))]

    def gain(self, run: Run, simulate_fair: bool = True) -> float:
        fair = [run.ideal("fair"), *[run.under("fair")] * simulate_fair]
        return min(map(self.seconds, fair)) / self.seconds(run)

    def workload(self, run: Run, seed: int) -> Path:
        if run.workload == "trace":
            return Path(self.args.trace)
        path = Path(self.args.dir, f"{file_name(run.workload, run.shape, seed)}.jsonl")
        if not path.exists():
            line = f"generate {run.workload} --seed {seed} {run.shape}"
            path.write_bytes(
                subprocess.check_output([self.args.program, *line.split()])
            )
        return path

    def make(self, run: Run, seed: int) -> None:
        large = run.workload == "fleet"
        if run.system.startswith("ideal-"):
            step = "--step-ms 50" if large else ""
            line = f"ideal --scheduler {run.system.removeprefix('ideal-')} {step}"
        else:
            line = f"sim --policy {run.system} --threads {4 if large else 1}"
        words = [self.args.program, *f"{line} {run.flags}".split()]
        draft = self.path(run, seed).with_suffix(".new")
        words += [self.workload(run, seed), "--json", draft]
        print(*words, file=sys.stderr, flush=True)
        done = subprocess.run(words, check=False, capture_output=True, text=True)
        if done.returncode != 0:
            raise SystemExit(done.stdout + done.stderr)
        draft.rename(self.path(run, seed))


def spread(values: list[float]) -> str:
    within = f" ({min(values):.2f} to {max(values):.2f})" if len(values) > 1 else ""
    return f"{mean(values):.2f}{within}"


def means(reports: Reports, workload: str) -> Iterator[Row]:
    """Seconds | `fair` | `fifo-lm` | `fifo-tiers` | Ideal fair | Ideal Baraat | Ideal Sincronia | Gain | Over Sincronia"""
    run = Run(workload)
    runs = [*map(run.under, POLICIES), *map(run.ideal, ["fair", "baraat", "sincronia"])]
    times = [f"{reports.seconds(each):#.3g}" for each in runs]
    over = spread(reports.ratios(run, run.ideal("sincronia")))
    yield [workload, *times, f"{reports.gain(run):.1f}", over]


def guards(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | Sizes | p99, s | Largest 1%, s | p99 slowdown | Mean, s | Ideal Aalo's mean"""
    for sizes, flags in ("declared", ""), ("undeclared", "--undeclared"):
        run, row = Run(workload, flags=flags), [workload, sizes]
        for key in "p99_ms", "largest_mean_ms":
            own, fair = (reports.seconds(it, key) for it in (run, run.ideal("fair")))
            row.append(f"{own:,.{0 if own > 100 else 1}f} ({own / fair:.2f})")
        row.append(f"{mean(reports.each(run, 'slowdown_p99')):.1f}")
        yield row + [f"{reports.seconds(it):#.3g}" for it in (run, run.ideal("aalo"))]


def loads(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | Load | Ideal fair, s | Gain of `fifo-tiers` | Gain of ideal Sincronia | Largest 1% over ideal fair"""
    shares = {"fleet": [0.05, 0.1, 0.2], "rack": [0.05, 0.1, 0.2, 0.35, 0.65, 0.8]}
    for load in shares.get(workload, []):
        run = Run(workload, shape=f"--load {load}")
        gains = (reports.gain(it, False) for it in (run, run.ideal("sincronia")))
        largest = spread(reports.ratios(run, run.ideal("fair"), "largest_mean_ms"))
        fair = f"{reports.seconds(run.ideal('fair')):#.3g}"
        yield [workload, f"{load:.0%}", fair, *(f"{it:.2f}" for it in gains), largest]


def control(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | `fair` | `fifo-lm` | `fifo-tiers`"""

    def row(name: str, forms: list[Run]) -> Row:
        def share(policy: str) -> float:
            runs = (form.under(policy) for form in forms)
            return max(max(reports.each(it, "control_share_max")) for it in runs)

        return [name, *(f"{share(policy):.2%}" for policy in POLICIES)]

    yield row(workload, [Run(workload)])
    for gbps in [0.1, 0.2, 0.5, 1] if workload == "rack" else []:
        flags = "--datagram-bytes 1472 --batches 4 --chunk-kib 0"
        shape = f"--link-gbps {gbps} --seconds {4 / gbps:g}"
        forms = [
            Run(workload, flags=flags, shape=shape + more) for more in ("", " --ragged")
        ]
        name = f"rack at {gbps * 1e3:,.0f} Mbit/s, MTU 1500, in four batches"
        yield row(name, forms if gbps == 0.1 else forms[:1])


def stale(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | Condition | Change in the mean | Disagreement | Out of arrival order"""
    conditions = ["--stale-ms 50", "--stale-ms 500", "--clock-skew-ms 5000"]
    for flags in ["", *(conditions if workload == "crowd" else [])]:
        run = Run(workload, flags=flags)
        change = reports.seconds(run) / reports.seconds(Run(workload)) - 1
        keys = "order_disagreement_share", "out_of_arrival_order_share"
        shares = (f"{mean(reports.each(run, key)):.1%}" for key in keys)
        named = [f"`{flags}`", f"{change:+.1%}"] if flags else ["none", ""]
        yield [workload, *named, *shares]


def ragged(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | Submitted | Declared, over Sincronia | Undeclared, over Aalo"""
    forms = {"Whole": "", "In four batches": "--batches 4"}
    for name, flags in forms.items() if workload in ("rack", "crowd") else []:
        declared = Run(workload, flags=flags, shape="--ragged")
        undeclared = replace(declared, flags=f"{flags} --undeclared")
        pairs = (declared, "sincronia"), (undeclared, "aalo")
        cells = (spread(reports.ratios(run, run.ideal(ideal))) for run, ideal in pairs)
        yield [f"Ragged {workload}", name, *cells]


def paths(reports: Reports, workload: str) -> Iterator[Row]:
    """Round trip | Mean, ms | Ideal Sincronia | Ratio | Control"""
    for ms in [0.1, 1, 2] if workload == "hall" else []:
        run = Run(workload, flags=f"--chunk-kib 256 --round-trip-us {ms * 1e3:.0f}")
        ideal = run.ideal("sincronia")
        times = (f"{reports.seconds(it) * 1e3:.0f}" for it in (run, ideal))
        share = max(reports.each(run, "control_share_max"))
        yield [f"{ms} ms", *times, spread(reports.ratios(run, ideal)), f"{share:.2%}"]


def worst(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | Worst stage | Worst of those over 1 s under `fair` | Stages over twice"""
    run = Run(workload)
    times = list(zip(reports.stages_ms(run), reports.stages_ms(run.under("fair"))))
    own, fair = max(times, key=lambda pair: pair[0] / pair[1])
    long = max((a / b for a, b in times if b > 1e3), default=None)
    yield [
        workload,
        f"{own / fair:.2f} ({own:,.0f} ms against {fair:,.0f})",
        f"{long:.2f}" if long else "",
        f"{sum(a > 2 * b for a, b in times)} of {len(times):,}",
    ]


def tenants(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | 2 tenants | 4 | 16 | `fair`, for comparison"""
    runs = [Run(workload, flags=f"--tenants {count}") for count in (2, 4, 16)]
    runs.append(Run(workload, "fair"))
    alone = reports.seconds(Run(workload))
    yield [workload, *(f"{reports.seconds(run) / alone:.2f}" for run in runs)]


def speeds(reports: Reports, workload: str) -> Iterator[Row]:
    """Workload | Slow hosts | `fair` | `fifo-tiers` | Gain | Disagreement"""
    shape = {"rack": "--link-gbps 0.25 --load 0.3", "hall": ""}
    for every in [16, 4] if workload in shape else []:
        run = Run(workload, flags=f"--slow-host-every {every}", shape=shape[workload])
        fair, own = (reports.seconds(it) * 1e3 for it in (run.under("fair"), run))
        differ = max(reports.each(run, "order_disagreement_share"))
        figures = f"{fair:,.0f}", f"{own:,.0f}", f"{fair / own:.1f}", f"{differ:.1%}"
        yield [workload, f"1 in {every}", *figures]


Table = Callable[[Reports, str], Iterator[Row]]
TABLES: list[Table] = [means, guards, loads, control, stale, ragged, paths]
TABLES += [worst, tenants, speeds]


def markdown(table: Table, reports: Reports) -> str:
    headings = (table.__doc__ or "").split(" | ")
    rows = (row for name in reports.args.workloads for row in table(reports, name))
    lines = ["| " + " | ".join(row) + " |" for row in itertools.chain([headings], rows)]
    return "\n".join([lines[0], "|---" * len(headings) + "|", *lines[1:], ""])


def main() -> None:
    tables = {table.__name__: table for table in TABLES}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", nargs="+", choices=tables)
    parser.add_argument("--workloads", nargs="+", choices=SEEDS, default=["rack"])
    parser.add_argument("--seeds", nargs="+", type=int, help="in place of the usual")
    parser.add_argument("--trace", help="the Facebook trace's file")
    parser.add_argument(
        "--dir", type=Path, required=True, help="reports found here are not made again"
    )
    parser.add_argument("--jobs", type=int, default=4, help="runs at once")
    parser.add_argument("--program", default="tagflow", help="the binary to run")
    args = parser.parse_args()
    if "trace" in args.workloads and not args.trace:
        parser.error("the trace needs --trace")
    args.dir.mkdir(parents=True, exist_ok=True)
    reports = Reports(args)
    for name in args.table:
        markdown(tables[name], reports)
    missing = [it for it in reports.wanted if not reports.path(*it).exists()]
    for run, seed in missing:
        reports.workload(run, seed)
    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(lambda it: reports.make(*it), missing))
    reports.ready = True
    for name in args.table:
        print(markdown(tables[name], reports))


if __name__ == "__main__":
    main()
