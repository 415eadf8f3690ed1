#!/usr/bin/env python3
"""An independent coflow's batches all name one small receiver. With a spare, those that do not fit go there, and the
receiver still serves them all. With none, they wait in order for the room that a reader frees, and the status says so."""

import random

from pool import until
from rig import Cluster, finish, new_id

SMALL, SPARE, BATCHES, SIZE = 1, 2, 16, 5_000_000


def edit(host: int, text: str) -> str:
    limit = "[storage]\nmax_bytes = 40000000\n" if host == SMALL else "[storage]\n"
    return text.replace("[storage]\n", limit)


def stream(spares: list[int], is_declared: bool) -> str:
    url = c.submit(0, {"open": True, "independent": True, "spares": spares})[0]
    for number, path in enumerate(paths):
        flow = {"from": 0, "to": SMALL, "path": path}
        flow |= {"bytes": SIZE} if is_declared else {}
        answer = c.call(0, "PUT", f"{url}/batches/{number}", {"flows": [flow]})
        assert answer[0] == 200, answer
        if number == 0 and spares and not is_declared:
            # Of flows with no size, a full host keeps only those that it has saved.
            assert until(lambda: status(url)["flows_saved"], 20)
    return url


def is_read(url: str, number: int) -> bool:
    return c.call(SMALL, "GET", f"{url}/flows/{number}/0")[1] == data[number]


def status(url: str) -> dict:
    return c.call(0, "GET", url)[1]


def is_empty() -> bool:
    """The others have heard that it has room, too."""
    lists = [c.call(it, "GET", "/v1/hosts?available=true")[1] for it in range(4)]
    rooms = [it.get("room") for one in lists for it in one if it["host"] == SMALL]
    return c.call(SMALL, "GET", "/v1/host")[1]["stored_bytes"] == 0 and 0 not in rooms


with Cluster(4) as c:
    c.boot(edit)
    data = [random.randbytes(SIZE) for _ in range(BATCHES)]
    paths, steps = [c.file(new_id(), it) for it in data], {}
    for is_declared in (True, False):
        url = stream([SPARE], is_declared)
        c.call(0, "POST", url + "/seal?wait_ms=30000")
        moved = [it for it in status(url)["moved"] if it["from"] == SMALL]
        steps["overflows", is_declared] = 0 < sum(it["flows"] for it in moved) < BATCHES
        steps["is read", is_declared] = all(is_read(url, it) for it in range(BATCHES))
        c.call(0, "DELETE", url)
        until(is_empty, 20)

        url, full = stream([], is_declared), {"host": SMALL, "kind": "full"}
        steps["waits", is_declared] = until(
            lambda url=url: full in status(url).get("troubles", []), 20
        )
        steps["goes on", is_declared] = all(
            is_read(url, it) and c.call(0, "DELETE", f"{url}/batches/{it}")[0] == 200
            for it in range(BATCHES)
        )
        c.call(0, "DELETE", url)
        until(is_empty, 20)
finish(all(steps.values()), str(steps))
