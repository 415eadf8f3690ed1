#!/usr/bin/env python3
# Needs a quiet machine
"""The links of a wide stage do not idle while its senders have their shares.

The senders have just joined. The first datagram with a share is lost on its way to a tenth of them, and comes again
within milliseconds. One receiver is paused, so the admission comes late, as it does from a busy steward.
The other receivers should not wait for that. The control lets the hosts run for twice the host timeout first.
With `--restart` those senders have been restarted, so they cannot know that no earlier boot had the share.
"""

import asyncio
import signal
import subprocess
import sys
import time

from rig import finish, new_id
from rigs.crowd import CONTROL, Cores, Fleet, code

RECEIVERS, SENDERS, TIMEOUT_S = 12, 100, 15
# A handshake's datagrams are shorter than a share's.
LOSS = """table ip loss {
    set hit { type ipv4_addr; flags dynamic; }
    chain in {
        type filter hook input priority 0;
        ip saddr %s ip daddr { %s } ip daddr != @hit udp length > 300 add @hit { ip daddr } drop
    }
}"""


def lose_first_shares(c, steward, senders):
    rule = LOSS % (c.address(steward), ",".join(map(c.address, senders)))
    subprocess.run(["nft", "-f", "-"], input=rule.encode(), check=True)


async def main(c):
    receivers, senders = list(range(RECEIVERS)), list(range(RECEIVERS, c.count))
    *healthy, paused = receivers
    # The first stage makes the sessions for the data, from another steward.
    manifest, rows = c.shuffle(senders, receivers, 10_000)
    assert code(await c.decide(0, "/v1/coflows/" + new_id(), manifest)) == "complete"
    for host in senders[:-1:10] if "--restart" in sys.argv else []:
        c.daemons[host].kill()
        c.daemons[host].wait()
        c.launch(host)
        c.await_health(host)
    await asyncio.sleep(2 * TIMEOUT_S + 1 if CONTROL else 2)
    steward, url = senders[-1], "/v1/coflows/" + new_id()
    lose_first_shares(c, steward, senders[:-1:10])
    c.signal([paused], signal.SIGSTOP)
    had, began = (await c.counters(healthy))["bytes_received"], time.time()
    goal = had + sum(row[-2] - row[0] for row in rows)
    stage = asyncio.create_task(c.decide(steward, url, manifest))
    moved_at, gap, cores, idle = began, 0, Cores(), 0
    while had < goal and time.time() < began + 30:
        await asyncio.sleep(0.02)
        if (now := (await c.counters(healthy))["bytes_received"]) > had:
            share = cores.idle()
            gap, idle = max((gap, idle), (time.time() - moved_at, share))
            had, moved_at = now, time.time()
    took = time.time() - began
    c.signal([paused], signal.SIGCONT)
    assert code(await stage) == "complete"
    for r, host in enumerate(receivers):
        assert await c.verify(url, host, r, rows) == "ok"
    return gap < 0.4, (
        f"the healthy receivers had all their bytes after {took:.2f} s, and all their links stood "
        f"still for {gap:.2f} s, beside cores that were {idle:.0%} idle"
    )


with Fleet(RECEIVERS) as c:
    c.timeout_ms = 1000 * TIMEOUT_S
    c.boot(gbps=0.04)
    c.join(SENDERS, gbps=0.04)
    result = asyncio.run(main(c))
finish(*result)
