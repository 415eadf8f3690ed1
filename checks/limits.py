"""One tenant takes all that it can of each limit of a small cluster, and another then does its work."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .client import Client, new_id
from .faults import Cluster
from .record import SMALL_LIMITS, Call, Json, Recorder
from .stories import together


class Tenant:
    def __init__(self, name: str, apis: list[str], recorder: Recorder, root: Path):
        self.name, self.client = name, Client(apis, recorder, token(name))
        self.flow = {"from": 0, "to": 1, "path": f"{root}/h0/small"}

    def call(self, limit: str, op: str, coflow: str, request: Json) -> Call:
        tag, host = f"limit {limit} {self.name}", int(op == "read")
        return self.client.once(Call(op, host, coflow, request=request, tag=tag))

    def work(self, limit: str) -> None:
        coflow = new_id()
        self.call(limit, "submit", coflow, {"flows": [self.flow]})
        self.call(limit, "read", coflow, {"index": 0, "offset": 0})
        self.call(limit, "release", coflow, {})

    def hoard(self, limit: str, flows: int, release: bool = False) -> list[str]:
        """Submits coflows until one is refused."""
        held: list[str] = []
        while len(held) * flows <= SMALL_LIMITS[limit]:
            coflow = new_id()
            if self.call(limit, "submit", coflow, {"flows": [self.flow] * flows}).code:
                break
            held.append(coflow)
            if release:
                self.release([coflow])
        return held

    def release(self, coflows: list[str]) -> None:
        for coflow in coflows:
            self.call("none", "release", coflow, {})

    def wait_in_crowds(self, meanwhile: Callable[[], None]) -> None:
        coflow, limit = new_id(), "max_calls"
        self.call("none", "submit", coflow, {"open": True})
        calls: list[Call] = []

        def wait() -> None:
            calls.append(self.call(limit, "long_wait", coflow, {}))

        def end_the_waits() -> None:
            # The calls that fit go on waiting, so all that end are refusals.
            until = time.time() + 10
            while len(calls) < SMALL_LIMITS[limit] // 2 and time.time() < until:
                time.sleep(0.05)
            time.sleep(0.5)
            meanwhile()
            self.release([coflow])

        together(end_the_waits, *[wait] * (SMALL_LIMITS[limit] * 3 // 2))


def token(tenant: str) -> str:
    return f"the-token-of-{tenant}"


def exhaust(cluster: Cluster, recorder: Recorder, data: Path, root: Path) -> None:
    names = ["greedy", "modest"]
    tenants = ",".join(f'{{name="{name}", token="{token(name)}"}}' for name in names)
    flags = [f"--set=limits.{name}={limit}" for name, limit in SMALL_LIMITS.items()]
    flags += [f"--set=tenants=[{tenants}]", f"--root={root}", f"--data-root={data}"]
    cluster("start", "--hosts=2", *flags)
    try:
        apis = [cluster("socket", host) for host in (0, 1)]
        greedy, modest = (Tenant(name, apis, recorder, root) for name in names)
        for limit, flows in ("max_coflows", 1), ("max_host_flows", 60):
            held = greedy.hoard(limit, flows)
            modest.work(limit)
            greedy.release(held)
        greedy.wait_in_crowds(partial(modest.work, "max_calls"))
        # Records outlast their release, so these come last.
        greedy.hoard("max_records", 1, release=True)
        modest.work("max_records")
    finally:
        cluster("stop")
