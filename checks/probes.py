"""Two experiments on an idle cluster, for the promises that a busy one hides."""

import time

from .client import Client
from .faults import Cluster
from .record import Call, Fault
from .sources import POOL_BYTES
from .stories import Story


def send(client: Client, root: str, size: int) -> Story:
    """Starts one flow from host 0 to host 1."""
    story = Story(client, root, "probe")
    extent = {"path": story.make.path(0, "pool"), "offset": 0, "length": size // 4}
    story.submit({"flows": [{"from": 0, "to": 1, "extents": [extent] * 4}]})
    return story


def resume(cluster: Cluster, client: Client, root: str, victim: int) -> None:
    """Restarts the sender (0) or the receiver (1) halfway through a flow."""
    size = 2 * POOL_BYTES

    def counters(moment: str) -> dict[str, int]:
        call = client.settle(
            Call("host", 1, tag=f"resume {victim} {size} {moment}"), roam=False
        )
        return dict(call.answer["counters"])

    before = counters("start")["bytes_saved"]
    story = send(client, root, size)
    while (
        counters("kill")["bytes_saved"] - before < size // 2
        and time.time() < client.give_up
    ):
        time.sleep(0.05)
    start = time.time()
    cluster("restart", victim)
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
