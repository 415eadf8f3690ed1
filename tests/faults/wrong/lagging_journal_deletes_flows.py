#!/usr/bin/env python3
# Mechanism: the store's files and fault switches
""" "Disks may leave and return in any order ... One that was only missing loses nothing", and saved data "is deleted
only when its owner or an operator asked for that".

A receiver has two disks. Writes to the second one's journal fail, so that copy lags, while its segments go on taking flows.
Coflows complete, and every other one is released. The daemon is killed, starts once with its first disk unmounted, and then
with both. The kept coflows' sources have been cleaned up, and their flows must be readable.
With --control the journal's writes do not fail. Needs root."""

import glob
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
    subprocess.run(command, check=True)


def move():
    data = os.urandom(200_000)
    path = c.file("source", data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert (
        c.outcome(0, url, 10) == "complete"
        and c.call(1, "GET", url + "/flows/0/0")[1] == data
    )
    os.remove(path)
    return url, data


run("ip", "link", "set", "lo", "up")
with Cluster(6) as c:
    first, disk, second = c.dir + "/a", c.dir + "/disk", c.dir + "/b"
    for path in first, disk, second + "/faults":
        os.makedirs(path)
    run("mount", "--bind", disk, first)
    switched = c.file(
        "../switched",
        ('#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY).encode(),
    )
    os.chmod(switched, 0o755)
    c.boot(
        lambda host, text: (
            text.replace('dir = "data"', 'dir = ["%s/d", "%s"]' % (first, second))
            if host == 1
            else text
        ),
        executable=switched,
    )
    time.sleep(2)
    if "--control" not in sys.argv:
        c.file("../b/faults/fail-writes", b"journal")
    moved = [move() for _ in range(60)]
    kept = dict(moved[1::2])
    for url, _ in moved[::2]:
        c.call(0, "DELETE", url)
    time.sleep(8)
    c.kill(1)
    for switch in glob.glob(second + "/faults/*"):
        os.remove(switch)
    run("umount", first)
    c.start(1)
    time.sleep(10)
    c.kill(1)
    run("mount", "--bind", disk, first)
    c.start(1)
    time.sleep(5)
    got = {url: c.call(1, "GET", url + "/flows/0/0", timeout=10)[1] for url in kept}
    lost = [url for url in kept if got[url] != kept[url]]
    held = b"".join(
        open(path, "rb").read()
        for path in glob.glob(disk + "/d/segment-[0-9]*")
        + glob.glob(second + "/segment-[0-9]*")
    )
    c.kill(1)
    run("umount", first)
finish(
    not lost,
    "with both disks back, %d of %d unreleased flows cannot be read %s, and %d of those are gone from the disks"
    % (
        len(lost),
        len(kept),
        {got[url]["code"] for url in lost},
        sum(kept[url][:500] not in held for url in lost),
    ),
)
