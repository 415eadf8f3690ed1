#!/usr/bin/env python3
"""docs/sources.md: "The path has led through the same mounts since before the call."

Batches name files that were written and not synced, and their calls wait for a steward. Meanwhile one disk loses power and
is mounted again. Its coflow must not complete with what is left. Those on a sound ext4 disk and a tmpfs must complete.
First only the steward is paused, and then half of the hosts are, with the power going after the call's first second.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from device import Image, run
from rig import finish, new_id
from rigs.absence import sync

SENDER, RECEIVER, FRONT, STEWARD = 0, 1, 2, 3
OLD, NEW = os.urandom(100_000), os.urandom(100_000)
DISKS = "cut", "sound", "memory"


def trial(c, disk, paused, seconds):
    urls = ["/v1/coflows/" + new_id() for _ in DISKS]
    paths = [sync(c.file(f"{it}/{len(paused)}", OLD)) for it in DISKS]
    sync(disk.point)
    for url in urls:
        assert c.call(STEWARD, "PUT", url, {"open": True})[0] == 200
        assert c.call(FRONT, "GET", url)[0] == 200
    for path in paths:
        with open(path, "r+b") as file:
            file.write(NEW)
    for host in paused:
        c.pause(host)

    def add(url, path):
        batch = {"flows": [{"from": SENDER, "to": RECEIVER, "path": path}]}
        c.call(FRONT, "PUT", url + "/batches/0", batch)

    began = time.time()
    calls = ThreadPoolExecutor(len(DISKS)).map(add, urls, paths)
    time.sleep(seconds)
    disk.shut_down()
    disk.detach()
    disk.mount()
    time.sleep(max(0, began + 4 - time.time()))
    for host in paused:
        c.wake(host)
    list(calls)
    for url in urls:
        c.call(FRONT, "POST", url + "/seal")
        end = c.outcome(FRONT, url, 60)
        is_new = c.call(RECEIVER, "GET", url + "/flows/0/0")[1] == NEW
        yield end if end != "complete" else "right" if is_new else "wrong"


with Site(6) as c:
    disk, _ = (Image(f"{c.dir}/{it}.image", f"{c.root}/{it}", 64) for it in DISKS[:2])
    run("mount", "--mkdir", "-t", "tmpfs", "none", c.root + "/memory")
    c.found()
    ends = []
    for paused, seconds in ([STEWARD], 0.5), ([STEWARD, 4, 5], 2.5):
        assert c.settled()
        ends.append(list(trial(c, disk, paused, seconds)))
finish(
    all(it[0] != "wrong" and it[1:] == ["right", "right"] for it in ends),
    f"the coflows on the disks {DISKS} were {ends}",
)
