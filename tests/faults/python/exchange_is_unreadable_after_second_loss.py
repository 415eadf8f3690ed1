#!/usr/bin/env python3
"""Once a host that has taken over another's partition is down, no partition of an `Exchange` can be read.

Promise (clients/python/README.md): when a host is lost "afterwards, with one copy", "a reader has the partition sent
again from the maps' files". Only "if the lost host also ran a map" does the read raise, and then `HostLostError`.

Steps: host 0 runs the maps, and stays up. Host 3 is down for about 10 s, and a reader on host 2 has its partition sent
again. Host 3 returns. Later host 2 dies. Only one host is ever down.
Expected: every partition can be read.
Came: every read raises `BadManifestError` at once, even that of partition 0 on host 1, which has it saved.

--control leaves out host 3's restart.
"""

import sys

from rig import Cluster, finish
from rigs.shuffles import Job

with Cluster(6) as c:
    c.boot()
    job = Job(c)
    job.shuffle.finish(job.written, timeout=30)
    if "--control" not in sys.argv:
        c.kill(3)
        job.until_missed(3)
        assert job.read(2, host=2) == "ok"
        c.start(3)
        job.until(lambda status: not status.at_risk)
    c.kill(2)
    job.until_missed(2)
    got = [job.read(partition, host=1) for partition in range(3)]
finish(got == ["ok"] * 3, f"the three partitions give {got}")
