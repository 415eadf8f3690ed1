#!/usr/bin/env python3
"""Compares a replay that had --cut-rack-at-peak with the same replay without a fault."""

import argparse
import json
import math
import statistics
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def figures(stages: list[Json]) -> dict[str, float]:
    times = sorted(stage["completion_ms"] for stage in stages)
    return {
        "mean": statistics.mean(times),
        "median": statistics.median(times),
        "p99": times[math.ceil(0.99 * len(times)) - 1],
    }


def compare(what: str, ids: set[str], calm: Json, cut: Json) -> None:
    runs = [[s for s in run["stages"] if s["id"] in ids] for run in (calm, cut)]
    complete = sum(stage["outcome"] == "complete" for stage in runs[1])
    print(f"{what}: {complete} of {len(ids)} complete")
    if ids:
        before, after = map(figures, runs)
        for name, ms in before.items():
            ratio = after[name] / ms
            print(f"  {name} {ms:.0f} ms, cut {after[name]:.0f} ms: {ratio:.2f}x")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="in JSON Lines")
    parser.add_argument("calm", type=Path, help="the report of the run without a fault")
    parser.add_argument("cut", type=Path, help="the report of the run with the cut")
    arguments = parser.parse_args()
    calm, cut = (json.loads(p.read_text()) for p in (arguments.calm, arguments.cut))
    conditions = cut["conditions"]
    start_ms = conditions["cut_at_ms"]
    end_ms = start_ms + 1000 * conditions["cut_for_s"]

    spared = {
        stage["id"]
        for stage in map(json.loads, arguments.workload.read_text().splitlines()[1:])
        if all(
            entry[0] < conditions["cut_from_host"]
            for entry in stage["senders"] + stage["receivers"]
        )
    }
    # Chosen by the calm run, so that the cut has no say in which stages count.
    spans = {
        stage["id"]: (stage["arrival_ms"], stage["arrival_ms"] + stage["completion_ms"])
        for stage in calm["stages"]
        if stage["id"] in spared
    }
    inside = {name for name, (_, ends) in spans.items() if start_ms < ends < end_ms}
    # These also meet the backlog that the rack brings back.
    outlasting = {name for name, span in spans.items() if span[0] < end_ms <= span[1]}
    compare("Stages outside the rack that end in the outage", inside, calm, cut)
    compare("With those that outlast it", inside | outlasting, calm, cut)
    compare("All stages outside the rack", spared, calm, cut)
    others = {stage["id"] for stage in calm["stages"]} - spared
    compare("Stages with a host in the rack", others, calm, cut)


if __name__ == "__main__":
    main()
