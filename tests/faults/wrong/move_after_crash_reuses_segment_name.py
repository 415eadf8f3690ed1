#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

A receiver crashes just as it has begun a segment, and moves from disk a to disk b, with a copy of its journal. Later it is started on a again,
saves another flow, and has b's segments moved back. Both flows must be read, with their sources gone. `--control` has a clean stop for the crash.
"""

import glob
import os
import re
import sys
import time
from pathlib import Path

from rig import MIB, Cluster, finish


def stop():
    c.daemons[1].terminate()
    assert c.daemons.pop(1).wait(20) == 0


def start(disk):
    path = Path(home + "/tagflow.toml")
    path.write_text(re.sub(r"(?m)^dir = .*", f'dir = "{disk}"', path.read_text()))
    c.start(1)


def segments(disk):
    return set(glob.glob("segment-*", root_dir=f"{home}/{disk}"))


def move(old, new):
    for name in segments(old):
        os.rename(f"{home}/{old}/{name}", f"{home}/{new}/{name}")


def submit(size):
    data = os.urandom(size)
    flows = [{"from": 0, "to": 1, "path": c.file("source", data)}]
    return c.submit(0, {"flows": flows})[0], data


def read(url, data):
    body = c.call(1, "GET", url + "/flows/0/0", timeout=30)[1]
    if isinstance(body, dict):
        return body["code"]
    return "ok" if body == data else "wrong bytes"


def complete(url, data):
    assert c.outcome(0, url, 30) == "complete"
    os.unlink(c.root + "/source")
    assert read(url, data) == "ok"


with Cluster(3) as c:
    c.boot(
        lambda _, text: re.sub(r"(?m)^gbps = .*", "gbps = 0.02", text).replace(
            'dir = "data"', 'dir = "a"'
        )
    )
    home = c.home(1)
    os.mkdir(home + "/b")
    time.sleep(2)
    # It takes over a second, so no verdict brings the new segment into the journal.
    first = submit(4 * MIB)
    end = time.time() + 20
    while not any(map(os.path.getsize, glob.glob(home + "/a/segment-[0-9]*"))):
        assert time.time() < end
        time.sleep(0.001)
    if "--control" in sys.argv:
        stop()
    else:
        c.kill(1)
    move("a", "b"), start("b"), complete(*first)
    stop(), start("a")
    second = submit(100_000)
    complete(*second)
    stop()
    both = sorted(segments("a") & segments("b"))
    move("b", "a"), start("a")
    got = [read(*first), read(*second)]
finish(got == ["ok", "ok"], f"both disks had {both}, and the flows give {got}")
