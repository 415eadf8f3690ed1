#!/usr/bin/env python3
"""`check` "fails if this host cannot work ... or a daemon that has run is stopped", and nothing is written beneath an unmounted disk.

A host in use reboots, and its only disk, which fstab lists, is not mounted. The daemon rightly refuses to start. `check`, the roll-out's gate,
must fail. With --control the disk is mounted and the daemon is only stopped. Needs root; all mounts are in a namespace of its own."""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


with Cluster(4) as c:
    point = c.dir + "/disk"
    run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=2g", "disk", point)
    with open(c.dir + "/fstab", "w") as out:
        out.write("disk %s tmpfs nofail 0 0\n" % point)
    run("mount", "--bind", c.dir + "/fstab", "/etc/fstab")
    c.boot(
        lambda host, text: (
            text.replace('dir = "data"', 'dir = "%s/tagflow"' % point)
            if host == 1
            else text
        )
    )
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]})[
        0
    ]
    assert c.outcome(0, url, 20) == "complete"
    c.kill(1)
    if "--control" not in sys.argv:
        run("umount", point)
        c.start(1)
        assert c.daemons[1].poll() is not None, "the daemon should refuse to start"
    checks = [
        subprocess.run(
            [BINARY, "check", "--config", c.home(1) + "/tagflow.toml", *flags],
            capture_output=True,
            check=False,
            text=True,
        )
        for flags in ([], ["--peers"])
    ]
    said = [
        line.replace(c.dir, "")
        for line in checks[0].stdout.splitlines()
        if line.split()[1] in ("disk", "daemon")
    ]
    subprocess.run(["umount", point], capture_output=True, check=False)
codes = [check.returncode for check in checks]
finish(
    all(codes),
    "with the daemon down, check and check --peers exit with %s: %s" % (codes, said),
)
