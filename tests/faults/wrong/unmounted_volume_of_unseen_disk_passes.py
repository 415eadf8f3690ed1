#!/usr/bin/env python3
""" "Nothing is written beneath an unmounted disk that ... the daemon has seen mounted."

A receiver has two disks, each bound to the daemon's path as a container's volume is. It restarts with the second disk
unmounted, so that this volume shows the system disk. Nothing may be written there. As in a real container, the system disk is otherwise out of its sight. Needs root.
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
    subprocess.run(command, check=True)


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    system, container = c.dir + "/system", c.dir + "/container"
    try:
        for root in system, container:
            os.mkdir(root)
            run("mount", "-t", "tmpfs", "root", root)
            for name in "/a", "/b":
                os.mkdir(root + name)
        for name in "/a", "/b":
            run("mount", "-t", "tmpfs", "disk", system + name)
            run("mount", "--bind", system + name, container + name)
        c.boot(
            lambda host, text: (
                text.replace(
                    'dir = "data"',
                    'dir = ["%s/a/d", "%s/b/d"]' % (container, container),
                )
                if host == 1
                else text
            )
        )
        c.kill(1)
        run("umount", container + "/b", system + "/b")
        run("mount", "--bind", system + "/b", container + "/b")
        run("mount", "-t", "tmpfs", "cover", system)
        c.start(1)
        time.sleep(2)
        assert c.daemons[1].poll() is None
        c.kill(1)
        run("umount", system)
        written = sorted(
            name for _, _, names in os.walk(system + "/b") for name in names
        )
    finally:
        subprocess.run(["umount", "--lazy", system, container], check=False)
finish(not written, "beneath the unmounted disk lie %s" % (written or "no files"))
