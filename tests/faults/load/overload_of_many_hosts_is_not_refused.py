#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""A cluster that cannot keep up refuses new coflows, and those that it has taken still end.

The daemons share one core, and the client has another. For 35 s it offers small stages at a few times the rate
that they can end, spread over all hosts. The control offers the same stages at one host.
"""

import asyncio
import contextlib
import os
import random
import time
from collections import Counter

from rig import finish, new_id
from rigs.crowd import CONTROL, Fleet, code

HOSTS, RATE, SECONDS, PATIENCE = 60, 300, 35, 35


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
    # By stage: when it began, when it ended, and how.
    stages, began = [], time.time()

    async def stage():
        hosts, url = random.sample(range(HOSTS), 7), "/v1/coflows/" + new_id()
        front = 0 if CONTROL else hosts[6]
        manifest = c.shuffle(hosts[:3], hosts[3:6], 10_000)[0]
        stages.append(record := [time.time() - began, None, "under way"])
        end = "unavailable"
        while end in ("unavailable", "running"):
            answer = await c.ask(front, "PUT", url + "?wait_ms=600000", manifest)
            end = code(answer[1])
        record[1:] = time.time() - began, end
        if end == "complete":
            await c.ask(front, "DELETE", url)

    tasks = []
    for number in range(RATE * SECONDS):
        await asyncio.sleep(began + number / RATE - time.time())
        tasks.append(asyncio.create_task(stage()))
    await asyncio.wait(tasks, timeout=PATIENCE)
    for at in range(0, SECONDS + PATIENCE, 10):
        ends = Counter(it[2] for it in stages if it[1] and at <= it[1] < at + 10)
        left = sum(it[0] < at + 10 <= (it[1] or 1e9) for it in stages)
        print(f"{at} to {at + 10} s: {dict(ends)}, and then {left} under way")
    late = [it for it in stages if it[0] > SECONDS / 2]
    refused = sum(it[2] == "overloaded" and it[1] < it[0] + 5 for it in late) / len(
        late
    )
    left = sum(it[2] not in ("complete", "overloaded") for it in stages)
    for daemon in c.daemons.values():
        daemon.kill()
    return left == 0, (
        f"in the overload's second half {refused:.0%} of the stages were refused; {PATIENCE} s after its end, "
        f"{left} of {len(stages)} had neither completed nor been refused"
    )


with Fleet(HOSTS) as c:
    c.boot(gbps=1)
    result = asyncio.run(main(c))
finish(*result)
