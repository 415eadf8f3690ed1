#!/usr/bin/env python3
"""A link to a host's root is followed if root owns it, and a root that is not there at the start "is used once it appears".

The root is a link of root's that lies on a mount, which does not answer for the first 7 s of the daemon's start. Once it answers, a file in the root
must be sent, with no reload. With `--control` it answers after 2 s. Needs root and FUSE."""

import ctypes
import os
import sys
import threading
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def heal():
    libc.umount2(mount.encode(), 2)
    os.close(fuse)


with Cluster(2) as c:
    mount, libc = c.dir + "/mnt", ctypes.CDLL(None)
    os.makedirs(mount + "/data")
    os.symlink(c.root, mount + "/data/link")
    c.root = mount + "/data/link"
    path = c.file("a", b"x")
    c.boot()
    c.kill(0)
    fuse = os.open("/dev/fuse", os.O_RDWR)
    assert (
        libc.mount(
            b"slow",
            mount.encode(),
            b"fuse",
            0,
            b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse,
        )
        == 0
    )
    (timer := threading.Timer(2 if "--control" in sys.argv else 7, heal)).start()
    c.start(0)
    timer.join()
    time.sleep(2)
    _, status, body = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    said = c.call(0, "GET", "/v1/host/roots")[1]["roots"][0]["unusable"]
finish(
    status == 200,
    "a submission gets %d %s, and the host reports the root's trouble as %s"
    % (status, body.get("message", ""), said),
)
