"""From each stage's times to the figures of one system."""

import time
from dataclasses import dataclass, field
from statistics import mean
from typing import Any, NamedTuple

from faults import Fault
from workload import Stage

SMALL_SHARE = 0.25


class Reading(NamedTuple):
    """When a reader began and ended, and how long it computed."""

    began: float
    ended: float
    cpu_seconds: float

    @staticmethod
    def since(began: float, cpu: float) -> "Reading":
        return Reading(began, time.time(), time.process_time() - cpu)


@dataclass
class Outcome:
    """Times from the stage's scheduled arrival."""

    saved: float
    read: float | None = None
    reader: float = 0  # how much of `read` went on the harness's own reader
    failed: float | None = None  # when its first try failed, if it had to be moved to other hosts

    def add_readings(self, due: float, readings: list[Reading]) -> None:
        last = max(readings, key=lambda reading: reading.ended)
        self.read = last.ended - due
        self.reader = last.began - due - self.saved + last.cpu_seconds


@dataclass
class Result:
    outcomes: list[Outcome]
    cpu_seconds: float = 0
    resent_bytes: float = 0
    extras: dict[str, Any] = field(default_factory=dict)


def spread(prefix: str, times: list[float]) -> dict[str, float]:
    if not times:
        return {}
    times, count = sorted(times), len(times)
    figures = {"mean": mean(times), "p50": times[count // 2], "p99": times[count * 99 // 100], "max": times[-1]}
    return {f"{prefix}{name}_s": value for name, value in figures.items()}


def summarize(result: Result, stages: list[Stage], fault: Fault | None) -> dict[str, Any]:
    size = sum(stage.size for stage in stages)
    pairs = list(zip(stages, result.outcomes, strict=True))
    row: dict[str, Any] = spread("", [outcome.saved for outcome in result.outcomes])
    row |= {"cpu_s_per_gb": result.cpu_seconds / size * 1e9, "resent_share": result.resent_bytes / size}
    smallest = sorted(pairs, key=lambda pair: pair[0].size)[: int(len(pairs) * SMALL_SHARE) + 1]
    row |= spread("small_", [outcome.saved for _, outcome in smallest])
    row |= spread("read_", [outcome.read for outcome in result.outcomes if outcome.read is not None])
    if "read_mean_s" in row:
        row["reader_share"] = mean(outcome.reader for outcome in result.outcomes) / row["read_mean_s"]
    failures = [outcome.failed for outcome in result.outcomes if outcome.failed is not None]
    row |= {"failed_stages": len(failures), **spread("failed_", failures)}
    if fault:
        # Which stages count depends on the workload alone, so it is the same for every system.
        hit = [pair for pair in pairs if fault.at - 1 <= pair[0].arrival < fault.at + fault.seconds + 1]
        for name, involved in ("bystander", False), ("involved", True):
            times = [outcome.saved for stage, outcome in hit if stage.involves(fault.host) == involved]
            row |= {f"{name}_stages": len(times), **spread(f"{name}_", times)}
        row["fault"] = {"kind": fault.kind, "host": fault.host, "at_s": fault.at}
    return row | result.extras | {"stage_s": [round(outcome.saved, 5) for outcome in result.outcomes]}


def line(system: str, row: dict[str, Any]) -> str:
    """The whole run's figures, and only the mean and p99 of each group of stages."""
    shown = (key for key, value in row.items() if isinstance(value, float) and not key.endswith(("_p50_s", "_max_s")))
    return f"{system:11} " + "  ".join(f"{key} {row[key]:.4f}" for key in shown)


def line(system, r):
    g = lambda k: r.get(k, 0)
    return f"{system:24} mean {1e3*g('mean_s'):.1f} p50 {1e3*g('p50_s'):.1f} p99 {1e3*g('p99_s'):.0f} small {1e3*g('small_mean_s'):.1f}/{1e3*g('small_p50_s'):.1f}/{1e3*g('small_max_s'):.0f} cpu {g('cpu_s_per_gb'):.2f} lost {100*g('resent_share'):.2f} dup {g('counters') and g('counters').get('flow_duplicate_bytes_total',0)/max(1,g('counters').get('flow_received_bytes_total',1))*100:.2f} drop {g('drops') and sum(g('drops').values())} busy {g('busy_share_max'):.2f} st {g('steal_share'):.2f}" + (f" oth {1e3*g('others_mean_s'):.1f}" if g('others_mean_s') else "")
