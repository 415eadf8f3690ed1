#!/usr/bin/env python3
"""A lost partition can never be read, because the reader of another partition took it to a host with no room.

Promise (clients/python/README.md): when a host is lost "afterwards, with one copy", "a reader has the partition sent
again from the maps' files". Only "if the lost host also ran a map" does the read raise `HostLostError`.

Steps: host 0 runs the maps, and stays up. Host 1 has room for its own partition, but not for two (with --drain, it
drains instead). Host 3 dies. Host 1's reducer reads its own partition. Then host 2, which has room, reads host 3's.
Expected: host 2 has it sent again, and reads it.
Came: the first read rerouted host 3's flows to host 1, where they are `blocked`. No later reader reroutes them, so
each waits for the host timeout (12 s here) and raises `HostLostError`.

--control leaves out the read of host 1's own partition.
"""

import sys

from rig import MIB, Cluster, finish
from rigs.shuffles import Job

DRAIN = "--drain" in sys.argv


def edit(host, text):
    if host == 1 and not DRAIN:
        text = text.replace("[storage]", f"[storage]\nmax_bytes = {100 * MIB}")
    return text.replace("host_timeout_ms = 60000", "host_timeout_ms = 12000")


with Cluster(6) as c:
    c.boot(edit)
    job = Job(c, 1000 if DRAIN else 30 * MIB)
    job.shuffle.finish(job.written, timeout=30)
    if DRAIN:
        assert c.call(1, "PUT", "/v1/host/drain")[0] < 300
    c.kill(3)
    job.until_missed(3)
    if "--control" not in sys.argv:
        assert job.read(0, host=1) == "ok"
    got = [job.read(2, host=host) for host in (2, 4)]
    print(job.clients[0].status(job.shuffle.coflow).at_risk)
finish(got == ["ok"] * 2, f"on hosts 2 and 4, the lost partition gives {got}")
