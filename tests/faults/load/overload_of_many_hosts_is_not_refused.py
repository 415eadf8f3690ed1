#!/usr/bin/env python3
# Needs a quiet machine
"""A cluster that cannot keep up refuses new coflows, and those that it has taken still end.

Promise (docs/limits.md, "Overload"): 80% of the peak's useful work.

The daemons share one core, and the client has the others. It finds the peak, with 60 small stages under way. For 35 s
it then offers ten times that, spread over all hosts. All must have ended 10 s later.

--control offers the same stages at one host.
"""

import asyncio
import contextlib
import os
import random
import time
from collections import Counter

from rig import finish, new_id
from rigs.crowd import CONTROL, Fleet, code

HOSTS, TIMES, SECONDS, PATIENCE = 60, 10, 35, 10


async def stage(c, stages):
    hosts, url = random.sample(range(HOSTS), 7), "/v1/coflows/" + new_id()
    front = 0 if CONTROL else hosts[6]
    manifest = c.shuffle(hosts[:3], hosts[3:6], 10_000)[0]
    stages.append(record := [time.time(), 1e99, "under way"])
    end = "unavailable"
    while end in ("unavailable", "running"):
        end = code((await c.ask(front, "PUT", url + "?wait_ms=600000", manifest))[1])
    record[1:] = time.time(), end
    if end == "complete":
        await c.ask(front, "DELETE", url)


def ends(stages, since, seconds):
    return Counter(it[2] for it in stages if since <= it[1] < since + seconds)


async def find_peak(c):
    stages, began = [], time.time()

    async def one_by_one():
        while time.time() < began + 12:
            await stage(c, stages)

    await asyncio.gather(*(one_by_one() for _ in range(HOSTS)))
    return ends(stages, began + 2, 10)["complete"] / 10


async def main(c):
    # All hosts have their sessions before the cores are taken away.
    manifest = c.shuffle(range(HOSTS), range(HOSTS), 100)[0]
    assert code(await c.decide(0, "/v1/coflows/" + new_id(), manifest)) == "complete"
    *others, last = sorted(os.sched_getaffinity(0))
    for daemon in c.daemons.values():
        for thread in os.listdir(f"/proc/{daemon.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), [last])
    os.sched_setaffinity(0, others)
    peak = await find_peak(c)
    await asyncio.sleep(3)
    stages, tasks, began = [], [], time.time()
    for number in range(int(TIMES * peak * SECONDS)):
        await asyncio.sleep(began + number / (TIMES * peak) - time.time())
        tasks.append(asyncio.create_task(stage(c, stages)))
    seconds = time.time() - began
    await asyncio.wait(tasks, timeout=PATIENCE)
    for at in range(0, int(seconds) + PATIENCE, 5):
        left = sum(it[0] < began + at + 5 <= it[1] for it in stages)
        print(f"from {at} s: {dict(ends(stages, began + at, 5))}, {left} under way")
    useful = ends(stages, began + seconds / 2, seconds / 2)["complete"] / (seconds / 2)
    left = sum(it[2] not in ("complete", "overloaded") for it in stages)
    for daemon in c.daemons.values():
        daemon.kill()
    return left == 0 and useful >= 0.8 * peak, (
        f"{len(stages) / seconds:.0f} stages a second were offered, and {useful:.0f} ended, of a peak of {peak:.0f}; "
        f"{PATIENCE} s after the load, {left} had neither completed nor been refused"
    )


with Fleet(HOSTS) as c:
    c.boot(gbps=1)
    result = asyncio.run(main(c))
finish(*result)
