#!/usr/bin/env python3
"""Times small stages under several programs, whose clusters run over loopback and take turns.

    scripts/stage_cost.py OLD NEW --dir /var/tmp

It prints a JSON line for each case and program. CPU and wake-ups are summed over the hosts, and
include the stage's read and release. Every flow is compared with its source, outside the time.
journal/targets-of-a-stage.md has the figures.
"""

import argparse
import json
import os
import random
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from stage_rate import CallError, new_id

POOL = random.Random(0).randbytes(64 << 20)
WAIT = "wait_ms=30000"
PAUSE_SECONDS = 0.002
SMALL_FLOW_BYTES = 16_000

# The calls that make a stage: a method, a route, whether it has the flows, and its other fields.
Calls = list[tuple[str, str, bool, dict[str, bool]]]
OPEN = ("PUT", "", False, {"open": True})
SEAL: tuple[str, str, bool, dict[str, bool]] = ("POST", f"/seal?{WAIT}", False, {})
FORMS: dict[str, Calls] = {
    "one-call": [("PUT", f"?{WAIT}", True, {})],
    "open-add-seal": [OPEN, ("PUT", "/batches/0", True, {}), SEAL],
    "add-seals": [OPEN, ("PUT", f"/batches/0?seal=true&{WAIT}", True, {})],
    "open-adds": [("PUT", "", True, {"open": True}), SEAL],
}


class Connection:
    """Speaks HTTP itself, since the client library would take longer than the daemons."""

    def __init__(self, path: Path):
        link = socket.socket(socket.AF_UNIX)
        link.connect(str(path))
        self.link, self.answers = link, link.makefile("rb")

    def call(self, method: str, route: str, fields: object = None) -> bytes:
        body = json.dumps(fields).encode() if fields else b""
        head = f"{method} {route} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}"
        self.link.sendall(head.encode() + b"\r\n\r\n" + body)
        status, length = int(self.answers.readline().split()[1]), None
        while line := self.answers.readline().strip():
            if line.startswith(b"content-length:"):
                length = int(line.split()[1])
        answer = self._chunks() if length is None else self.answers.read(length)
        if status >= 300:
            raise CallError(json.loads(answer)["code"])
        return answer

    def _chunks(self) -> bytes:
        chunks = []
        while length := int(self.answers.readline(), 16):
            chunks.append(self.answers.read(length))
            self.answers.readline()
        self.answers.readline()
        return b"".join(chunks)


class Clients:
    """A connection to each of a cluster's hosts."""

    def __init__(self, sockets: list[Path], pool: Path):
        self.hosts, self.pool = [Connection(it) for it in sockets], pool

    def flow(self, ends: tuple[int, int], offset: int, length: int) -> object:
        extent = {"path": str(self.pool), "offset": offset, "length": length}
        return {"from": ends[0], "to": ends[1], "extents": [extent]}

    def stage(
        self,
        calls: Calls,
        front: int,
        pairs: list[tuple[int, int]],
        length: int,
        pause: float = 0,
    ) -> float:
        """Returns the seconds until its verdict."""
        url = f"/v1/coflows/{new_id()}"
        offsets = [random.randrange(len(POOL) - length) for _ in pairs]
        flows = [self.flow(*it, length) for it in zip(pairs, offsets, strict=True)]
        began = time.monotonic()
        for method, route, has_flows, fields in calls:
            body = {**fields, "flows": flows} if has_flows else fields
            answer = self.hosts[front].call(method, url + route, body)
        seconds = time.monotonic() - began
        assert json.loads(answer)["state"] == "complete", answer
        for index, ((_, to), at) in enumerate(zip(pairs, offsets, strict=True)):
            got = self.hosts[to].call("GET", f"{url}/flows/0/{index}")
            assert got == POOL[at : at + length], f"{url} has wrong bytes"
        time.sleep(pause)
        self.hosts[front].call("DELETE", url)
        time.sleep(pause)
        return seconds


