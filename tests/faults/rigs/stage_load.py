"""Six daemons on one core, and clients on the others that offer tiny stages at a fixed rate."""

import asyncio
import json
import multiprocessing
import os
import random
import resource
import time
from collections import Counter

from rig import new_id

FLOW_BYTES, CLIENTS, HOSTS = 16_000, 3, 6


def boot(c):
    """With `link.realtime`, as `init` writes it. It needs at least two cores."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    *others, last = sorted(os.sched_getaffinity(0))
    c.boot(
        lambda _, text: text.replace("realtime = false", "realtime = true"),
        preexec_fn=lambda: os.sched_setaffinity(0, [last]),
    )
    os.sched_setaffinity(0, others)


async def client(c, source, rate, seconds):
    idle, ends, began = [[] for _ in range(HOSTS)], Counter(), time.monotonic()

    async def call(host, method, route, body=b""):
        link = (
            idle[host].pop()
            if idle[host]
            else await asyncio.open_unix_connection(c.home(host) + "/api.sock")
        )
        link[1].write(
            f"{method} /v1/coflows/{route} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        head = await link[0].readuntil(b"\r\n\r\n")
        answer = json.loads(
            await link[0].readexactly(
                int(head.lower().split(b"content-length:")[1].split()[0])
            )
        )
        idle[host].append(link)
        return answer.get("code") or answer["state"]

    async def stage():
        front, receiver, *senders = random.sample(range(HOSTS), 4)
        coflow, flows = (
            new_id(),
            [{"from": it, "to": receiver, **source} for it in senders],
        )
        ends["under way"] += 1
        try:
            end = await call(
                front,
                "PUT",
                coflow + "?wait_ms=90000",
                json.dumps({"flows": flows}).encode(),
            )
            if end == "complete":
                await call(front, "DELETE", coflow)
        except (OSError, asyncio.IncompleteReadError):
            end = "disconnected"
        ends["under way"] -= 1
        ends[end] += time.monotonic() > began + seconds / 2

    due, stages = began, []
    while time.monotonic() < began + seconds:
        due += random.expovariate(rate)
        if due > time.monotonic() or len(stages) % 8 == 0:
            await asyncio.sleep(max(0, due - time.monotonic()))
        stages.append(asyncio.create_task(stage()))
    return ends.copy()


def offer(c, source, rate, seconds):
    """How the stages ended in the second half of the time, and how many were still under way."""
    forks = multiprocessing.get_context("fork")
    tallies = forks.SimpleQueue()

    def run():
        random.seed()
        tallies.put(
            asyncio.new_event_loop().run_until_complete(
                client(c, source, rate / CLIENTS, seconds)
            )
        )
        os._exit(0)

    for _ in range(CLIENTS):
        forks.Process(target=run, daemon=True).start()
    return sum((tallies.get() for _ in range(CLIENTS)), Counter())


def compare(c, declared, times, share=0.5):
    """Finds the peak with declared sizes, and offers `times` that. Gives the arguments of `finish`."""
    source = {"path": c.file("block", os.urandom(FLOW_BYTES))}
    sized = dict(source, bytes=FLOW_BYTES)
    peak = offer(c, sized, 700, 8)["complete"] / 4
    assert peak > 30, "the machine is too busy for this test"
    time.sleep(5)
    ends = offer(c, sized if declared else source, times * peak, 20)
    # A busy real-time daemon would keep a killed one from ending.
    for daemon in c.daemons.values():
        daemon.kill()
    useful = ends["complete"] / 10
    line = f"at {times} times the peak of {peak:.0f} stages a second, {useful:.0f} ended a second: {dict(ends)}"
    return useful > share * peak and ends["under way"] < 6 * peak, line
