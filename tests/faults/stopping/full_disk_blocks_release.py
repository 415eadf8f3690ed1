#!/usr/bin/env python3
# Mechanism: the store's files
"""On a full disk "reads, records and deletions go on".

A host has a complete coflow of 20 MiB. Another program fills its disk. Then records outgrow the journal's files, through a
manifest that only sends from this host. A release of the 20 MiB must still free them, and the host must recover.
`--control` leaves the manifest out. Needs root, for a tmpfs.
"""

import glob
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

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
        url, _, _ = c.submit(
            0,
            {
                "flows": [
                    {"from": 0, "to": 1, "path": c.file("a", os.urandom(20 * MIB))}
                ]
            },
        )
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(2)
        subprocess.run(
            ["dd", "if=/dev/zero", "of=%s/other" % disk, "bs=64K"],
            capture_output=True,
            check=False,
        )
        if "--control" not in sys.argv:
            flows = [
                {"from": 1, "to": 2, "path": c.file(os.urandom(100).hex(), b"x")}
                for _ in range(1500)
            ]
            c.submit(0, {"flows": flows})
        time.sleep(3)
        assert c.call(0, "DELETE", url)[0] == 200
        time.sleep(40)
        used = sum(
            os.stat(path).st_blocks * 512
            for path in glob.glob(disk + "/d/segment-[0-9]*")
        )
        health = c.call(1, "GET", "/healthz")[0]
    finally:
        subprocess.run(["umount", "--lazy", disk], check=False)
finish(
    used < MIB and health == 200,
    "40 s after the release, segments hold %.1f MiB, and /healthz gives %d"
    % (used / MIB, health),
)
