#!/usr/bin/env python3
"""`tagflow check` "takes a few seconds" and says what to change. One disk of several may be broken.

A host has two disks, of which one hangs (a frozen ext4). The daemon goes on with the other. `check` must end within 45 s.
`--control` freezes nothing. Needs root, for a loop device.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


run("ip", "link", "set", "lo", "up")
with Cluster(1) as c:
    a = c.dir + "/a"
    run("truncate", "-s", "4G", a + ".image")
    run("mkfs.ext4", "-q", a + ".image")
    run("mount", "--mkdir", "-o", "loop", a + ".image", a)
    try:
        c.boot(lambda h, t: t.replace('dir = "data"', f'dir = ["data", "{a}/d"]'))
        if "--control" not in sys.argv:
            run("fsfreeze", "--freeze", a)
        flows = [{"from": 0, "to": 0, "path": c.file("a", b"bytes")}]
        assert c.outcome(0, c.submit(0, {"flows": flows})[0], 20) == "complete"
        command = [BINARY, "check", "--config", c.home(0) + "/tagflow.toml"]
        check, start = (
            subprocess.Popen(command, stdout=open(c.dir + "/said", "w")),
            time.time(),
        )
        while check.poll() is None and time.time() < start + 45:
            time.sleep(0.2)
        ended, said = check.poll() is not None, open(c.dir + "/said").read()
        check.kill()
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", a], capture_output=True, check=False)
        subprocess.run(["umount", "--lazy", a], check=False)
subjects = [line.split()[1] for line in said.splitlines() if line[:1].strip()]
finish(
    ended and ("--control" in sys.argv or "has not answered" in said),
    "check %s, and has reported on %s"
    % ("ends" if ended else "still runs after 45 s", subjects),
)
