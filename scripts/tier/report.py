"""Tables of where a run's time went, from the records of all its machines."""

import bisect
import gzip
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .machine import Place
from .meters import TOTALS
from .workload import Json, Stage

PHASES = ("Asked", "Shared", "Opened", "Saved", "Reported", "Answered")
WIDTHS = ((1, 8), (9, 100), (101, 1000), (1001, 100_000))


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def table(head: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    def line(cells: Iterable[object]) -> str:
        texts = (f"{it:,.1f}" if isinstance(it, float) else str(it) for it in cells)
        return f"| {' | '.join(texts)} |"

    names = list(head)
    print("", line(names), "|---" * len(names) + "|", *map(line, rows), sep="\n")


def common_ms(record: Json, moment: float) -> float:
    """Milliseconds from the start by the first machine's clock, for a time on this record's machine."""
    (early, first, _), (late, last, _) = record["clocks"]
    offset = first + (last - first) * (moment - early) / (late - early)
    return float(1000 * (moment + offset - record["start_at"]))


@dataclass
class Report:
    places: list[Place]
    stages: list[Stage]
    paths: list[Path]
    machine_gbps: float

    def __post_init__(self) -> None:
        records = (json.loads(gzip.decompress(it.read_bytes())) for it in self.paths)
        self.records: dict[int, Json] = {it["machine"]: it for it in records}
        self.calls: dict[int, Json] = {}
        # For each stage and phase, each host's milliseconds from the stage's arrival.
        self.times: dict[tuple[int, str], dict[int, float]] = defaultdict(dict)
        self.arrivals: dict[int, float] = {}
        for record in self.records.values():
            for call in record["calls"]:
                stage = self.stages[call["stage"]]
                arrival = record["start_at"] + stage.arrival_ms / 1000
                self.calls[stage.number] = call
                self.arrivals[stage.number] = common_ms(record, arrival)
                took = 1000 * (call["answered"] - arrival)
                self.times[stage.number, "Answered"][stage.senders[0]] = took
        self.unheard = len(self.stages) - len(self.calls)
        self.stages = [it for it in self.stages if it.number in self.calls]
        for record in self.records.values():
            for number, host, step, micros in record["steps"]:
                if number in self.calls:
                    at = common_ms(record, record["start_at"] + micros / 1e6)
                    self.times[number, step][host] = at - self.arrivals[number]
        all_ = self.records.values()
        self.trip_ms: float = 1000 * statistics.median(
            it["clocks"][0][2] for it in all_
        )
        self.sync_ms: float = 1000 * statistics.median(
            it["sync_seconds"] for it in all_
        )

    def took_ms(self, stage: Stage) -> float:
        return self.times[stage.number, "Answered"][stage.senders[0]]

    def limit_ms(self, stage: Stage) -> float:
        """Four hops, two syncs, and the busiest machine's bytes on an idle link."""
        loads: Counter[tuple[int, bool]] = Counter()
        for host, total in zip(stage.receivers, stage.totals):
            loads[self.places[host].machine, True] += total
        for host, weight in zip(stage.senders, stage.weights):
            share = sum(stage.totals) * weight // stage.weight
            loads[self.places[host].machine, False] += share
        wire_ms = max(loads.values()) * 8 / self.machine_gbps / 1e6
        return 2 * self.trip_ms + 2 * self.sync_ms + wire_ms

    def classes(self) -> Iterator[tuple[str, list[Stage]]]:
        for low, high in WIDTHS:
            if stages := [it for it in self.stages if low <= len(it.senders) <= high]:
                widths = [len(it.senders) for it in stages]
                yield f"{min(widths)} to {max(widths)} senders", stages

    def totals(self) -> Iterator[list[object]]:
        for name, stages in [*self.classes(), ("All", self.stages)]:
            took = [self.took_ms(it) for it in stages]
            mean, limit = (
                statistics.mean(took),
                statistics.mean(map(self.limit_ms, stages)),
            )
            spread = [quantile(took, share) for share in (0.5, 0.99)]
            yield [name, len(stages), mean, *spread, limit, mean / limit]

    def phases(self) -> Iterator[list[object]]:
        for name, stages in self.classes():
            for phase in PHASES:
                hosts = [self.times[it.number, phase].values() for it in stages]
                if marks := [
                    [quantile(times, share) for share in (0.5, 0.9, 1)]
                    for times in hosts
                    if times
                ]:
                    typical = [quantile(column, 0.5) for column in zip(*marks)]
                    yield [
                        name,
                        phase,
                        *typical,
                        quantile((it[2] for it in marks), 0.99),
                    ]

    def use(self, machine: int, until_ms: float) -> list[float]:
        """In percent: the daemons', all else's, stolen and idle cores, then the time with a thread waiting
        for a core, the disk's busy time and the link's use."""
        record = self.records[machine]
        times = [common_ms(record, sample[0]) for sample in record["samples"]]
        last = min(bisect.bisect(times, until_ms), len(times) - 1)
        first = max(0, min(bisect.bisect(times, min(self.arrivals.values())), last) - 1)
        seconds, *grown = (
            late - early
            for early, late in zip(record["samples"][first], record["samples"][last])
        )
        rate = {name: 100 * it / seconds for name, it in zip(TOTALS, grown)}
        daemons, busy, stolen = (rate[it] / record["cores"] for it in TOTALS[:3])
        link = max(rate["bytes_in"], rate["bytes_out"]) * 8 / self.machine_gbps / 1e9
        cores = [daemons, busy - daemons, stolen, 100 - busy - stolen]
        return [*cores, rate["queued"], rate["disk"], link]

    def print(self) -> None:
        outcomes = Counter(call["outcome"] for call in self.calls.values())
        refusals = Counter(
            it for call in self.calls.values() for it in call["refusals"]
        )
        flows = sum(len(it.senders) * len(it.receivers) for it in self.stages)
        gigabytes = sum(sum(it.totals) for it in self.stages) / 1e9
        print(f"{flows:,} flows and {gigabytes:.1f} GB: {dict(outcomes)}")
        print(f"{self.unheard} more stages were led by machines that gave no record")
        print(f"Refusals: {refusals.most_common(3)}")
        print(
            f"A round trip takes {self.trip_ms:.2f} ms, and a sync {self.sync_ms:.2f}"
        )
        head = ["Stages", "Count", "Mean, ms", "Median", "p99", "Limit", "Mean over it"]
        table(head, self.totals())
        head = ["Stages", "Phase", "Half, ms", "90%", "Last", "Last, p99"]
        table(head, self.phases())

        saved: dict[int, float] = defaultdict(float)
        for stage in self.stages:
            for host, ms in self.times[stage.number, "Saved"].items():
                saved[host] = max(saved[host], self.arrivals[stage.number] + ms)
        until_ms = quantile(saved.values() or [float("inf")], 0.9)
        uses = ("Daemons, %", "Other", "Stolen", "Idle", "Queued", "Disk", "Link")
        rows: list[list[object]] = []
        for name, is_stable in (("Receivers", True), ("Senders", False)):
            machines = {it.machine for it in self.places if it.is_stable == is_stable}
            shares = [
                self.use(machine, until_ms) for machine in machines & set(self.records)
            ]
            rows.append([name, *map(statistics.mean, zip(*shares))])
            rows.append(["The busiest", *min(shares, key=lambda it: it[3])])
        table((f"Machines, to {until_ms:,.0f} ms", *uses), rows)
        table(
            ("Last to save", "Stages", "Its bytes over the mean", *uses),
            self.last(until_ms),
        )
        counters: Counter[str] = sum(
            (Counter(it["counters"]) for it in self.records.values()), Counter()
        )
        print(
            "", ", ".join(f"{name} {it:,}" for name, it in counters.items()), sep="\n"
        )

    def last(self, until_ms: float) -> Iterator[list[object]]:
        """The receivers that most often ended a stage of several, or a lone stage's last five."""
        loads: dict[int, list[float]] = defaultdict(list)
        for stage in self.stages:
            times = self.times[stage.number, "Saved"]
            order = sorted(times, key=times.__getitem__, reverse=True)
            for host in order[: 5 if len(self.stages) == 1 else len(order) > 8]:
                total = stage.totals[stage.receivers.index(host)]
                loads[host].append(total / statistics.mean(stage.totals))
        for host in sorted(loads, key=lambda it: -len(loads[it]))[:5]:
            use = self.use(self.places[host].machine, until_ms)
            yield [host, len(loads[host]), statistics.mean(loads[host]), *use]
