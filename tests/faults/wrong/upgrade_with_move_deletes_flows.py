#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
"""storage.md, Remove a disk: "That directory may be new ..., and the move may come after a start on it."

No fault. Host 0 of three is stopped cleanly under 0.3.0 ($TAGFLOW_OLD), and is upgraded and started on a new disk, where it saves more. Then it is
stopped and the old segments are moved there. Every complete flow must be read. `--punched` saves nothing on the new disk, and has 0.3.0 release some flows first.
`--no-early` moves the files before the new release's first start. `--control` has the new release make the first stop.
`--with-journal` copies the journal too, as the manual says. Without that, the bytes of `--punched` are only kept.
"""

import glob
import json
import os
import re
import shutil
import sys
import time

import rig
from rig import Cluster, finish

CONTROL = "--control" in sys.argv


def listing(text, *names):
    return re.sub(r"(?m)^dir = .*", "dir = " + json.dumps(names), text)


def save(count):
    for _ in range(count):
        data = os.urandom(100_000)
        source = c.file("s%d" % len(saved), data)
        url = c.submit(1, {"flows": [{"from": 1, "to": 0, "path": source}]})[0]
        assert c.outcome(1, url, 20) == "complete"
        os.unlink(source)
        saved.append((url, data))


NEW, saved, PUNCHED = rig.BINARY, [], "--punched" in sys.argv
with Cluster(3) as c:
    rig.BINARY = os.environ["TAGFLOW_OLD"]
    c.boot(lambda host, text: listing(text, "a"))
    save(30 if PUNCHED else 10)
    if PUNCHED:
        for url, _ in saved[::3]:
            c.call(1, "DELETE", url)
        del saved[::3]
        time.sleep(8)
    rig.BINARY = NEW
    for host in (1, 2, 0)[: 3 if CONTROL else 2]:
        c.stop(host), c.start(host), time.sleep(2)
    if CONTROL and PUNCHED:
        time.sleep(8)
    if "--no-early" not in sys.argv:
        c.stop(0), c.start_on("b")
        save(0 if PUNCHED else 10)
    c.stop(0), c.move("a", "b")
    if "--with-journal" in sys.argv:
        for name in "journal-0", "journal-1":
            shutil.copy(
                f"{c.home(0)}/a/{name}", f"{c.home(0)}/b/segment-with-old-{name}"
            )
    size = lambda: sum(
        os.stat(p).st_blocks * 512 for p in glob.glob(c.home(0) + "/b/segment-[0-9]*")
    )
    before = size()
    c.start_on("b"), time.sleep(8)
    after = size()
    bodies = [(c.call(0, "GET", url + "/flows/0/0")[1], data) for url, data in saved]
    lost = [
        b["code"] if isinstance(b, dict) else "wrong" for b, data in bodies if b != data
    ]
finish(
    not lost,
    f"{len(lost)} of {len(saved)} complete flows are not read {set(lost)}; segments held {before} bytes, and now {after}",
)
