#!/usr/bin/env python3
"""`finish` gives a lost host's partitions to a host with no room, and so fails the shuffle beside empty hosts.

Promise (clients/python/README.md): when a host is lost before the shuffle is finished, "within about 3 s, `run` or
`finish` gives its partitions to other hosts".

Steps: six hosts have 100 MiB each. Hosts 1, 2 and 3 get a partition of 60 MiB. Host 3 dies, and `finish` is called.
Expected: one of the three empty hosts takes the partition.
Came: it goes to host 1 or 2, which refuses. That fails the coflow, and `finish` raises `NoSpaceError`.

--control gives each host 200 MiB.
"""

import sys

from rig import MIB, Cluster, finish
from rigs.shuffles import Job, TagflowError

ROOM = (200 if "--control" in sys.argv else 100) * MIB

with Cluster(6) as c:
    c.boot(lambda _, text: text.replace("[storage]", f"[storage]\nmax_bytes = {ROOM}"))
    job = Job(c, 30 * MIB)
    c.kill(3)
    job.until(lambda it: any((t.host, t.kind) == (3, "silent") for t in it.troubles))
    try:
        job.shuffle.finish(job.written, timeout=50)
    except (TagflowError, TimeoutError) as error:
        state = job.clients[0].status(job.shuffle.coflow).state
        finish(False, f"the shuffle is {state}: {type(error).__name__}: {error}")
    got = [job.read(p, host=job.shuffle.hosts[p]) for p in range(3)]
finish(got == ["ok"] * 3, f"the three partitions give {got}")