class Cluster:
    def __init__(
        self, stack: ExitStack, program: str, pool: Path, hosts: int, cores: list[int]
    ):
        home = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=pool.parent.parent))
        )
        network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        (home / "hosts").write_text(
            "".join(f"{network}.{it + 1}\n" for it in range(hosts))
        )
        init = [program, "init", "hosts", "--in-place", "--root", str(pool.parent)]
        init += ["--gbps", "10", "--mtu", "9000"]
        subprocess.run(init, cwd=home, check=True, stdout=subprocess.DEVNULL)
        homes = [home / f"cluster/host-{it}" for it in range(hosts)]
        self.program, self.pool, self.pids = program, pool, []
        self.sockets = [it / "api.sock" for it in homes]
        for config in (it / "tagflow.toml" for it in homes):
            config.write_text(
                config.read_text().replace("realtime = true", "realtime = false")
            )
            words = ["taskset", "-c", ",".join(map(str, cores)), program, "daemon"]
            daemon = subprocess.Popen(
                [*words, "--config", config], stderr=subprocess.DEVNULL
            )
            stack.callback(daemon.wait)
            stack.callback(daemon.kill)
            self.pids.append(daemon.pid)
        deadline = time.monotonic() + 60
        while not self._serves():
            assert time.monotonic() < deadline, f"{program} has not started"
            time.sleep(0.1)
        # A new cluster makes its sessions and records for a while.
        time.sleep(3)

    def _serves(self) -> bool:
        with suppress(OSError, CallError):
            self.connect().stage(FORMS["one-call"], 0, [(0, 1)], 1)
            return True
        return False

    def connect(self) -> Clients:
        return Clients(self.sockets, self.pool)

    def spent(self) -> Counter[str]:
        sums: Counter[str] = Counter()
        for pid, host in zip(self.pids, self.connect().hosts, strict=True):
            sums["cpu_us"] += time.clock_gettime_ns(~pid << 3 | 2) // 1000
            for stat in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                with suppress(OSError):
                    sums["wake_ups"] += int(stat.read_text().split()[2])
            for line in host.call("GET", "/metrics").splitlines():
                if b"syncs_total" in line and not line.startswith(b"#"):
                    sums["syncs"] += int(float(line.split()[-1]))
        return sums


# Makes some calls, and gives the seconds that each took.
Turn = Callable[[Cluster], list[float]]


def lone(calls: Calls, cluster: Cluster) -> list[float]:
    clients, pairs = cluster.connect(), [(0, 4), (0, 5), (1, 4), (1, 5)]
    return [clients.stage(calls, 0, pairs, 25_000, PAUSE_SECONDS) for _ in range(20)]


@contextmanager
def giants(cluster: Cluster) -> Iterator[None]:
    clients, is_over = cluster.connect(), threading.Event()

    def send() -> None:
        manifest = {"flows": [clients.flow((0, 4), 0, len(POOL))] * 8}
        while not is_over.is_set():
            url = f"/v1/coflows/{new_id()}"
            clients.hosts[0].call("PUT", f"{url}?{WAIT}", manifest)
            clients.hosts[0].call("DELETE", url)

    with ThreadPoolExecutor() as threads:
        sending = threads.submit(send)
        time.sleep(0.05)
        try:
            yield
        finally:
            is_over.set()
        sending.result()


def beside_giant(cluster: Cluster) -> list[float]:
    with giants(cluster):
        return lone(FORMS["one-call"], cluster)


def keep_busy(sockets: list[Path], pool: Path, until: float) -> list[float]:
    random.seed()
    clients, times = Clients(sockets, pool), []
    while time.monotonic() < until:
        front, to, *senders = random.sample(range(len(sockets)), 4)
        pairs = [(it, to) for it in senders]
        try:
            times.append(
                clients.stage(FORMS["one-call"], front, pairs, SMALL_FLOW_BYTES)
            )
        except CallError as error:
            assert str(error) == "overloaded", error
    return times


def flat_out(cores: list[int], cluster: Cluster) -> list[float]:
    until, count = time.monotonic() + 1, 32
    pin = partial(os.sched_setaffinity, 0, cores)
    with ProcessPoolExecutor(count, initializer=pin) as clients:
        work = partial(keep_busy, cluster.sockets, cluster.pool)
        return [it for times in clients.map(work, [until] * count) for it in times]


