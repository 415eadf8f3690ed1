#!/usr/bin/env python3
# Takes minutes
# Mechanism: the store's files
"""The saved flows of a failed coflow can be read until its release, and disks that take turns lose nothing.

As in compaction_in_turns_loses_flow, saved flows have bytes on both of a receiver's disks, which take turns, and each turn compacts a segment. Here their
coflow was cancelled. With both disks back, every read must give the bytes. With `--control` the coflow is complete instead.
Needs root and loop devices.
"""

import glob
import os
import random
import subprocess
import sys
import threading
import time

from rig import Cluster, finish, new_id

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def add(url, number, data):
    """One flow, saved before the next."""
    path = c.file("%s-%d" % (url[-12:], number), data)
    assert (
        c.call(
            0,
            "PUT",
            "%s/batches/%d" % (url, number),
            {"flows": [{"from": 0, "to": 1, "path": path}]},
        )[0]
        == 200
    )
    assert c.call(1, "GET", "%s/flows/%d/0" % (url, number))[1] == data


def segments(disk):
    return set(glob.glob(disk + "/d/segment-[0-9]*"))


def shares(data):
    """The percentage of `data` that each disk has."""
    held = [
        b"".join(open(path, "rb").read() for path in segments(disk)) for disk in disks
    ]
    return [
        sum(data[at : at + 16] in part for at in range(0, len(data), len(data) // 100))
        for part in held
    ]


def restart_with(present):
    """Returns the segments from before the start, since a compaction can follow it at once."""
    c.kill(1)
    for disk in disks:
        if os.path.ismount(disk):
            run("umount", disk)
        if disk in present:
            run("mount", "-o", "loop", disk + ".image", disk)
    before = set().union(*map(segments, present))
    c.start(1)
    return before


def release():
    for url in released:
        c.call(0, "DELETE", url)


def configure(host, text):
    text = text.replace("gbps = 1.0", "gbps = 0.05")
    return (
        text.replace('dir = "data"', 'dir = ["%s/d", "%s/d"]' % tuple(disks))
        if host == 1
        else text
    )


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            os.mkdir(disk)
            run("mkfs.ext4", "-q", "-b", "4096", disk + ".image", "1G")
            run("mount", "-o", "loop", disk + ".image", disk)
        c.boot(configure)
        # Many coflows, since one's flows may all have the same home.
        urls = ["/v1/coflows/" + new_id() for _ in range(40)]
        released = urls[20:]
        for url in urls:
            assert c.call(0, "PUT", url, {"open": True})[0] == 200
        for number in range(100, 900):
            add(urls[number % 20], number, os.urandom(1000))
            add(released[number % 20], number, os.urandom(3900))
        # A flow spills to the other disk when its home is busy for a moment.
        split = {}
        for _ in range(60):
            target, data, frozen = (
                "/v1/coflows/" + new_id(),
                os.urandom(400_000),
                random.choice(disks),
            )
            assert c.call(0, "PUT", target, {"open": True})[0] == 200
            run("fsfreeze", "--freeze", frozen)
            thaw = threading.Timer(0.25, run, ["fsfreeze", "--unfreeze", frozen])
            thaw.start()
            add(target, 0, data)
            thaw.join()
            if 0 < min(shares(data)) and max(shares(data)) < 100:
                split[target] = data
            else:
                released.append(target)
            if len(split) == 3:
                break
        assert split, "no flow went to both disks"
        for target in split:
            end = "/seal?wait_ms=10000" if "--control" in sys.argv else "/cancel"
            assert c.call(0, "POST", target + end)[1]["state"] in ("complete", "failed")
        for url in urls:
            assert (
                c.call(0, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
            )
        for path in glob.glob(c.root + "/*"):
            os.remove(path)
        time.sleep(3)
        compacted = []
        for disk in disks:
            old = restart_with([disk])
            release()
            end = time.time() + 40
            # A segment with nothing live goes at once, before any compaction has run.
            while time.time() < end:
                if old - segments(disk) and segments(disk) - old:
                    break
                time.sleep(0.1)
            time.sleep(1)
            compacted.append(bool(segments(disk) - old))
        rounds = []
        for number in range(6):
            # The reader comes as soon as the host is up, and again 3 s later.
            time.sleep(3) if number % 2 else restart_with(disks)
            got = {
                target: c.call(1, "GET", target + "/flows/0/0", timeout=20)[1]
                for target in split
            }
            rounds.append(
                [
                    "ok" if got[target] == data else got[target]["code"]
                    for target, data in split.items()
                ]
            )
    finally:
        for number in list(c.daemons):
            c.kill(number)
        for disk in filter(os.path.ismount, disks):
            run("umount", disk)
finish(
    all(compacted) and all(set(codes) == {"ok"} for codes in rounds),
    "with both disks back, reads at once and 3 s after each of three starts give %s; compacted: %s"
    % (rounds, compacted),
)
