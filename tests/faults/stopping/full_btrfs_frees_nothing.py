#!/usr/bin/env python3
# Mechanism: the store's files
"""On a full disk "reads, records and deletions go on".

A receiver keeps a complete coflow of 20 MiB on Btrfs, and its records are few. Another program fills the disk. A release
must free the 20 MiB within 35 s, and the host must stay healthy. `--control` uses ext4. Needs root, a loop device and
`mkfs.btrfs`.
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


def run(*command, check=True):
    subprocess.run(command, check=check, capture_output=True)


def transfer(receiver, source):
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": receiver, "path": source}]})
    assert c.outcome(0, url, 20) == "complete"
    return url


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    disk = c.dir + "/disk"
    os.mkdir(disk)
    run("truncate", "--size", "310M", disk + ".image")
    run("mkfs.ext4" if "--control" in sys.argv else "mkfs.btrfs", "-q", disk + ".image")
    run("mount", "-o", "loop", disk + ".image", disk)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = "%s/d"' % disk)
                if host == 1
                else text
            )
        )
        small = c.file("small", b"x" * 1000)
        # Both of the journal's files are written through once, as on any host that has worked for a second.
        for _ in range(60):
            c.call(0, "DELETE", transfer(1, small))
        large = transfer(1, c.file("large", os.urandom(20 * MIB)))
        time.sleep(7)
        for number in range(6):
            for block in "1M", "4K":
                run(
                    "dd",
                    "if=/dev/zero",
                    "of=%s/other-%d-%s" % (disk, number, block),
                    "bs=" + block,
                    "conv=fsync",
                    check=False,
                )
            transfer(2, small)
        assert c.call(0, "DELETE", large)[0] == 200
        time.sleep(35)
        used = sum(
            os.stat(path).st_blocks * 512
            for path in glob.glob(disk + "/d/segment-[0-9]*")
        )
        health = c.call(1, "GET", "/healthz")[0]
    finally:
        for host in list(c.daemons):
            c.kill(host)
        run("umount", disk)
finish(
    used < MIB and health == 200,
    "35 s after the release, segments hold %.1f MiB, and /healthz gives %d"
    % (used / MIB, health),
)
