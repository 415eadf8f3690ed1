#!/usr/bin/env python3
"""A sender that missed a call sends another directory's file, if that was bound in the same place under the same name.

Promise (sources.md): "A coflow completes only with the bytes that its files had during their call". "A mount or unmount
along" the path counts as a change.

Steps: `volumes/current` is bound at `in/out`. A file there is submitted while its sender is down. The volume is
unmounted, `volumes/next` is renamed to `volumes/current`, and that is bound again. It needs root and tests/faults/isolate.

Expected: `source_changed`. Came: `complete`, with the other directory's bytes.

With --control `volumes/next` is bound under its own name.
"""

import sys
import time

from rig import Cluster, finish
from rigs.operating import sh

with Cluster(4) as c:
    c.boot()
    c.file("../volumes/current/part", data := b"one" * 1000)
    c.file("../volumes/next/part", b"two" * 1000)
    sh(
        f"set -e; cd {c.dir}; mkdir in/out; mount --bind volumes/current in/out; sync -f ."
    )
    time.sleep(1)
    c.stop(3)
    flow = {"from": 3, "to": 1, "path": c.root + "/out/part"}
    url, status, answer = c.submit(0, {"flows": [flow]})
    assert status == 200, answer
    time.sleep(1)
    swap = "mv current was; mv next current; mount --bind current ../in/out"
    if "--control" in sys.argv:
        swap = "mount --bind next ../in/out"
    sh(f"set -e; cd {c.dir}/volumes; umount ../in/out; {swap}")
    c.start(3)
    verdict, read = c.outcome(0, url, 30), c.check(1, url, data)
finish(read != "wrong bytes", f"the coflow is {verdict}, and its flow gives: {read}")
