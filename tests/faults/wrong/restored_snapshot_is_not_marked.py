#!/usr/bin/env python3
"""storage.md: after `tagflow restore mark` a host waits like a copy, and a peer or `tagflow restore accept` ends that for good.

Two hosts keep their own directories, as after block snapshots. With one marked, a complete coflow must answer, also after a restart with the other
marked in its place. With both marked it must wait, also after a restart, until one of them is accepted while it runs."""

import time

from rig import Cluster, finish


def restart(*marked):
    for host in range(2):
        c.kill(host)
    for host in marked:
        c.restore("mark", host)
    for host in range(2):
        c.start(host)
    return c.outcome(0, url, 0)


with Cluster(2) as c:
    c.boot(lambda _, text: text.replace("timeout_ms = 20000", "timeout_ms = 3000"))
    url, _ = c.save(0, 1, 1_000)
    got = [restart(0)]
    time.sleep(0.5)
    got += [restart(1), restart(0, 1), restart()]
    c.restore("accept", 1)
    got.append(c.outcome(0, url, 0))
expected = ["complete", "complete", "unavailable", "unavailable", "complete"]
finish(got == expected, f"the coflow answers {got}")
