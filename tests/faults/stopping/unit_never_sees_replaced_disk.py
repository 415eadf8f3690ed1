#!/usr/bin/env python3
""" "A new disk that is mounted at a dead one's path is taken up in a second or two, with no restart", also under the unit.

No systemd is started: the daemon gets the mounts that it would make, in a slave namespace. A unit with `ProtectSystem=strict` needs
each directory of storage.dir in `ReadWritePaths=`, which binds it onto itself. Disk a dies (it is shut down), and is replaced as storage.md says.
With --control the drop-in names the directory above the mount points. Needs root and a loop device."""

import fcntl
import os
import struct
import subprocess
import sys
import time

from rig import BINARY, MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
STRICT = "\nProtectSystem=strict" in open("packaging/tagflow.service").read()
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def mount(image, point):
    run("truncate", "--size", "128M", image)
    run("mkfs.ext4", "-q", image)
    run("mount", "--mkdir", "-o", "loop", image, point)
    os.mkdir(point + "/tagflow")


def load():
    for _ in range(8):
        c.outcome(
            0, c.submit(0, {"flows": [{"from": 0, "to": 0, "path": source}] * 2})[0], 10
        )


with Cluster(1) as c:
    mnt, source = c.dir + "/mnt", c.file("a", os.urandom(MIB))  # stands for /mnt
    run("mount", "--mkdir", "--make-shared", "-t", "tmpfs", "mnt", mnt)
    try:
        dirs = [mnt + "/a/tagflow", mnt + "/b/tagflow"]
        for disk in "ab":
            mount("%s/%s.image" % (c.dir, disk), mnt + "/" + disk)
        c.boot(
            lambda host, text: text.replace(
                'dir = "data"', 'dir = ["%s", "%s"]' % tuple(dirs)
            )
        )
        c.kill(0)
        binds = "".join(
            "mount --rbind %s %s && " % (path, path)
            for path in ([mnt] if "--control" in sys.argv else dirs if STRICT else [])
        )
        c.daemons[0] = subprocess.Popen(
            [
                "unshare",
                "--mount",
                "--propagation",
                "slave",
                "sh",
                "-c",
                binds + 'exec "$@"',
                "sh",
                BINARY,
                "daemon",
                "--config",
                c.home(0) + "/tagflow.toml",
            ],
            stderr=subprocess.DEVNULL,
        )
        while c.call(0, "GET", "/healthz")[0] != 200:
            time.sleep(0.1)
        disk = os.open(mnt + "/a", os.O_RDONLY)
        fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
        load()
        time.sleep(2)
        run("umount", "--lazy", mnt + "/a")
        mount(c.dir + "/new.image", mnt + "/a")
        time.sleep(10)
        load()
        files = os.listdir(dirs[0])
        warnings = [
            w.replace(c.dir, "")
            for w in c.call(0, "GET", "/v1/host")[1]["warnings"]
            if "disk" in w
        ]
    finally:
        run("umount", "--lazy", mnt)
finish(
    files and not warnings,
    "10 s after it was mounted, the new disk has %d files, and the host warns %s"
    % (len(files), warnings),
)
