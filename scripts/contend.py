#!/usr/bin/env python3
"""Times one large stage on real daemons while other clients keep sending small ones.

It starts a local cluster for each scene, checks every byte, and prints a table. The other
clients have a process of their own, or Python's lock would add to the time.
"""

import argparse
import multiprocessing
import os
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Event
from pathlib import Path
from statistics import mean

from tagflow import Client, Extent, Flow, new_id

Routes = list[tuple[int, int]]
ONE: Routes = [(0, 1)]
MESH: Routes = [(a, b) for a in range(4) for b in range(4) if a != b]
TOKENS = {"large": "large-0123456789", "small": "small-0123456789"}


@dataclass
class Scene:
    name: str
    large: Routes
    # Each is a client that always has one stage under way.
    small: list[Routes]
    # The large stage's size over a small one's.
    pieces: int = 100
    weights: tuple[int, int] | None = None
    priority: int = 0
    policy: str = "fifo-tiers"
    # The share of its usual size that the large stage has.
    part: float = 1.0
    # Two racks of four, whose links to the core are as fast as one host's.
    racks: bool = False
    # Between short stages. After a second, lower priorities have their whole window again.
    pause_s: float = 0.1


DOWNLINK = [[(2, 1)], [(3, 1)]]
UPLINK = [[(0, 2)], [(0, 3)]]
ACROSS: Routes = [(0, 4)]
CORE = [[(1, 5)], [(2, 6)]]
SCENES = [
    Scene("alone", ONE, []),
    Scene("mesh alone", MESH, []),
    Scene("two small clients, fair", ONE, DOWNLINK, 10, policy="fair"),
    Scene("two small clients", ONE, DOWNLINK, 10),
    Scene("core, fair", ACROSS, CORE, 10, policy="fair", racks=True),
    Scene("core", ACROSS, CORE, 10, racks=True),
    Scene("urgent on the core", ACROSS, CORE, 10, priority=1, racks=True),
    Scene("1:1 on the core", ACROSS, 4 * CORE, weights=(1, 1), racks=True),
    Scene("1:1 on the core, 40 ms", ACROSS, 4 * CORE, 50, weights=(1, 1), racks=True),
    Scene("3:1 on the core", ACROSS, 4 * CORE, weights=(3, 1), racks=True),
    Scene("1:1 on a downlink", ONE, 4 * DOWNLINK, weights=(1, 1)),
    Scene("1:1 on an uplink", ONE, 4 * UPLINK, weights=(1, 1)),
    Scene("1:1 in a mesh", MESH, 8 * [MESH], weights=(1, 1)),
    Scene("3:1 in a mesh", MESH, 8 * [MESH], weights=(3, 1)),
    Scene("1:3 in a mesh", MESH, 8 * [MESH], weights=(1, 3)),
    Scene("urgent on a downlink", ONE, 4 * DOWNLINK, priority=1),
    Scene("urgent on an uplink", ONE, 4 * UPLINK, priority=1),
    Scene("urgent in a mesh", MESH, 8 * [MESH], priority=1),
    Scene("a tenth alone", MESH, [], part=0.1),
    Scene("a tenth, urgent", MESH, 8 * [MESH], priority=1, part=0.1),
    Scene("a hundredth alone", MESH, [], part=0.01),
    Scene("a hundredth, urgent", MESH, 8 * [MESH], priority=1, part=0.01),
    Scene("a hundredth on a link, alone", ONE, [], part=0.01),
    Scene("a hundredth on a link, urgent", ONE, 8 * [MESH], priority=1, part=0.01),
    Scene("the same, rarely", ONE, 8 * [MESH], priority=1, part=0.01, pause_s=1.1),
    Scene("a thousandth alone", MESH, [], part=0.001),
    Scene("a thousandth, urgent", MESH, 8 * [MESH], priority=1, part=0.001),
]
# A stage that is not of the usual size is timed so often in each run.
REPEATS = 20
# What a stage of the usual size takes of a link.
POOL_SECONDS = 2


@contextmanager
def cluster(plan: argparse.Namespace, scene: Scene) -> Iterator[list[Path]]:
    """Gives the hosts' sockets."""
    command = [plan.tagflow, "cluster", "--name", f"contend-{os.getpid()}"]
    weights = [f", weight = {weight}" for weight in scene.weights or ()] or ["", ""]
    tenants = ", ".join(
        f'{{name = "{name}", token = "{token}", max_priority = 1{weight}}}'
        for (name, token), weight in zip(TOKENS.items(), weights, strict=True)
    )
    options = [f"--link-gbps={plan.gbps}", f"--policy={scene.policy}"]
    options += [f"--root={plan.pool.parent}", f"--set=tenants=[{tenants}]"]
    options += ["--hosts=8", "--rack-hosts=4"] if scene.racks else []
    subprocess.check_output([*command, "start", *options])
    try:
        hosts = range(8 if scene.racks else 4)
        asks = ([*command, "socket", str(host)] for host in hosts)
        yield [Path(subprocess.check_output(ask, text=True).strip()) for ask in asks]
    finally:
        subprocess.check_output([*command, "stop"])


