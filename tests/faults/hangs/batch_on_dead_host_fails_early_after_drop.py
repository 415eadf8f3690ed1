#!/usr/bin/env python3
"""A batch for a dead host fails after 3 s, and not after the host timeout, if that host has a saved and a dropped batch.

Promise (lost-hosts.md): "A submission or a batch that names a dead host is admitted within 1.5 s... The 60 s count from
then, however long the host has been dead."

Steps: host 5 saves two batches, and dies. One is withdrawn. After the host timeout (25 s), a third batch names host 5,
which is started again 10 s later.

Expected: the third batch is saved.
Came: it has failed with `host_lost` after about 3 s.

With --control no batch is withdrawn.
"""

import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(6) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 25000"
        )
    )
    s, path = Stream(c), c.file("a", b"hello")
    for number in (0, 1):
        s.add(number, [(0, 5, path)])
        assert s.fate(number) == "saved"
    time.sleep(1)
    c.kill(5)
    if "--control" not in sys.argv:
        s.call("DELETE", "/batches/1")
    time.sleep(27)
    s.add(2, [(0, 5, path)])
    time.sleep(10)
    c.start(5)
    fate = s.fate(2)
finish(
    fate == "saved", f"a batch whose receiver returned 10 s after it was added: {fate}"
)
