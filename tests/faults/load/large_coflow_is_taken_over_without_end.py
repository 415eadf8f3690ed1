#!/usr/bin/env python3
# Needs a quiet machine
"""One restart of a member costs a large coflow only time, and leaves other stages alone.

The coflow has 2,400,000 listed flows, all saved. If its steward cut the whole log into shares in one step, it would
answer nobody meanwhile. A keeper would take over, do the same, and be replaced in its turn.
With `--reroute` there is no fault, and the owner moves one receiver instead.
"""

import asyncio
import json
import sys
import time

from rig import finish, new_id
from rigs.crowd import CONTROL, POOL, Cores, Fleet, code
from rigs.stress import mib

HOSTS, BATCHES, FLOWS, PATIENCE = 12, 24, 100_000, 60


def receiver(flow):
    return (flow // HOSTS + flow + 1) % HOSTS


def manifest(c):
    flows = [
        {
            "from": flow % HOSTS,
            "to": receiver(flow),
            "extents": [{"path": c.pool, "offset": 7 * flow, "length": 20}],
            "final": True,
        }
        for flow in range(FLOWS)
    ]
    return json.dumps({"flows": flows}, separators=(",", ":")).encode()


async def small_stages(c, times):
    async def stage(number):
        front, *ends = ((number + it) % HOSTS for it in range(3))
        began, url = time.time(), "/v1/coflows/" + new_id()
        await c.decide(front, url, c.shuffle(ends[:1], ends[1:], 1000)[0])
        times.append(time.time() - began)

    async with asyncio.TaskGroup() as stages:
        for number in range(2 * PATIENCE):
            stages.create_task(stage(number))
            await asyncio.sleep(0.5)


async def main(c):
    url, batch = "/v1/coflows/" + new_id(), manifest(c)
    status = (await c.ask(0, "PUT", url, {"open": True}))[1]
    for number in range(BATCHES):
        status = (await c.ask(0, "PUT", f"{url}/batches/{number}", batch))[1]
        assert code(status) == "open", status
    while status["flows_saved"] < BATCHES * FLOWS:
        await asyncio.sleep(0.5)
        status = (await c.ask(0, "GET", url))[1]
    if "--reroute" in sys.argv:
        moves = {"receivers": [{"from": 3, "to": 4}]}
        c.reroute = asyncio.create_task(c.ask(0, "PUT", url + "/reroutes/0", moves))
    elif not CONTROL:
        c.kill(3)
        c.launch(3)
    began, cores, times = time.time(), Cores(), []
    await asyncio.sleep(5)
    others = asyncio.create_task(small_stages(c, times))
    end = "no answer"
    while end not in ("complete", "failed") and time.time() < began + PATIENCE:
        seal = asyncio.create_task(c.ask(1, "POST", url + "/seal?wait_ms=5000"))
        await asyncio.wait([seal], timeout=began + PATIENCE - time.time())
        if seal.done():
            status = seal.result()[1]
            end = status.get("state") or status["code"]
    others.cancel()
    if end == "complete":
        data = (await c.ask(receiver(99), "GET", url + "/flows/5/99"))[1]
        assert data == POOL[7 * 99 : 7 * 99 + 20]
    peak = max(mib(c, host, "VmHWM") for host in c.daemons)
    return end == "complete", (
        f"after {time.time() - began:.0f} s the coflow is {end}, with {status.get('flows_saved')} of "
        f"{BATCHES * FLOWS} flows counted as saved; small stages took up to {max(times, default=0):.1f} s, "
        f"a daemon had {peak:.0f} MiB, and the cores were {cores.idle():.0%} idle"
    )


with Fleet(HOSTS) as c:
    c.boot(gbps=25)
    result = asyncio.run(main(c))
finish(*result)
