#!/usr/bin/env python3
# Needs a quiet machine
"""A burst of stages takes slow hosts about as long as the same stages do when they come a few at a time.

20 senders share a tenth of a core, and 400 healthy hosts have the other cores. 200 small stages come ten at a time,
each at a host of its own choice, and then 200 come at once. All must complete or be refused, the second lot within 1.2 times the
time that as many took in the first, and within 90 s. Two receivers of each stage are read back.

With `--receivers` the slow hosts receive. With `--short-timeout` the host timeout is 15 s.
"""

import asyncio
import contextlib
import os
import random
import socket
import subprocess
import sys
import time
from collections import Counter

from rig import finish, new_id
from rigs.crowd import Fleet, code

HEALTHY, SLOW, STAGES, MARGIN = range(400), range(400, 420), 200, 1.2
PATIENCE = 90
# It takes 9 ms of every 10 from one core, as a busy neighbour would.
THIEF = """
import os, sys, time
os.sched_setaffinity(0, [int(sys.argv[1])])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
end = time.time() + 600
while (now := time.time()) < end:
    while time.time() < now + 0.009:
        pass
    time.sleep(0.001)
"""


def sockets(c):
    """The MiB that wait in the slow hosts' sockets, and the datagrams that those have dropped."""
    theirs = {socket.inet_aton(c.address(it))[::-1].hex().upper() for it in SLOW}
    rows = [it.split() for it in open("/proc/net/udp")]
    rows = [it for it in rows if it[1].split(":")[0] in theirs]
    queued = sum(int(it[4].split(":")[1], 16) for it in rows)
    return queued >> 20, sum(int(it[-1]) for it in rows)


async def read_back(c, *which):
    """Asks again after `unavailable`, as clients do. The time for that counts."""
    while (end := await c.verify(*which)).startswith("unavailable"):
        await asyncio.sleep(1)
    return end


async def stage(c):
    senders, receivers = SLOW, random.sample(HEALTHY, 2)
    if "--receivers" in sys.argv:
        senders, receivers = receivers, senders
    manifest, rows = c.shuffle(senders, receivers, 1000, final=True)
    url, front = "/v1/coflows/" + new_id(), random.choice(HEALTHY)
    ends = {code(await c.decide(front, url, manifest, 1000))}
    if ends == {"complete"}:
        read = random.sample(range(len(receivers)), 2)
        ends = {await read_back(c, url, receivers[r], r, rows) for r in read}
    await c.ask(front, "DELETE", url)
    return ", ".join(ends)


async def run(c, at_once, patience):
    """How long the stages took, and how they ended."""
    before = [await c.counters(it) for it in (SLOW, HEALTHY)]
    gate, ends = asyncio.Semaphore(at_once), Counter()

    async def take_turn():
        async with gate:
            ends.update([await stage(c)])

    began = time.time()
    tasks = [asyncio.create_task(take_turn()) for _ in range(STAGES)]
    while tasks and time.time() < began + patience:
        _, tasks = await asyncio.wait(tasks, timeout=10)
        took, (queued, dropped) = time.time() - began, sockets(c)
        print(f"{took:.0f} s: {dict(ends)}, {queued} MiB queued, {dropped} dropped")
    for name, hosts, old in zip(("slow", "healthy"), (SLOW, HEALTHY), before):
        new = await c.counters(hosts) - old
        words = ("control", "handshakes", "coflows")
        print(name, {k: v for k, v in new.items() if k.startswith(words)})
    return took, dict(ends)


async def main(c):
    # The slow hosts have all their sessions before the core is taken away.
    manifest = c.shuffle(SLOW, HEALTHY, 100)[0]
    assert code(await c.decide(0, "/v1/coflows/" + new_id(), manifest)) == "complete"
    await asyncio.sleep(1)
    *others, last = sorted(os.sched_getaffinity(0))
    for host, daemon in c.daemons.items():
        for thread in os.listdir(f"/proc/{daemon.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), [last] if host in SLOW else others)
    os.sched_setaffinity(0, others)
    thief = subprocess.Popen([sys.executable, "-c", THIEF, str(last)])  # noqa: ASYNC220
    usual, first = await run(c, 10, 250)
    took, second = await run(c, STAGES, 1.5 * usual)
    assert thief.poll() is None, "the core was not taken"
    thief.kill()
    for daemon in c.daemons.values():
        daemon.kill()
    done = [it.get("ok", 0) for it in (first, second)]
    has_ended = done[0] == done[1] + second.get("overloaded", 0) == STAGES
    return has_ended and took <= min(MARGIN * usual * done[1] / STAGES, PATIENCE), (
        f"ten at a time gave {first} in {usual:.0f} s, and all at once {second} in {took:.0f} s"
    )


with Fleet(len(HEALTHY)) as c:
    c.timeout_ms = 15_000 if "--short-timeout" in sys.argv else 60_000
    c.boot(gbps=0.4)
    c.join(len(SLOW), 0.4)
    result = asyncio.run(main(c))
finish(*result)
