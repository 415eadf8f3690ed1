#!/usr/bin/env python3
""" "The documented set-up works under" the unit. storage.md lists disks under /mnt, with no further step.

No systemd is started. In a mount namespace of its own, the daemon gets what packaging/tagflow.service (or $TAGFLOW_UNIT) says
of the file system: with `ProtectSystem=strict`, all is read-only but its own directories and `ReadWritePaths=`. With --control
a drop-in adds `ReadWritePaths=/mnt`. It needs root."""

import os
import re
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

unit = open(os.environ.get("TAGFLOW_UNIT", "packaging/tagflow.service")).read()
if "--control" in sys.argv:
    unit += "\nReadWritePaths=/mnt\n"
writable = [
    path.lstrip("-+")
    for line in re.findall(r"(?m)^ReadWritePaths=(.*)", unit)
    for path in line.split()
]
protected = re.search(r"(?m)^ProtectSystem=strict", unit) and "/mnt" not in writable
with Cluster(1) as c:
    mnt = c.dir + "/mnt"  # stands for /mnt
    for disk in "ab":
        os.makedirs("%s/%s/tagflow" % (mnt, disk))
    c.boot(
        lambda host, text: text.replace(
            'dir = "data"', 'dir = ["%s/a/tagflow", "%s/b/tagflow"]' % (mnt, mnt)
        )
    )
    c.kill(0)
    c.let_found()
    for disk in "ab":
        for name in os.listdir("%s/%s/tagflow" % (mnt, disk)):
            os.unlink("%s/%s/tagflow/%s" % (mnt, disk, name))
    sandbox = 'mount --bind "$0" "$0" && mount -o remount,bind,%s "$0" && exec "$@"' % (
        "ro" if protected else "rw"
    )
    c.daemons[0] = subprocess.Popen(
        [
            "unshare",
            "--mount",
            "--propagation",
            "private",
            "sh",
            "-c",
            sandbox,
            mnt,
            BINARY,
            "daemon",
            "--config",
            c.home(0) + "/tagflow.toml",
        ],
        stderr=open(c.dir + "/log", "w"),
    )
    time.sleep(3)
    url, status, body = c.submit(
        0, {"flows": [{"from": 0, "to": 0, "path": c.file("a", b"saved")}]}
    )
    outcome = c.outcome(0, url, 5) if status == 200 else body["code"]
    said = open(c.dir + "/log").read().strip().splitlines()[-1].replace(c.dir, "")
finish(
    outcome == "complete", "a coflow gives %s; the daemon says: %s" % (outcome, said)
)
