#!/usr/bin/env python3
# Expected to fail
# Upgrades from b0b15fdf
"""docs/upgrades.md: "Verdicts, releases and saved flows stay, and unfinished coflows resume."

Under the release that TAGFLOW_OLD names, four coflows are half sent, from synced files that never change: a plain one,
a preallocated one on XFS, one on overlayfs, and a spill file that is still open. The cluster is upgraded as the manual says.

Expected: all complete. Came: the preallocated file fails its coflow with `source_missing`. From 0.3.0, the last two also
fail with `source_changed`. `--control` runs this release from the start, with the same stop.
"""

import os
import sys
import time

import rig
from pool import limits
from rigs.operating import Site, sh

NEW = rig.BINARY
if "--control" not in sys.argv:
    rig.BINARY = os.environ["TAGFLOW_OLD"]
with Site(3) as c:
    sh(
        f"cd {c.dir} && mkdir l u w in/overlay && mount -t overlay o -o lowerdir=l,upperdir=u,workdir=w in/overlay"
    )
    sh(
        f"cd {c.dir} && mkdir in/xfs && truncate -s 400M image && mkfs.xfs -q image && mount -o loop image in/xfs"
    )
    c.boot(
        lambda host, text: limits(host_timeout_ms=8000)(
            host, text.replace("gbps = 1.0", "gbps = 0.05")
        )
    )
    data, urls = os.urandom(5_000_000) + bytes(1_000_000), {}
    paths = {name: c.file(name, data) for name in ("plain", "overlay/file", "spill")}
    paths["xfs/preallocated"] = c.file("xfs/preallocated", data[:5_000_000])
    sh(
        f"fallocate -l {len(data)} {c.root}/xfs/preallocated && sync {' '.join(paths.values())}"
    )
    writer = open(paths["spill"], "ab")
    for name, path in paths.items():
        urls[name], status, _ = c.submit(
            2, {"flows": [{"from": 0, "to": 1, "path": path}]}
        )
        assert status == 200
    time.sleep(0.2)
    for host in range(3):
        c.stop(host)
    rig.BINARY = NEW
    for host in range(3):
        c.start(host)
    ends = {
        name: (c.outcome(2, url, 30), c.check(1, url, data))
        for name, url in urls.items()
    }
failed = {name: end[0] for name, end in ends.items() if end != ("complete", "ok")}
rig.finish(not failed, f"of {len(ends)} running coflows, these failed: {failed}")
