#!/usr/bin/env python3
"""docs/storage.md: "A directory that was written as part of another store is refused by name."

Host 0 has two disks. It starts while its first is not mounted, and its second slot holds a disk of another cluster's host 0, with that host's `key-` file.
That directory must be refused. At the least, once its own disk is back it must be the foreign one that is named. `--control` has its own disk
mounted at that start, and `--no-state` has no STATE_DIRECTORY. Needs root, for tmpfs.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


run("ip", "link", "set", "lo", "up")

with Cluster(1) as other, Cluster(1) as c:
    a, b = c.dir + "/a", c.dir + "/b"
    try:
        other.boot()
        theirs = other.submit(
            0, {"flows": [{"from": 0, "to": 0, "path": other.file("a", b"theirs")}]}
        )[0]
        assert other.outcome(0, theirs, 10) == "complete"
        other.kill(0)
        run("mount", "--mkdir", "-t", "tmpfs", "disk", a + ".device")
        run("mount", "--mkdir", "--bind", a + ".device", a)
        run("mount", "--mkdir", "-t", "tmpfs", "disk", b)
        os.mkdir(c.dir + "/state")
        if "--no-state" not in sys.argv:
            os.environ["STATE_DIRECTORY"] = c.dir + "/state"
        c.boot(
            lambda host, text: text.replace('dir = "data"', f'dir = ["{a}/d", "{b}/d"]')
        )
        ours = c.submit(
            0, {"flows": [{"from": 0, "to": 0, "path": c.file("a", b"ours")}]}
        )[0]
        assert c.outcome(0, ours, 10) == "complete"
        c.kill(0)
        run("umount", b)
        run("mount", "-t", "tmpfs", "disk", b)
        run("cp", "-a", other.home(0) + "/data", b + "/d")
        if "--control" not in sys.argv:
            run("umount", a)
        c.start(0)
        answers = None
        if c.daemons[0].poll() is None:
            run("mount", "--bind", a + ".device", a)
            time.sleep(4)
            answers = [
                c.outcome(0, ours, 0),
                c.call(0, "GET", theirs + "/flows/0/0")[1],
            ]
            c.kill(0)
            c.start(0)
        said = [
            it.strip()
            for it in open(c.home(0) + "/log")
            if "one store" in it or "another key" in it
        ]
    finally:
        subprocess.run(
            ["umount", "--lazy", "--quiet", a, b, a + ".device"], check=False
        )
finish(
    bool(said) and not any(a + "/d" in it for it in said),
    "its own coflow and the other cluster's give %s. Its own disk is a, and it says %s"
    % (answers, said),
)
