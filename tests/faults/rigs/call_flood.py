"""Thousands of connections that repeat one call at host 0, beside a large coflow that it sends."""

import asyncio
import multiprocessing
import os
import random
import resource
import time
from collections import Counter

CONNECTIONS, SECONDS, WARMING = 2_000, 12, 4
BULK_MIB = 400


def boot(c):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    c.boot(lambda _, text: text.replace("realtime = false", "realtime = true"))


async def repeat(c, next_call):
    times, began = [], time.monotonic()

    async def connection():
        await asyncio.sleep(2 * random.random())
        reader, writer = await asyncio.open_unix_connection(c.home(0) + "/api.sock")
        while True:
            line, body = next_call()
            times.append(call := [time.monotonic(), began + SECONDS, "unanswered"])
            head = f"{line} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write((head + body).encode())
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            call[1:] = time.monotonic(), head.split()[1].decode()
            if call[2] == "429":
                await asyncio.sleep(0.2)

    tasks = [asyncio.create_task(connection()) for _ in range(CONNECTIONS)]
    await asyncio.wait(tasks, timeout=SECONDS)
    late = [it for it in times if it[1] > began + WARMING]
    return max(it[1] - it[0] for it in late), dict(Counter(it[2] for it in late))


def compare(c, next_call):
    """`next_call` gives a method with its route, and a body. Returns the arguments of `finish`."""
    path = c.file("bulk", os.urandom(1 << 20) * BULK_MIB)

    def bulk():
        began = time.monotonic()
        url = c.submit(1, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]
        assert c.outcome(1, url, 120) == "complete"
        return time.monotonic() - began

    alone, forks = bulk(), multiprocessing.get_context("fork")
    results = forks.Queue()
    flood = lambda: results.put(asyncio.run(repeat(c, next_call)))
    forks.Process(target=flood, daemon=True).start()
    time.sleep(WARMING)
    beside, (longest, codes) = bulk(), results.get(timeout=120)
    line = f"a large coflow took {alone:.1f} s alone and {beside:.1f} s in the flood, whose calls took up to {longest:.1f} s: {codes}"
    return alone > 0.8 * beside and longest < 1, line
