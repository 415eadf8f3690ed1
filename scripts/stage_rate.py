#!/usr/bin/env python3
"""Offers small stages to running daemons at a fixed rate, and prints a JSON line for each period.

A stage has two flows of 16 kB among four hosts. It is waited for, read, checked and released, and
one that is refused is not offered again. At the end a sample of the IDs must still be complete, or
expired. docs/performance/fleet.md has the figures.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import socket
import struct
import time
import uuid
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from multiprocessing.queues import Queue
from pathlib import Path

POOL = random.Random(0).randbytes(1_000_000)
FLOW_BYTES = 16_000
SAMPLED_SHARE = 0.001


class CallError(Exception):
    """Holds the code of a daemon's error."""


@dataclass
class Tally:
    """The seconds that stages took, by how they ended, and some IDs with their times of release."""

    times: defaultdict[str, list[float]] = field(
        default_factory=lambda: defaultdict(list)
    )
    sample: dict[str, float] = field(default_factory=dict)


class Host:
    """Speaks HTTP itself, since the client library would take more CPU than the daemons."""

    def __init__(self, path: str):
        self.path = path
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def call(self, method: str, route: str, body: bytes = b"") -> bytes:
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        link = (
            self.idle.pop()
            if self.idle
            else await asyncio.open_unix_connection(self.path)
        )
        reader, writer = link
        request = f"{method} /v1/coflows/{route} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}"
        writer.write(request.encode() + b"\r\n\r\n" + body)
        head = await reader.readuntil(b"\r\n\r\n")
        answer = await reader.readexactly(
            int(head.split(b"content-length:")[1].split()[0])
        )
        self.idle.append(link)
        if int(head.split()[1]) >= 300:
            raise CallError(json.loads(answer)["code"])
        return answer

    def resident_mib(self) -> int:
        with socket.socket(socket.AF_UNIX) as link:
            link.connect(self.path)
            peer = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        status = Path(f"/proc/{struct.unpack('3i', peer)[0]}/status").read_text()
        return int(status.split("VmRSS:")[1].split()[0]) // 1024


def new_id() -> str:
    millis = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


class Client:
    def __init__(self, plan: argparse.Namespace):
        self.plan = plan
        self.hosts = [Host(path) for path in plan.sockets]
        self.tally = Tally()

    async def run_stage(self, coflow: str) -> str:
        front, receiver, *senders = random.sample(range(len(self.hosts)), 4)
        offsets = [random.randrange(len(POOL) - FLOW_BYTES) for _ in senders]
        extent = {"path": str(self.plan.pool), "length": FLOW_BYTES}
        flows = [
            {"from": sender, "to": receiver, "extents": [{**extent, "offset": offset}]}
            for sender, offset in zip(senders, offsets, strict=True)
        ]
        manifest = json.dumps({"flows": flows}).encode()
        status = json.loads(
            await self.hosts[front].call("PUT", f"{coflow}?wait_ms=90000", manifest)
        )
        if status["state"] == "complete":
            for index, offset in enumerate(offsets):
                got = await self.hosts[receiver].call(
                    "GET", f"{coflow}/flows/0/{index}"
                )
                assert got == POOL[offset : offset + FLOW_BYTES], (
                    f"{coflow} has wrong bytes"
                )
        await self.hosts[front].call("DELETE", coflow)
        return str(status["state"])

    async def time_stage(self) -> None:
        coflow, began = new_id(), time.monotonic()
        try:
            end = await self.run_stage(coflow)
        except CallError as error:
            end = str(error)
        except (ConnectionError, asyncio.IncompleteReadError):
            end = "disconnected"
        self.tally.times[end].append(time.monotonic() - began)
        if end == "complete" and random.random() < SAMPLED_SHARE:
            self.tally.sample[coflow] = time.monotonic()

    async def offer(self, tallies: "Queue[Tally]") -> None:
        began = due = time.monotonic()
        async with asyncio.TaskGroup() as stages:
            for period in range(1, self.plan.periods + 1):
                while due < began + period * self.plan.period:
                    due += random.expovariate(self.plan.rate / self.plan.clients)
                    if due > time.monotonic():
                        await asyncio.sleep(due - time.monotonic())
                    stages.create_task(self.time_stage())
                tallies.put(self.tally)
                self.tally = Tally()


def run_client(plan: argparse.Namespace, tallies: "Queue[Tally]") -> None:
    random.seed()
    asyncio.run(Client(plan).offer(tallies))


def summary(times: list[float]) -> dict[str, float]:
    times = sorted(1000 * it for it in times)
    marks = {
        "median_ms": len(times) // 2,
        "p99_ms": len(times) * 99 // 100,
        "worst_ms": -1,
    }
    return {
        "count": len(times),
        **{name: round(times[at], 1) for name, at in marks.items()},
    }


async def check_sample(host: Host, sample: dict[str, float]) -> None:
    ends: Counter[str] = Counter()
    ages = []
    for coflow, released in sample.items():
        try:
            ends[json.loads(await host.call("GET", coflow))["state"]] += 1
        except CallError as error:
            ends[str(error)] += 1
            ages.append(round(time.monotonic() - released))
    print(json.dumps({"sample": ends, "youngest_expired_s": min(ages, default=None)}))
    assert set(ends) <= {"complete", "expired"}, "a verdict has changed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "sockets", nargs="+", help="the API sockets of hosts 0, 1, 2 and so on"
    )
    parser.add_argument(
        "--pool", type=Path, default=Path.cwd() / "pool", help="a file to send from"
    )
    parser.add_argument("--rate", type=float, default=1000, help="stages a second")
    parser.add_argument("--period", type=float, default=60, help="seconds")
    parser.add_argument("--periods", type=int, default=75)
    parser.add_argument("--clients", type=int, default=3, help="processes")
    plan = parser.parse_args()
    plan.pool.write_bytes(POOL)
    hosts = [Host(path) for path in plan.sockets]
    tallies: Queue[Tally] = multiprocessing.Queue()
    for _ in range(plan.clients):
        multiprocessing.Process(
            target=run_client, args=(plan, tallies), daemon=True
        ).start()
    total = Tally()
    for period in range(1, plan.periods + 1):
        total.times.clear()
        for _ in range(plan.clients):
            tally = tallies.get(timeout=plan.period + 20)
            total.sample.update(tally.sample)
            for end, times in tally.times.items():
                total.times[end] += times
        ends = {end: summary(times) for end, times in total.times.items()}
        memory = [host.resident_mib() for host in hosts]
        print(
            json.dumps({"seconds": period * plan.period, **ends, "mib": memory}),
            flush=True,
        )
    asyncio.run(check_sample(hosts[0], total.sample))


if __name__ == "__main__":
    main()