class Tenant:
    def __init__(self, name: str, pool: Path, sockets: list[Path]) -> None:
        self.path, self.pool = pool, pool.read_bytes()
        self.clients = [Client(socket, token=TOKENS[name]) for socket in sockets]

    def move(
        self, routes: Routes, part: float, priority: int = 0
    ) -> tuple[float, Callable[[], None]]:
        """Gives a stage's time, and a function that checks and releases it."""
        clients, pool = self.clients, self.pool
        each = int(part * len(pool)) // sum(to == routes[0][1] for _, to in routes)
        starts = [random.randint(0, len(pool) - each) for _ in routes]
        flows = [
            Flow(a, b, extents=[Extent(self.path, start, each)], bytes=each)
            for (a, b), start in zip(routes, starts, strict=True)
        ]
        coflow, began = new_id(), time.monotonic()
        clients[0].submit(coflow, flows, priority=priority)
        clients[0].wait(coflow)

        def check() -> None:
            for index, ((_, to), start) in enumerate(zip(routes, starts, strict=True)):
                if clients[to].read(coflow, index) != pool[start : start + each]:
                    raise RuntimeError(f"flow {index} of {coflow} is wrong")
            clients[0].release(coflow)

        return time.monotonic() - began, check


def crowd(
    pool: Path,
    scene: Scene,
    sockets: list[Path],
    over: Event,
    report: "SimpleQueue[list[float]]",
) -> None:
    """Reports when each stage ended."""
    tenant = Tenant("small", pool, sockets)
    ends: list[float] = []

    def keep_busy(routes: Routes) -> None:
        checks = []
        while not over.is_set():
            checks.append(checkers.submit(tenant.move(routes, 1 / scene.pieces)[1]))
            ends.append(time.monotonic())
        for check in checks:
            check.result()

    try:
        with ThreadPoolExecutor(4) as checkers, ThreadPoolExecutor(16) as threads:
            list(threads.map(keep_busy, scene.small))
    finally:
        report.put(ends)


def run(
    plan: argparse.Namespace, scene: Scene, sockets: list[Path]
) -> tuple[float, float]:
    """Gives the stage's time, and the share of a link that the others had meanwhile."""
    tenant, times = Tenant("large", plan.pool, sockets), []
    over = multiprocessing.Event()
    report: SimpleQueue[list[float]] = multiprocessing.SimpleQueue()
    others = multiprocessing.Process(
        target=crowd, args=(plan.pool, scene, sockets, over, report)
    )
    others.start()
    try:
        time.sleep(1)
        for _ in range(1 if scene.part == 1 else REPEATS):
            took, check = tenant.move(scene.large, scene.part, scene.priority)
            times.append(took)
            ended = time.monotonic()
            check()
            time.sleep(scene.pause_s)
    finally:
        over.set()
        ends = report.get()
        others.join()
    if others.exitcode:
        raise RuntimeError("the other clients failed")
    pieces = sum(ended - took < end < ended for end in ends)
    return mean(times), pieces / scene.pieces * POOL_SECONDS / took


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tagflow", default="target/release/tagflow")
    parser.add_argument("--gbps", type=float, default=0.1, help="each link (0.1)")
    parser.add_argument("--runs", type=int, default=3, help="of each scene (3)")
    parser.add_argument("--only", default="", help="a pattern for the scenes' names")
    plan = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        # A token may send only what every user can read.
        Path(folder).chmod(0o755)
        plan.pool = Path(folder).resolve() / "pool"
        plan.pool.write_bytes(os.urandom(int(plan.gbps * 125e6 * POOL_SECONDS)))
        for scene in (scene for scene in SCENES if re.search(plan.only, scene.name)):
            with cluster(plan, scene) as sockets:
                runs = sorted(run(plan, scene, sockets) for _ in range(plan.runs))
            cells = [f"{took:7.4f} s" for took, _ in runs]
            if scene.weights:
                cells += ["others:", *(f"{share:.0%}" for _, share in runs)]
            print(f"{scene.name:30}", *cells, flush=True)


if __name__ == "__main__":
    main()
