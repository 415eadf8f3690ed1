#!/usr/bin/env python3
"""What `disk remove` leaves on the system's disk must not be used when the disk that replaced it is mounted late.

Promise (storage.md): nothing is written under a mount point of fstab until a disk is mounted, and a flow on an unmounted
disk gives `unavailable`, not `data_lost`. guarantees.md: a verdict never changes.

Steps, from storage.md's table: a lone host's directory a lies on the system's disk. It gets a second one, b. The operator
removes a, mounts a real disk at its path, lists that in fstab, adds it, and removes b. The host restarts on a alone and
completes a coflow. At its next start the disk is not yet mounted. The client hears `not_found`, makes its file again, and repeats its submission.
Expected: no answer but `unavailable` or `complete`. With --two, b stays listed, and only the flows are read.
With --unlisted fstab does not have the disk. With --control the operator empties a before mounting the disk. It needs tests/faults/isolate.
"""

import os
import shutil
import sys

from device import Image, run
from pool import limits, until
from rig import finish
from rigs.second_disk import SecondDisk

STAYING = "ab" if "--two" in sys.argv else "a"
with SecondDisk(1) as c:
    c.found(limits(call_timeout_ms=5000), only=[])
    home = c.home(0)
    c.start_with(0, "ab")
    assert c.settled()
    assert c.command(0, "disk", "remove", home + "/a/d") is not None
    if "--control" in sys.argv:
        shutil.rmtree(home + "/a/d")
    disk = Image(home + "/a.img", home + "/a")
    if "--unlisted" not in sys.argv:
        open(c.dir + "/fstab", "w").write(f"LABEL=a {home}/a ext4 nofail\n")
        run("mount", "--bind", c.dir + "/fstab", "/etc/fstab")
    assert c.command(0, "disk", "add", home + "/a/d") is not None
    if "b" not in STAYING:
        assert c.command(0, "disk", "remove", home + "/b/d") is not None
    if "--unlisted" not in sys.argv:
        c.stop(0)
        c.start_with(0, STAYING)
    saved = [c.save(0, 0, 200_000) for _ in range(12)]
    path = c.file("one", data := b"one" * 1000)
    manifest = {"flows": [{"from": 0, "to": 0, "path": path}]}
    url = c.submit(0, manifest)[0]
    assert c.outcome(0, url, 60) == "complete"
    os.unlink(path)
    c.stop(0)
    disk.detach()
    c.start_with(0, STAYING)
    away = set()
    if c.daemons[0].poll() is None:
        away = {c.check(0, *it) for it in saved}
        if STAYING == "a":
            away.add(c.outcome(0, url, 0))
            c.file("one", b"two" * 1000)
            c.call(0, "PUT", url, manifest)
            away |= {c.outcome(0, url, 5), c.check(0, url, data)}
    c.kill(0)
    disk.mount()
    c.start(0)
    until(lambda: c.check(0, url, data) == "ok", 60)
    back = c.outcome(0, url, 0), c.check(0, url, data)
good = away <= {"ok", "complete", "unavailable"} and back == ("complete", "ok")
finish(good, f"without the disk: {sorted(away)}; with it: {back}")
