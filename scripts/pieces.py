#!/usr/bin/env python3
"""Simulates two tenants on a rack's link to the core: one with a long stage, one with short pieces.

It prints what each has of its half of the link, in percent, over the layouts, seeds and loads.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

# The first of four senders and of four receivers, for the long stage and for the pieces. They meet
# on the link to the core, on the one from it, and on their hosts too.
LAYOUTS = [((0, 8), (4, 16)), ((8, 0), (16, 4)), ((0, 8), (0, 16))]
# Racks of eight hosts at 1 Gbps, whose link is as fast as two.
FLAGS = "--rack-hosts 8 --oversubscription 4 --tenants 2 --chunk-kib 60 --threads 1"
BYTES_PER_MS = 250_000
LONG_MS = 1_000
# What the pieces would take of the link, if they could. With the second, hundreds wait.
OFFERED = [0.6, 1.5]
Route = tuple[int, int]
Stage = dict[str, object]


def mesh(name: str, route: Route, arrival_ms: float, alone_ms: float) -> Stage:
    each = int(alone_ms * BYTES_PER_MS / 4)
    return {
        "id": name,
        "arrival_ms": arrival_ms,
        "declared": True,
        "senders": [[route[0] + nth, 1, 0] for nth in range(4)],
        "receivers": [[route[1] + nth, each] for nth in range(4)],
    }


def shares(
    program: str, piece_ms: float, case: tuple[tuple[Route, Route], int, float]
) -> tuple[float, float]:
    """Those of the long stage, and of the pieces meanwhile."""
    (long, short), seed, offered = case
    count = int(1.6 * LONG_MS / piece_ms)
    arrivals = {f"piece {nth}": nth * piece_ms / offered for nth in range(count)}
    stages = [mesh("long", long, 0, LONG_MS)]
    for name, at in arrivals.items():
        # Stages are dealt to the tenants in turn, so every second one is empty.
        empty = {"senders": [[23, 1, 0]], "receivers": [[23, 0]]}
        stages += [mesh(name, short, at, piece_ms)]
        stages += [mesh(f"after {name}", short, at, 0) | empty]
    with tempfile.TemporaryDirectory() as folder:
        workload, report = Path(folder, "workload.jsonl"), Path(folder, "report.json")
        lines = [{"hosts": 24, "link_gbps": 1}, *stages]
        workload.write_text("\n".join(map(json.dumps, lines)))
        flags = [*FLAGS.split(), f"--seed={seed}", f"--json={report}"]
        subprocess.check_output([program, "sim", workload, *flags])
        ended = json.loads(report.read_text())["stages"]
    times = {stage["id"]: stage["completion_ms"] for stage in ended}
    half_ms = times["long"] / 2
    done = sum(at + times[name] < times["long"] for name, at in arrivals.items())
    return LONG_MS / half_ms, done * piece_ms / half_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="tagflow", help="the binary to run")
    parser.add_argument("--ms", type=float, nargs="+", default=[40, 10, 4, 1])
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--jobs", type=int, default=4, help="runs at once")
    args = parser.parse_args()
    cases = list(itertools.product(LAYOUTS, args.seeds, OFFERED))
    for ms in args.ms:
        with ThreadPoolExecutor(args.jobs) as pool:
            runs = list(pool.map(partial(shares, args.program, ms), cases))
        long, short = (f"{min(it):.0%} to {max(it):.0%}" for it in zip(*runs))
        print(f"pieces of {ms:g} ms: the long stage {long}, the pieces {short}")


if __name__ == "__main__":
    main()
