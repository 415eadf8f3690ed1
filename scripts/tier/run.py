"""One machine's part of a run: it submits the stages that its senders lead, and checks what its receivers get."""

import asyncio
import json
import os
import re
import struct
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime

from . import meters
from .machine import Machine, Refused
from .workload import Json, Stage, pool

SAMPLE_SECONDS = 0.1
# Clocks are compared in the seconds before the start, and after the end.
CLOCK_SECONDS = 4
FRAME = struct.Struct(">IIQ")


async def sleep_until(moment: float) -> None:
    await asyncio.sleep(moment - time.time())


@dataclass
class Run:
    machine: Machine
    stages: list[Stage]
    start_at: int

    def url(self, stage: Stage) -> str:
        return f"/v1/coflows/{stage.coflow(self.start_at)}"

    def led_here(self) -> list[Stage]:
        return [it for it in self.stages if it.senders[0] in self.machine.daemons]

    def index_path(self, stage: Stage, row: int) -> str:
        return f"{self.machine.root}/{self.start_at}/{stage.number}-{row}"

    def write_indexes(self) -> None:
        (self.machine.root / str(self.start_at)).mkdir()
        for stage in self.stages:
            for row, sender in enumerate(stage.senders):
                if sender in self.machine.daemons:
                    offsets = stage.offsets(row)
                    with open(self.index_path(stage, row), "wb") as file:
                        file.write(struct.pack(f">{len(offsets)}Q", *offsets))
        os.sync()

    def manifest(self, stage: Stage, numbers: list[int]) -> bytes:
        rows = [stage.offsets(row) for row in range(len(stage.senders))]
        ends = [sum(column) for column in zip(*rows)]
        senders = [
            {
                "host": numbers[sender],
                "path": f"{self.machine.root}/pool",
                "index": self.index_path(stage, row),
                "bytes": rows[row][-1] - rows[row][0],
            }
            for row, sender in enumerate(stage.senders)
        ]
        receivers = [
            {"host": numbers[receiver], "bytes": ends[column + 1] - ends[column]}
            for column, receiver in enumerate(stage.receivers)
        ]
        shuffle = {"senders": senders, "receivers": receivers}
        return json.dumps({"shuffles": [shuffle]}).encode()

    async def submit(self, stage: Stage, manifest: bytes, end: float) -> Json:
        """Repeats the call, as a client should, until it has a verdict or the run ends."""
        await sleep_until(self.start_at + stage.arrival_ms / 1000)
        daemon, called = self.machine.daemons[stage.senders[0]], time.time()
        outcome, refusals = "running", []
        while outcome == "running" and (left := end - time.time()) > 0:
            route = f"{self.url(stage)}?wait_ms={int(1000 * left)}"
            try:
                status = json.loads(await daemon.call("PUT", route, manifest))
                outcome = str(status.get("failure", status["state"]))
            except Refused as refusal:
                problem = json.loads(str(refusal))
                refusals.append(problem["message"])
                if problem["code"] not in ("unavailable", "overloaded"):
                    outcome = problem["code"]
                await asyncio.sleep(problem.get("retry_after_ms", 100) / 1000)
        return {
            "stage": stage.number,
            "called": called,
            "answered": time.time(),
            "outcome": outcome,
            "refusals": refusals,
        }

    async def counters(self) -> Counter[str]:
        totals: Counter[str] = Counter()
        for daemon in self.machine.daemons.values():
            page = (await daemon.call("GET", "/metrics")).decode()
            for name, value in re.findall(r"(?m)^tagflow_(\w+)_total (\S+)$", page):
                totals[name] += int(float(value) * (1000 if "seconds" in name else 1))
        return totals

    async def drive(self, seconds: float) -> Json:
        machine, end = self.machine, self.start_at + seconds
        first = next(it for it in machine.places if it.machine == 0)
        clock = first.address.rpartition(":")[0]
        if machine.number == 0:
            meters.serve_clock(clock)
        self.write_indexes()
        numbers = await machine.host_numbers()
        manifests = [(it, self.manifest(it, numbers)) for it in self.led_here()]
        pids = [(await it.get("/v1/host"))["pid"] for it in machine.daemons.values()]
        before, sync = await self.counters(), meters.sync_seconds(machine.home)
        if (late := time.time() - self.start_at + CLOCK_SECONDS) > 0:
            raise SystemExit(
                f"This machine was ready {late:.1f} s late, so the run is void. Choose a later start."
            )
        await sleep_until(self.start_at - CLOCK_SECONDS)
        clocks = [meters.compare_clock(clock)]
        calls = asyncio.gather(*(self.submit(*it, end) for it in manifests))
        await sleep_until(self.start_at - SAMPLE_SECONDS)
        samples = []
        while time.time() < end:
            samples.append(meters.sample(pids))
            await asyncio.sleep(SAMPLE_SECONDS)
        clocks.append(meters.compare_clock(clock))
        counters = await self.counters() - before
        await sleep_until(end + CLOCK_SECONDS)
        return {
            "machine": machine.number,
            "start_at": self.start_at,
            "cores": os.cpu_count(),
            "sync_seconds": sync,
            "clocks": clocks,
            "samples": samples,
            "counters": counters,
            "calls": await calls,
            "steps": self.steps(),
        }

    def steps(self) -> list[tuple[int, int, str, int]]:
        """The stage, the host, the step, and its microseconds from the start."""
        numbers = {it.coflow(self.start_at).hex: it.number for it in self.stages}
        steps: dict[tuple[int, int, str], int] = {}
        for host, daemon in self.machine.daemons.items():
            lines = (daemon.home / "log").read_text().splitlines()
            for line in lines:
                if '"step"' not in line:
                    continue
                event = json.loads(line)
                if event["coflow"] in numbers:
                    at = datetime.fromisoformat(event["timestamp"]).timestamp()
                    key = numbers[event["coflow"]], host, event["step"]
                    steps.setdefault(key, round(1e6 * (at - self.start_at)))
        return [(*key, micros) for key, micros in steps.items()]

    async def check(self) -> None:
        """Reads every flow that this machine has received, and compares every byte."""
        source, checked = pool(), 0
        for stage in self.stages:
            mine = [it for it in stage.receivers if it in self.machine.daemons]
            rows = [stage.offsets(row) for row in range(len(stage.senders)) if mine]
            for receiver in mine:
                column, stride = stage.receivers.index(receiver), len(stage.receivers)
                flows = {"index": column, "count": len(rows), "stride": stride}
                got = await self.machine.daemons[receiver].call(
                    "POST",
                    f"{self.url(stage)}/read",
                    json.dumps({"flows": [flows]}).encode(),
                )
                wanted = b"".join(
                    FRAME.pack(0, row * stride + column, at[column + 1] - at[column])
                    + source[at[column] : at[column + 1]]
                    for row, at in enumerate(rows)
                )
                if got != wanted:
                    status = await self.machine.daemons[receiver].get(self.url(stage))
                    raise RuntimeError(f"{receiver} lacks the right bytes of {status}")
                checked += len(got) - FRAME.size * len(rows)
        print(f"{checked} bytes are right")

    async def release(self) -> None:
        for stage in self.led_here():
            await self.machine.daemons[stage.senders[0]].call("DELETE", self.url(stage))