def read_small_flows(width: int, cluster: Cluster) -> list[float]:
    """One reducer after another reads its flows from all mappers."""
    clients, url, size = cluster.connect(), f"/v1/coflows/{new_id()}", SMALL_FLOW_BYTES
    starts = [random.randrange(len(POOL) - width * size) for _ in range(width)]
    senders = []
    for mapper, start in enumerate(starts):
        index = cluster.pool.with_name(f"index-{mapper}")
        index.write_bytes(
            b"".join(struct.pack(">Q", start + it * size) for it in range(width + 1))
        )
        senders.append(
            {"host": mapper % 4, "path": str(cluster.pool), "index": str(index)}
        )
    receivers = [{"host": 4 + it % 2} for it in range(width)]
    manifest = {"shuffles": [{"senders": senders, "receivers": receivers}]}
    answer = clients.hosts[0].call("PUT", f"{url}?{WAIT}", manifest)
    assert json.loads(answer)["state"] == "complete", answer
    times = []
    for reducer in range(width):
        ask = {"flows": [{"index": reducer, "count": width, "stride": width}]}
        began = time.monotonic()
        got = clients.hosts[4 + reducer % 2].call("POST", f"{url}/read", ask)
        times.append(time.monotonic() - began)
        wanted = (
            struct.pack(">IIQ", 0, mapper * width + reducer, size)
            + POOL[at : at + size]
            for mapper, at in enumerate(it + reducer * size for it in starts)
        )
        assert got == b"".join(wanted), f"{url} has wrong bytes"
    clients.hosts[0].call("DELETE", url)
    return times


def take_turns(clusters: list[Cluster], cases: dict[str, Turn], rounds: int) -> None:
    """The first round is not counted. A program that lacks a case's calls is left out of it."""
    runs = [(name, cluster) for name in cases for cluster in clusters]
    times: defaultdict[tuple[str, Cluster], list[float]] = defaultdict(list)
    costs: defaultdict[tuple[str, Cluster], Counter[str]] = defaultdict(Counter)
    for name, cluster in list(runs):
        try:
            cases[name](cluster)
        except CallError as error:
            assert str(error) in ("bad_request", "bad_manifest"), error
            runs.remove((name, cluster))
    for _ in range(rounds):
        for name, cluster in random.sample(runs, len(runs)):
            before = cluster.spent()
            times[name, cluster] += cases[name](cluster)
            costs[name, cluster].update(cluster.spent() - before)
    for name, cluster in runs:
        ms = sorted(1000 * it for it in times[name, cluster])
        line: dict[str, Any] = {
            "case": name,
            "program": cluster.program,
            "count": len(ms),
        }
        line["median_ms"] = round(statistics.median(ms), 2)
        line["mean_ms"] = round(statistics.mean(ms), 2)
        line["p90_ms"] = round(ms[len(ms) * 9 // 10], 2)
        # The others also move bytes that are not timed.
        if name not in ("giant", "reads"):
            line |= {
                key: round(it / len(ms), 1) for key, it in costs[name, cluster].items()
            }
        print(json.dumps(line), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=os.path.abspath)
    parser.add_argument("--dir", default="/var/tmp", help="where the stores go")
    every = [*FORMS, "giant", "reads", "rate"]
    parser.add_argument("--cases", nargs="+", default=every, choices=every)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument(
        "--width", type=int, default=200, help="mappers and reducers of `reads`"
    )
    plan = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    stages: dict[str, Turn] = {name: partial(lone, it) for name, it in FORMS.items()}
    # `rate` runs for a second in each round, on two cores.
    groups: list[tuple[dict[str, Turn], int, list[int], int]] = [
        (stages, 8, cores, plan.rounds),
        ({"giant": beside_giant}, 8, cores, plan.rounds),
        (
            {"reads": partial(read_small_flows, plan.width)},
            6,
            cores,
            1 + plan.rounds // 5,
        ),
        ({"rate": partial(flat_out, cores[2:] or cores)}, 6, cores[:2], plan.rounds),
    ]
    with tempfile.TemporaryDirectory(dir=plan.dir) as work:
        pool = Path(work, "in/pool")
        pool.parent.mkdir()
        with pool.open("wb") as file:
            file.write(POOL)
            os.fsync(file)
        for cases, hosts, own_cores, rounds in groups:
            if chosen := {name: it for name, it in cases.items() if name in plan.cases}:
                with ExitStack() as stack:
                    clusters = [
                        Cluster(stack, it, pool, hosts, own_cores)
                        for it in plan.programs
                    ]
                    take_turns(clusters, chosen, rounds)


if __name__ == "__main__":
    main()
