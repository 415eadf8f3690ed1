#!/usr/bin/env python3
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A file is submitted while its sender is down. The directory above its root is then swapped for another, which gets a
marker file. That is done to two Btrfs subvolumes with the same inode numbers, and to a root that appeared after the
daemon's start. Both coflows must fail. One whose late root only gains an entry must complete, unless that is in a bind
mount. It needs root, a loop device and tests/faults/isolate."""

import json
import re
import time
from pathlib import Path

from pool import until
from rig import Cluster, finish
from rigs.field import own_mounts
from rigs.operating import sh

SWAP = "mv job was; mv next job; touch job/_SUCCESS"


def fill(place):
    for name in "job", "next":
        c.file(f"../{place}/{name}/in/part", name.encode() * 10_000)


def miss_call(place, meanwhile):
    c.await_founding()
    c.stop(3)
    time.sleep(0.5)  # So that all before is plainly older than the call.
    flows = [{"from": 3, "to": 1, "path": f"{c.dir}/{place}/job/in/part"}]
    url, status, answer = c.submit(0, {"flows": flows})
    assert status == 200, answer
    sh(f"set -e; cd {c.dir}/{place}; {meanwhile}")
    c.start(3)
    return c.outcome(0, url, 30)


own_mounts()
with Cluster(4) as c:
    sh(
        f"set -e; cd {c.dir}; truncate --size 120M image; mkfs.btrfs image; mkdir btrfs; mount -o loop image btrfs;"
        "btrfs subvolume create btrfs/job; btrfs subvolume create btrfs/next"
    )
    fill("btrfs")
    roots = [f"{c.dir}/{place}/job/in" for place in ("btrfs", "late", "sound")]
    c.boot(lambda _, it: re.sub("(?m)^roots = .*", f"roots = {json.dumps(roots)}", it))
    record = Path(c.home(3), "api.sock.mounts")
    assert until(lambda: roots[-1] in record.read_text(), 60)
    ends = [miss_call("btrfs", SWAP)]
    for place, meanwhile in ("late", SWAP), ("sound", "touch job/in/other"):
        fill(place)
        ends.append(miss_call(place, meanwhile))
    sh(f"umount --lazy {c.dir}/btrfs")
    mounts = [it.split()[3:5] for it in open("/proc/self/mountinfo")]
    is_bound = any(top != "/" and Path(c.dir).is_relative_to(at) for top, at in mounts)
last = "source_changed" if is_bound else "complete"
finish(ends == ["source_changed", "source_changed", last], f"{ends}, bound: {is_bound}")
