"""One machine's part of a run: it submits the stages that its senders lead, and checks what its receivers get."""

import asyncio
import json
import os
import re
import signal
import struct
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from math import inf

from . import meters
from .losses import Losses
from .machine import Daemon, Machine, Refused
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
    losses: Losses
    numbers: list[int] = field(default_factory=list)

    def url(self, stage: Stage) -> str:
        return f"/v1/coflows/{stage.coflow(self.start_at)}"

    def led_here(self) -> list[Stage]:
        return [it for it in self.stages if it.senders[0] in self.machine.daemons]

    def index_path(self, stage: Stage, row: int) -> str:
        return f"{self.machine.root}/{self.start_at}/{stage.number}-{row}"

    def write_indexes(self) -> None:
        (self.machine.root / str(self.start_at)).mkdir(exist_ok=True)
        for stage in self.stages:
            for row, sender in enumerate(stage.senders):
                if sender in self.machine.daemons:
                    offsets = stage.offsets(row)
                    with open(self.index_path(stage, row), "wb") as file:
                        file.write(struct.pack(f">{len(offsets)}Q", *offsets))
        os.sync()

    def manifest(self, stage: Stage, has_spares: bool) -> bytes:
        rows = [stage.offsets(row) for row in range(len(stage.senders))]
        ends = [sum(column) for column in zip(*rows)]
        senders = [
            {
                "host": self.numbers[self.losses.named(stage, sender)],
                "path": f"{self.machine.root}/pool",
                "index": self.index_path(stage, row),
                "bytes": rows[row][-1] - rows[row][0],
            }
            for row, sender in enumerate(stage.senders)
        ]
        receivers = [
            {"host": self.numbers[receiver], "bytes": ends[column + 1] - ends[column]}
            for column, receiver in enumerate(stage.receivers)
        ]
        shuffle = {"senders": senders, "receivers": receivers}
        spares = {"spares": "stable"} if has_spares else {}
        return json.dumps({"shuffles": [shuffle], **spares}).encode()

    async def submit(self, stage: Stage, manifest: bytes, end: float) -> Json:
        """Repeats its call and reroutes lost senders, as a client should, until it has a verdict or the run ends."""
        await sleep_until(self.start_at + stage.arrival_ms / 1000)
        daemon, called = self.machine.daemons[self.losses.client(stage)], time.time()
        outcome, refusals, known = "running", [], set[str]()
        route, body, answer = self.url(stage), manifest, Json()
        while outcome == "running" and (left := end - time.time()) > 0:
            query = f"?wait_ms={int(1000 * left)}"
            if self.losses.at_ms:
                query += "&until=trouble" + "&known=" * bool(known) + ",".join(known)
            try:
                method = "PUT" if body else "GET"
                answer = json.loads(await daemon.call(method, route + query, body))
                outcome = str(answer.get("failure", answer["state"]))
                route, body = self.url(stage), b""
            except Refused as refusal:
                answer = json.loads(str(refusal))
                if answer["code"] == "decided":
                    route, body = self.url(stage), b""
                elif answer["code"] not in ("unavailable", "overloaded"):
                    outcome = answer["code"]
                elif not answer.get("troubles"):
                    refusals.append(answer["message"])
                    await asyncio.sleep(answer.get("retry_after_ms", 100) / 1000)
            if moves := self.moves(answer.get("troubles", []), known):
                route = f"{self.url(stage)}/reroutes/{len(known)}"
                body = json.dumps({"senders": moves}).encode()
        return {
            "stage": stage.number,
            "called": called,
            "answered": time.time(),
            "outcome": outcome,
            "refusals": refusals,
            "moved": [
                [self.numbers.index(it["from"]), it["why"], it["flows"]]
                for it in answer.get("moved", [])
            ],
        }

    def moves(self, troubles: list[Json], known: set[str]) -> list[Json]:
        """Only a sender that is to be killed has a stand-in."""
        moves = []
        for trouble in troubles:
            name, old = f"{trouble['kind']}:{trouble['host']}", trouble["host"]
            host = self.numbers.index(old)
            is_sender = not self.machine.places[host].is_stable
            if name not in known and is_sender and host in self.losses.at_ms:
                to = self.numbers[self.losses.stand_in(host)]
                moves.append({"from": old, "to": to})
            known.add(name)
        return moves

    async def kill(self, host: int, pid: int) -> None:
        await sleep_until(self.start_at + self.losses.at_ms[host] / 1000)
        os.kill(pid, signal.SIGKILL)

    def survivors(self) -> list[Daemon]:
        daemons = self.machine.daemons.items()
        return [it for host, it in daemons if host not in self.losses.at_ms]

    async def counters(self) -> Counter[str]:
        totals: Counter[str] = Counter()
        for daemon in self.survivors():
            page = (await daemon.call("GET", "/metrics")).decode()
            for name, value in re.findall(r"(?m)^tagflow_(\w+)_total (\S+)$", page):
                totals[name] += int(float(value) * (1000 if "seconds" in name else 1))
        return totals

    async def drive(self, seconds: float, has_spares: bool) -> Json:
        machine, end = self.machine, self.start_at + seconds
        hosts = {it.machine: it.address.rpartition(":")[0] for it in machine.places}
        clock = hosts[0]
        meters.serve_clock(hosts[machine.number])
        self.write_indexes()
        self.numbers = await machine.host_numbers()
        manifests = [(it, self.manifest(it, has_spares)) for it in self.led_here()]
        pids = [(await it.get("/v1/host"))["pid"] for it in self.survivors()]
        kills = [
            self.kill(host, (await it.get("/v1/host"))["pid"])
            for host, it in machine.daemons.items()
            if host in self.losses.at_ms
        ]
        before, sync = await self.counters(), meters.sync_seconds(machine.home)
        await sleep_until(self.start_at - CLOCK_SECONDS)
        killing = asyncio.gather(*kills)
        clocks = [await asyncio.to_thread(meters.compare_clock, clock)]
        calls = asyncio.gather(*(self.submit(*it, end) for it in manifests))
        await sleep_until(self.start_at - SAMPLE_SECONDS)
        samples = []
        # Clients on the senders' machines would hold the probes up.
        receiving = sorted({it.machine for it in machine.places if it.is_stable})
        probes = asyncio.gather(
            *(
                asyncio.to_thread(meters.silences, hosts[receiving[at - 1]], end)
                for at, number in enumerate(receiving)
                if number == machine.number
            )
        )
        while time.time() < end:
            samples.append(meters.sample(pids))
            await asyncio.sleep(SAMPLE_SECONDS)
        clocks.append(meters.compare_clock(clock))
        counters = await self.counters() - before
        await asyncio.gather(sleep_until(end + CLOCK_SECONDS), killing)
        return {
            "machine": machine.number,
            "start_at": self.start_at,
            "cores": os.cpu_count(),
            "sync_seconds": sync,
            "clocks": clocks,
            "samples": samples,
            "silences": [it for gaps in await probes for it in gaps],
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
        source, checked, faults = pool(), 0, []
        for stage in self.stages:
            # A receiver that dies after a verdict takes the only copies with it.
            mine = [
                it
                for it in stage.receivers
                if it in self.machine.daemons
                and self.losses.at_ms.get(it, -inf) <= stage.arrival_ms
            ]
            rows = [stage.offsets(row) for row in range(len(stage.senders)) if mine]
            for receiver in mine:
                column, stride = stage.receivers.index(receiver), len(stage.receivers)
                flows = {"index": column, "count": len(rows), "stride": stride}
                got = await self.read(stage, receiver, flows)
                wanted = b"".join(
                    FRAME.pack(0, row * stride + column, at[column + 1] - at[column])
                    + source[at[column] : at[column + 1]]
                    for row, at in enumerate(rows)
                )
                if got == wanted:
                    checked += len(got) - FRAME.size * len(rows)
                else:
                    faults.append(f"stage {stage.number} on {receiver}: {got[:300]!r}")
        print(f"{checked} bytes are right")
        if faults:
            raise SystemExit(f"{len(faults)} reads failed, such as {faults[0]}")

    async def read(self, stage: Stage, receiver: int, flows: Json) -> bytes:
        """The frames, or else the refusal."""
        daemon, route = self.machine.daemons[receiver], f"{self.url(stage)}/read"
        if receiver in self.losses.at_ms:
            daemon, route = self.survivors()[0], f"{route}?anywhere=true"
        try:
            return await daemon.call(
                "POST", route, json.dumps({"flows": [flows]}).encode()
            )
        except Refused as refusal:
            return str(refusal).encode()

    async def release(self) -> None:
        for stage in self.led_here():
            await self.machine.daemons[self.losses.client(stage)].call(
                "DELETE", self.url(stage)
            )
