#!/usr/bin/env python3
"""The manual's remedy for a bad sector in the journal takes a lone host back in time, and it answers as if it had forgotten nothing.

Promise (A4, B4, B7, storage.md): a verdict never changes. With a damaged journal, "a lone host waits for `tagflow restore accept`".
"`--give-up` still moves all that can be read".

A coflow is opened, and the host is restarted. That coflow completes, and so does a second. At the next start, the last sector of the
journal's present file, which holds no frame, gives EIO, and the daemon does not start. As storage.md says, a second directory is listed,
and the first is removed with `--give-up`. The first coflow is then cancelled, which must do nothing to a complete one.

Expected: `complete`, or `unavailable`. Came: the first is `open` and then `failed`, and the second is `not_found`. 0.5.0 loses nothing.
With --control the sector is in the journal's other file.
"""

import glob
import os
import time

from addressed import Site
from device import Device, run
from pool import until
from rig import MIB, finish
from rigs.open_coflows import CONTROL, open_with_flow


def state(url, method="GET"):
    body = c.call(0, method, url, timeout=25)[1]
    return body.get("state") or body["code"]


with Site(1) as c:
    c.found(only=[])
    point = c.home(0) + "/a"
    disk = Device(point, point, 512 * MIB)
    try:
        c.start_on(point + "/d")
        assert c.settled()
        first = open_with_flow(c, 0, 0, 0)[0]
        c.stop(0)
        c.start(0)
        assert state(first + "/seal?wait_ms=9000", "POST") == "complete"
        second, data = c.save(0, 0, 300_000)
        time.sleep(3)
        c.stop(0)
        halves = sorted(glob.glob(point + "/d/segment-journal*"), key=os.path.getmtime)
        # The rig knows a bad sector by its bytes.
        mark = os.urandom(16)
        with open(halves[0 if CONTROL else -1], "r+b") as journal:
            journal.seek(-4096, os.SEEK_END)
            assert not any(journal.read()), "the sector is in use"
            journal.seek(-32, os.SEEK_END)
            journal.write(mark)
        run("umount", point)
        run("mount", "-o", "loop", disk.node, point)
        disk.bad = mark
        c.start(0)
        if c.daemons[0].poll() is not None:
            c.edit(0, lambda text: text.replace('/d"]', '/d", "b"]'))
            c.spawn(0)
            assert until(lambda: "host" in c.info(0), 20)
            assert c.command(0, "disk", "remove", point + "/d", "--give-up")
        time.sleep(3)
        seen = [state(first), state(first + "/cancel", "POST"), state(second)]
        read = c.check(0, second, data)
        c.stop(0)
    finally:
        disk.remove()
finish(
    set(seen) <= {"complete", "unavailable"} and read in ("ok", "unavailable"),
    f"one complete coflow is {seen[0]}, and after a cancel {seen[1]}. The other is {seen[2]}, and its flow gives {read}",
)
