#!/usr/bin/env python3
""" "An unchanged source is enough" to repair a flow, "whatever became of the other sources", and a source that hangs "stops no
other". After the verdict one of a sender's two sources is on a mount that no longer answers (with `--control`, it is deleted), and the
receiver gets an empty disk. The other source is unchanged, on a sound disk, so its flow must be read."""

import ctypes
import os
import shutil
import sys

from rig import Cluster, finish

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, IN_OWN_MOUNTS="1"),
    )
libc = ctypes.CDLL(None, use_errno=True)
with Cluster(6) as c:
    c.boot()
    paths = [c.file("mount/a", b"a" * 1000), c.file("sound/b", b"b" * 1000)]
    url, _, _ = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": path} for path in paths]}
    )
    assert c.outcome(2, url, 10) == "complete"
    fuse, place = os.open("/dev/fuse", os.O_RDWR), (c.root + "/mount").encode()
    if "--control" in sys.argv:
        os.unlink(paths[0])
    else:
        assert (
            libc.mount(
                b"dead",
                place,
                b"fuse",
                0,
                b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse,
            )
            == 0
        )
    try:
        c.kill(1)
        shutil.rmtree(c.home(1) + "/data")
        c.start(1)
        status, body = c.call(1, "GET", url + "/flows/0/1", timeout=75)
    finally:
        os.close(fuse)
        libc.umount2(place, 2)
finish(
    body == b"b" * 1000,
    "in 75 s the read of the flow whose source is sound got HTTP %d %s"
    % (status, body if status != 200 else ""),
)
