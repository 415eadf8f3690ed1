"""Experiments on an idle cluster, for the promises that a busy one hides."""

import os
import time
from collections.abc import Callable
from functools import partial

from .client import Client
from .faults import Cluster, Faults
from .record import RATIONED, TROUBLE_S, Call, Fault, Json
from .sources import POOL_BYTES
from .stories import LONG_LEASE, Story, together


def long_flow(root: str, size: int) -> Json:
    count = max(4, size // POOL_BYTES)
    extent = {"path": f"{root}/h0/pool", "offset": 0, "length": size // count}
    return {"from": 0, "to": 1, "extents": [extent] * count}


def send(
    client: Client,
    root: str,
    size: int,
    lease_ms: int = 3_600_000,
    fields: Json | None = None,
) -> Story:
    """Starts one flow from host 0 to host 1, with these further `fields`."""
    story = Story(client, root, "probe")
    # The upgrade check sends this to the first release, which had no labels.
    story.terms = {}
    flow = long_flow(root, size) | (fields or {})
    story.submit({"flows": [flow], "lease_ms": lease_ms})
    return story


def resumed_bytes(gbps: float) -> int:
    return 2 * POOL_BYTES * min(max(round(10 * gbps), 1), 32)


def resume(
    restart: Callable[[], object],
    client: Client,
    root: str,
    victim: int,
    gbps: float,
    fields: Json | None = None,
) -> None:
    """Restarts the sender (0) or the receiver (1) halfway through a flow."""
    size = resumed_bytes(gbps)

    def counters(moment: str) -> dict[str, int]:
        call = client.settle(
            Call("host", 1, tag=f"resume {victim} {size} {moment}"), roam=False
        )
        return dict(call.answer["counters"])

    before = counters("start")["bytes_saved"]
    story = send(client, root, size, fields=fields)
    while (
        counters("kill")["bytes_saved"] - before < size // 2
        and time.time() < client.give_up
    ):
        time.sleep(0.05)
    start = time.time()
    restart()
    client.recorder.write("fault", Fault("down", [victim], start, time.time(), "kill"))
    story.wait()
    counters("end")
    story.finish()


def crowd(client: Client, root: str) -> None:
    """Watches a link's queue while twelve coflows wait for it."""
    stories = [send(client, root, POOL_BYTES // 2) for _ in range(12)]
    while client.once(Call("host", 1, tag="crowd")).answer.get("downlink"):
        if time.time() > client.give_up:
            break
        time.sleep(0.1)
    for story in stories:
        story.wait()
        story.finish()


def flood(client: Client, root: str, gbps: float, seconds: float) -> None:
    """Watches a link that a stream of coflows keeps full, while others of the lowest priority wait."""
    end, senders = time.time() + seconds, [host for host in client.hosts if host != 1]

    def start(sender: int, link_seconds: float, priority: int) -> Story:
        story = Story(client, root, "probe")
        size = min(int(link_seconds * gbps * 1e9 / 8), 2 * POOL_BYTES) // 2
        extent = {"path": story.make.path(sender, "pool"), "offset": 0, "length": size}
        flow = {"from": sender, "to": 1, "extents": [extent] * 2}
        story.submit({"flows": [flow], "priority": priority, **LONG_LEASE})
        return story

    def stream(sender: int) -> None:
        while time.time() < end:
            story = start(sender, 0.1, 0)
            story.wait()
            client.ask("release", story.id)

    def watch() -> None:
        time.sleep(0.3)
        waiting = [start(sender, 1, -3) for sender in senders[:4]]
        while time.time() < end:
            client.once(Call("host", 1, tag="flood"))
            time.sleep(0.1)
        for story in waiting:
            client.ask("release", story.id)

    together(watch, *[partial(stream, sender) for sender in (senders * 6)[:6]])


def read_once(story: Story, tag: str, stall: float = 0) -> None:
    request = {"index": 0, "offset": 0}
    call = Call("read", 1, story.id, 0, request, tag=tag, stall=stall, asked=[[0, 0]])
    story.client.once(call, 5.0)


def slow_reader(client: Client, root: str) -> None:
    """Stalls a read for more than two leases."""
    story = send(client, root, POOL_BYTES, lease_ms=2000)
    story.wait()
    read_once(story, "slow reader", stall=5)
    client.settle(Call("status", 1, story.id, tag="slow reader"))
    story.finish()


def lone_receiver(cluster: Cluster, client: Client, root: str) -> None:
    """Reads while every other host is paused."""
    story = send(client, root, 1 << 20)
    story.wait()
    time.sleep(0.3)
    start, others = time.time(), [host for host in client.hosts if host != 1]
    cluster("pause", *others)
    read_once(story, "lone receiver")
    cluster("resume", *others)
    client.recorder.write("fault", Fault("down", others, start, time.time(), "pause"))
    story.finish()


def touched_source(faults: Faults, client: Client, root: str) -> None:
    """Touches a source after the verdict, and takes the saved copy away."""
    story = send(client, root, 1 << 20)
    story.wait()
    os.utime(story.make.path(0, "pool"))
    faults.replace_disks([1], [1], "empty")
    faults.await_repair(1)
    story.finish()


def dead_receiver(cluster: Cluster, client: Client, root: str) -> None:
    """Pauses a receiver for good, once the load is over. No strain may be left to delay the verdict."""
    story, patient = Story(client, root, "probe"), partial(client.settle, roam=False)
    # A steward whose disk was given up restarts when it mends, and counts silence afresh.
    while patient(Call("health", 0)).http != 200 and time.time() < client.give_up:
        time.sleep(0.5)
    never = story.make.path(0, f"late-{int(time.time()) + 3600}")
    manifest = LONG_LEASE | {
        "flows": [{"from": 0, "to": 1, "path": never, "late": True}]
    }
    patient(Call("submit", 0, story.id, request=manifest))
    start = time.time()
    cluster("pause", 1)
    while time.time() < start + TROUBLE_S + 1:
        if client.once(Call("watch", 0, story.id, tag="trouble")).answer.get(
            "troubles"
        ):
            break
    while time.time() < client.give_up:
        call = patient(Call("wait", 0, story.id, tag="dead receiver"))
        if call.answer.get("state") != "running":
            break
    cluster("resume", 1)
    client.recorder.write("fault", Fault("down", [1], start, time.time(), "pause"))
    story.finish()


def fill_quota(cluster: Cluster, client: Client, root: str) -> None:
    """Sends twice a tenant's quota at once, with sizes left out or understated.

    It does so again as soon as the receiver has restarted.
    """

    def push(story: Story, sender: int, declared: dict[str, int]) -> None:
        flow = {"from": sender, "to": 1, "path": story.make.path(sender, "map")}
        story.submit({"flows": [flow | declared], "label": RATIONED, **LONG_LEASE})
        if story.admitted:
            story.wait()

    def wave() -> list[Story]:
        stories = [Story(client, root, "probe") for _ in range(16)]
        together(
            *[
                partial(
                    push, story, n % len(client.hosts), {"bytes": 1} if n % 3 else {}
                )
                for n, story in enumerate(stories)
            ]
        )
        return stories

    first, start = wave(), time.time()
    cluster("restart", 1)
    client.recorder.write("fault", Fault("down", [1], start, time.time(), "kill"))
    for story in first + wave():
        story.finish()
