#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/storage.md: "Replace a dead disk: unmount it, and mount the new one at the same path. The daemon takes it up within a second or two."

A host has two disks. It stops, the second is replaced by a Btrfs subvolume, mounted at the same path, and it starts. The new disk must
be used. `--bind` mounts a directory of another disk instead. `--only` has one disk and the service's STATE_DIRECTORY: the daemon must start.
`--control` mounts the top of the same Btrfs disk. Needs root and a loop device.
"""

import glob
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
with Cluster(1) as c:
    a, b, new, state = (c.dir + "/" + name for name in ("a", "b", "new", "state"))
    try:
        for disk in a, b:
            run("mount", "--mkdir", "-t", "tmpfs", "disk", disk)
        dirs = f'dir = ["{a}/d", "{b}/d"]'
        if "--only" in sys.argv:
            os.mkdir(state)
            dirs, os.environ["STATE_DIRECTORY"] = f'dir = "{b}/d"', state
        c.boot(lambda host, text: text.replace('dir = "data"', dirs))
        c.kill(0)
        run("umount", b)
        if "--bind" in sys.argv:
            run("mount", "--mkdir", "-t", "tmpfs", "disk", new)
            os.mkdir(new + "/tagflow")
            run("mount", "--bind", new + "/tagflow", b)
        else:
            run("truncate", "--size", "400M", new + ".image")
            run("mkfs.btrfs", new + ".image")
            run("mount", "--mkdir", "-o", "loop", new + ".image", new)
            run("btrfs", "subvolume", "create", new + "/@data")
            run("umount", new)
            options = "loop" if "--control" in sys.argv else "loop,subvol=@data"
            run("mount", "-o", options, new + ".image", b)
        c.start(0)
        time.sleep(5)
        used, running = (
            glob.glob(b + "/d/segment-journal-*"),
            c.daemons[0].poll() is None,
        )
        said = [line for line in open(c.home(0) + "/log") if "mount" in line][-1:]
        c.kill(0)
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", a, b, new], check=False)
finish(
    used,
    "the new disk is used: %s; the daemon runs: %s; it says %s" % (used, running, said),
)
