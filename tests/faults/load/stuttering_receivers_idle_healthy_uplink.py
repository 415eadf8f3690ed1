#!/usr/bin/env python3
# Needs a quiet machine
"""Receivers that stutter do not hold up a stage that they are not in.

Host 0 has a long flow to a healthy host, which could fill its link. It also sends short stages, worth a quarter of
the link, to 24 hosts that are each paused for half of the time. Offers to those must not stand in the way of others.
"""

import asyncio
import os
import random
import time

from rig import finish, new_id
from rigs.crowd import CONTROL, Cores, Fleet

STABLE, STUTTERING, GBPS, SECONDS = 8, 24, 0.4, 20


async def short_stages(c, hosts):
    async def stage():
        manifest = c.shuffle([0], random.sample(hosts, 12), 100_000, final=True)[0]
        url = "/v1/coflows/" + new_id()
        await c.decide(random.randrange(2, STABLE), url, manifest)
        await c.ask(2, "DELETE", url)

    async with asyncio.TaskGroup() as stages:
        for _ in range(10 * (SECONDS + 10)):
            stages.create_task(stage())
            await asyncio.sleep(0.1)


async def main(c):
    hosts, path = list(range(STABLE, c.count)), c.file("long", b"")
    os.truncate(path, 2 << 30)
    flow = {"from": 0, "to": 1, "path": path, "bytes": 2 << 30, "final": True}
    answer = await c.ask(2, "PUT", "/v1/coflows/" + new_id(), {"flows": [flow]})
    assert answer[0] == 200, answer
    tasks = [asyncio.create_task(short_stages(c, hosts))]
    for host in [] if CONTROL else hosts:
        period = random.uniform(1, 2)
        tasks.append(asyncio.create_task(c.stutter([host], period, SECONDS + 10)))
    await asyncio.sleep(3)
    shares, cores = [], Cores()
    had, since = (await c.counters([0]))["bytes_sent"], time.time()
    for _ in range(SECONDS):
        await asyncio.sleep(1)
        sent, now = (await c.counters([0]))["bytes_sent"], time.time()
        shares.append((sent - had) / (now - since) / (GBPS * 125e6))
        had, since = sent, now
    idle, mean = cores.idle(), sum(shares) / SECONDS
    for task in tasks:
        task.cancel()
    return mean > 0.7, (
        f"with a flow to a healthy host waiting, host 0 used {mean:.0%} of its link, and "
        f"{min(shares):.0%} in its worst second; the cores were {idle:.0%} idle"
    )


with Fleet(STABLE) as c:
    c.boot(gbps=GBPS)
    c.join(STUTTERING, gbps=GBPS)
    result = asyncio.run(main(c))
finish(*result)
