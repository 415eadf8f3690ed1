#!/usr/bin/env python3
# Mechanism: the store's files
""" "Nothing is written beneath an unmounted disk that ... the daemon has seen mounted."

The system's disk is Btrfs, and a host's second disk is mounted on a subvolume of it. The host restarts with that disk unmounted. It is
given the mount point itself, a volume that is bound to it, or such a volume with the system's disk out of sight but for /etc/hosts, as in a
container. Nothing may be written there. Needs root and a loop device.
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


def is_written_beneath(case):
    with Cluster(1) as c:
        system, volume = c.dir + "/system", c.dir + "/volume"
        point = system + "/b"
        try:
            run("truncate", "--size", "400M", system + ".image")
            run("mkfs.btrfs", "--nodiscard", system + ".image")
            run("mount", "--mkdir", "-o", "loop", system + ".image", system)
            run("btrfs", "subvolume", "create", point)
            run("mount", "-t", "tmpfs", "disk", point)
            run("mount", "--mkdir", "--bind", point, volume)
            dirs = 'dir = ["data", "%s/d"]' % (point if case == "point" else volume)
            c.boot(lambda host, text: text.replace('dir = "data"', dirs))
            assert glob.glob(point + "/d/segment-journal-*")
            c.kill(0)
            run("umount", volume, point)
            run("mount", "--bind", point, volume)
            if case == "container":
                run("cp", "/etc/hosts", system)
                run("mount", "--bind", system + "/hosts", "/etc/hosts")
                run("umount", system)
            c.start(0)
            time.sleep(1.5)
            assert c.daemons[0].poll() is None
            c.kill(0)
            return bool(os.listdir(volume))
        finally:
            subprocess.run(["umount", "--lazy", "--quiet", volume, system], check=False)


run("ip", "link", "set", "lo", "up")
wrong = [it for it in ("point", "volume", "container") if is_written_beneath(it)]
finish(not wrong, "files lie beneath the unmounted disk in the cases %s" % wrong)
