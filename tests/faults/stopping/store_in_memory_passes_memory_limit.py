#!/usr/bin/env python3
"""Declared bytes get their room at admission, or the coflow is refused.

A receiver's store is on a tmpfs of 2 GiB, whose pages count against its control group's 400 MiB. Of coflows of 50 MiB, it
must admit some and at most half of that limit. The limit is a file that is bound over the real one in this script's own
mount namespace, so no control group is made or changed. `--control` sets `storage.max_bytes`. Needs root.
"""

import os
import sys

from device import run
from rig import MIB, Cluster, finish


def limit_file():
    groups = dict(line.strip().split(":", 2)[1:] for line in open("/proc/self/cgroup"))
    if "memory" in groups:
        return f"/sys/fs/cgroup/memory{groups['memory']}/memory.limit_in_bytes"
    return f"/sys/fs/cgroup{groups['']}/memory.max"


with Cluster(3) as c:
    point = c.dir + "/memory"
    run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=2G", "memory", point)
    run("mount", "--bind", c.file("limit", b"%d\n" % (400 * MIB)), limit_file())
    cap = f"\nmax_bytes = {150 * MIB}" if "--control" in sys.argv else ""
    store = f'dir = "{point}/store"{cap}'
    c.boot(lambda host, text: text if host else text.replace('dir = "data"', store))
    path, ends = c.file("a", os.urandom(50 * MIB)), []
    for _ in range(6):
        flows = [{"from": 1, "to": 0, "path": path, "bytes": 50 * MIB}]
        url, status, body = c.submit(1, {"flows": flows})
        ends.append(c.outcome(1, url, 30) if status == 200 else body["code"])
    run("umount", "--lazy", point, limit_file())
finish(
    set(ends) == {"complete", "no_space"} and 2 <= ends.count("complete") <= 4,
    f"the coflows end as {ends}",
)
