#!/usr/bin/env python3
"""SIGTERM stops a daemon, also one that is starting.

The daemon is process 1 of a container, to which the kernel delivers only the signals that have a handler. Its start takes 3 s, because its disk is busy.
SIGTERM comes a second into that. The daemon must be gone 10 s after the start has ended. `--control` runs it under a shell in the same container.
Needs root and a loop device.
"""

import os
import signal
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def child_of(pid):
    return int(open("/proc/%d/task/%d/children" % (pid, pid)).read())


with Cluster(1) as c:
    point = c.dir + "/disk"
    run("truncate", "--size", "100M", point + ".image")
    run("mkfs.ext4", "-q", point + ".image")
    run("mount", "--mkdir", "-o", "loop", point + ".image", point)
    try:
        c.boot(
            lambda host, text: text.replace('dir = "data"', 'dir = "%s/store"' % point)
        )
        c.kill(0)
        run("fsfreeze", "--freeze", point)
        try:
            shell = ["sh", "-c", '"$@"; exit', "sh"] * ("--control" in sys.argv)
            c.daemons[0] = container = subprocess.Popen(
                [
                    "unshare",
                    "--pid",
                    "--kill-child",
                    "--mount-proc",
                    *shell,
                    BINARY,
                    "daemon",
                    "--config",
                    c.home(0) + "/tagflow.toml",
                ],
                stderr=subprocess.DEVNULL,
            )
            time.sleep(1)
            first = child_of(container.pid)
            os.kill(child_of(first) if shell else first, signal.SIGTERM)
            time.sleep(2)
        finally:
            run("fsfreeze", "--unfreeze", point)
        try:
            seen = "has exited with %d" % container.wait(10)
        except subprocess.TimeoutExpired:
            seen = "still runs, and /healthz gives %d" % c.call(0, "GET", "/healthz")[0]
        gone = container.poll() is not None
    finally:
        for host in list(c.daemons):
            c.kill(host)
        run("umount", "--lazy", point)
finish(gone, "after SIGTERM during its start, the daemon " + seen)
