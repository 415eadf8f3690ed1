#!/usr/bin/env python3
"""Every admitted coflow makes progress within a bounded wait, or is reported failed. A source lies on a FUSE mount
whose server stops answering (with `--control`, on a sound disk). The host timeout and the lease are 5 s. The owner waits 45 s."""

import ctypes
import os
import sys

from rig import Cluster, finish

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, IN_OWN_MOUNTS="1"),
    )
libc = ctypes.CDLL(None, use_errno=True)
with Cluster(3) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        ).replace("\nlease_ms = 600000", "\nlease_ms = 5000")
    )
    path, fuse = c.file("mount/a", b"a" * 1000), os.open("/dev/fuse", os.O_RDWR)
    if "--control" not in sys.argv:
        options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse
        assert (
            libc.mount(b"dead", (c.root + "/mount").encode(), b"fuse", 0, options) == 0
        ), os.strerror(ctypes.get_errno())
    try:
        url, code, status = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})
        assert code == 200, status
        status = c.call(2, "GET", url + "?wait_ms=45000")[1]
    finally:
        os.close(fuse)
        libc.umount2((c.root + "/mount").encode(), 2)
finish(
    status["state"] != "running",
    "the coflow is %s, with holdups %s" % (status["state"], status["holdups"]),
)
