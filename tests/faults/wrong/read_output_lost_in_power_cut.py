#!/usr/bin/env python3
"""`tagflow read` ends only once its files and their names are on the disk, since a script releases the coflow next.

It writes a file, and then a new directory, each on a file system that is at once shut down with no flush. Both must be there afterwards.
With --control the file system is synced first. Needs root and a loop device."""

import fcntl
import os
import struct
import subprocess
import sys

from rig import BINARY, Cluster, finish

SHUTDOWN, NO_FLUSH, DATA = 0x8004587D, struct.pack("I", 2), os.urandom(10_000)

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def whole_files_after(*options):
    run("mkfs.ext4", "-qF", image, "32M")
    run("mount", "-o", "loop,commit=600", image, point)
    try:
        run(
            BINARY,
            "read",
            "--socket",
            c.home(1) + "/api.sock",
            url.split("/")[-1],
            "0",
            *options,
        )
        if "--control" in sys.argv:
            run("sync", "-f", point)
        top = os.open(point, os.O_RDONLY)
        fcntl.ioctl(top, SHUTDOWN, NO_FLUSH)
        os.close(top)
        run("umount", point)
        run("mount", "-o", "loop", image, point)
        paths = [
            os.path.join(at, name) for at, _, names in os.walk(point) for name in names
        ]
        whole = [path for path in paths if open(path, "rb").read() == DATA]
        return [os.path.relpath(path, point) for path in whole]
    finally:
        run("umount", point)


with Cluster(2) as c:
    c.boot()
    image, point = c.dir + "/image", c.dir + "/mnt"
    os.mkdir(point)
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", DATA)}]})[0]
    assert c.outcome(0, url, 20) == "complete"
    file = whole_files_after("-o", point + "/out")
    directory = whole_files_after("--into", point + "/new/deeper")
finish(
    file == ["out"] and len(directory) == 1 and not directory[0].endswith(".partial"),
    "after the cuts there are %s and %s" % (file, directory),
)
