#!/usr/bin/env python3
# Mechanism: the store's files
""" "Released space is freed within about 5 s, and live flows hold at most about twice their size by `du`."

The small flows of two coflows lie interleaved. Another program fills the disk, the larger coflow is released, and 12 s later
the other program frees its space. 20 s after that the segments must be small. `--control` does not fill the disk.
Needs root, for a tmpfs.
"""

import glob
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish, new_id

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def add(url, number, size):
    """One small flow, saved before the next."""
    flow = {
        "from": 0,
        "to": 1,
        "extents": [{"path": source, "offset": number, "length": size}],
    }
    assert (
        c.call(0, "PUT", "%s/batches/%d" % (url, number), {"flows": [flow]})[0] == 200
    )
    assert c.call(1, "GET", "%s/flows/%d/0" % (url, number))[0] == 200


with Cluster(4) as c:
    disk = c.dir + "/disk"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", disk], check=True)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = "%s/d"' % disk)
                if host == 1
                else text
            )
        )
        source, (kept, released) = (
            c.file("source", os.urandom(MIB)),
            ["/v1/coflows/" + new_id() for _ in range(2)],
        )
        for url in kept, released:
            assert c.call(0, "PUT", url, {"open": True})[0] == 200
        for number in range(400):
            add(kept, number, 1000)
            add(released, number, 12000)
        for url in kept, released:
            assert (
                c.call(0, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
            )
        time.sleep(2)
        open(disk + "/other", "w").close()
        if "--control" not in sys.argv:
            subprocess.run(
                ["dd", "if=/dev/zero", "of=%s/other" % disk, "bs=64K"],
                capture_output=True,
                check=False,
            )
        assert c.call(0, "DELETE", released)[0] == 200
        time.sleep(12)
        os.remove(disk + "/other")
        time.sleep(20)
        used = sum(
            os.stat(path).st_blocks * 512
            for path in glob.glob(disk + "/d/segment-[0-9]*")
        )
    finally:
        subprocess.run(["umount", "--lazy", disk], check=False)
finish(
    used < 2 * 400_000 + MIB // 4,
    "400,000 live bytes hold %d, which is %.1f times their size"
    % (used, used / 400_000),
)
