#!/usr/bin/env python3
"""A read gives one whole version of the source, and a source that changes fails the coflow or is sent whole.

A host sends one file from a tmpfs, which is then unmounted, as when a container ends. The kernel gives that device number
to the next mount, here an overlay. A source on it is rewritten through a map in mid-flow. With `--remote` the next mount is
FUSE (`bindfs`), and the source is rewritten on the server's side with plain writes, as by another host of a network file
system. `--control` sends nothing from the tmpfs. Needs root.
"""

import ctypes
import mmap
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
SIZE, REMOTE = 40_000_000, "--remote" in sys.argv


def run(*command):
    subprocess.run(command, check=True)


def mount_after_tmpfs(name):
    """Returns the new mount and the directory behind it, if no other program took the number first."""
    old, new, behind = (
        c.root + "/old" + name,
        c.root + "/new" + name,
        c.dir + "/behind" + name,
    )
    for path in (old, new, behind + "/lower", behind + "/upper", behind + "/work"):
        os.makedirs(path)
    run("mount", "-t", "tmpfs", "scratch", old)
    path, number = c.file("old%s/a" % name, b"small"), os.stat(old).st_dev
    if "--control" not in sys.argv:
        url, _, _ = c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})
        assert c.outcome(2, url, 20) == "complete" and c.call(2, "DELETE", url)[0] < 300
    while subprocess.run(
        ["umount", old], stderr=subprocess.DEVNULL, check=False
    ).returncode:
        time.sleep(0.2)
    if REMOTE:
        run("bindfs", behind + "/upper", new)
    else:
        run(
            "mount",
            "-t",
            "overlay",
            "-o",
            f"lowerdir={behind}/lower,upperdir={behind}/upper,workdir={behind}/work",
            "o",
            new,
        )
    mounts.append(new)
    return (new, behind + "/upper") if os.stat(new).st_dev == number else None


def map_and_close(path):
    """Python's own map would keep a descriptor. C, Rust and Java keep none."""
    libc, fd = ctypes.CDLL(None), os.open(path, os.O_RDWR)
    libc.mmap.restype = ctypes.c_void_p
    at = libc.mmap(
        None,
        ctypes.c_size_t(SIZE),
        mmap.PROT_READ | mmap.PROT_WRITE,
        mmap.MAP_SHARED,
        fd,
        ctypes.c_long(0),
    )
    os.close(fd)
    return at


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    mounts = []
    try:
        c.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = 0.1"))
        point, behind = next(
            filter(None, (mount_after_tmpfs(str(n)) for n in range(20)))
        )
        with open((behind if REMOTE else point) + "/source", "wb") as out:
            out.write(b"A" * SIZE)
        mapped = None if REMOTE else map_and_close(point + "/source")
        size = os.stat(point + "/source").st_size
        url, _, _ = c.submit(
            2,
            {"flows": [{"from": 0, "to": 1, "path": point + "/source", "bytes": size}]},
        )
        time.sleep(1.5)
        if REMOTE:
            with open(behind + "/source", "r+b") as out:
                out.write(b"B" * SIZE)
        else:
            ctypes.memset(mapped, ord("B"), SIZE)
        end = c.outcome(2, url, 30)
        status, data = c.call(1, "GET", url + "/flows/0/0")
    finally:
        for host in list(c.daemons):
            c.kill(host)
        for point in mounts:
            subprocess.run(["umount", "--lazy", point], check=False)
old, new = (data.count(b"A"), data.count(b"B")) if status == 200 else (0, 0)
finish(
    not (old and new),
    "the coflow ended %s, and a read gives %d with %d old and %d new bytes"
    % (end, status, old, new),
)
