#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

No fault. A lone host has an open coflow, and is moved from disk a to disk b. The coflow is sealed and completes, and its source is cleaned up. The host is then
moved back, but is started twice on a (`--once`: once), and takes no call, before the files are moved. The coflow must be complete and readable afterwards.
`--control` moves the files before that start.
"""

import glob
import os
import shutil
import sys
import time

from rig import Cluster, finish

DATA = os.urandom(100_000)


def stop():
    c.daemons[0].terminate()
    assert c.daemons.pop(0).wait() == 0


def move(old, new):
    os.makedirs(f"{home}/{new}", exist_ok=True)
    for path in glob.glob(f"{home}/{old}/segment-*"):
        shutil.copy(path, f"{home}/{new}")
        os.unlink(path)


def relist(old, new):
    text = open(home + "/tagflow.toml").read()
    with open(home + "/tagflow.toml", "w") as out:
        out.write(text.replace(f'dir = "{old}"', f'dir = "{new}"'))


def add(number):
    flows = [{"from": 0, "to": 0, "path": c.file(str(number), DATA)}]
    assert c.call(0, "PUT", f"{url}/batches/{number}", {"flows": flows})[0] == 200
    end = time.time() + 20
    while c.call(0, "GET", url)[1]["flows_saved"] <= number:
        assert time.time() < end
        time.sleep(0.05)


with Cluster(1) as c:
    c.boot(lambda host, text: text.replace('dir = "data"', 'dir = "a"'))
    home, url = c.home(0), c.submit(0, {"open": True})[0]
    add(0)
    stop(), move("a", "b"), relist("a", "b"), c.start(0)
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 20) == "complete"
    os.unlink(c.root + "/0")
    stop(), relist("b", "a")
    if "--control" in sys.argv:
        move("b", "a")
    for _ in range(1 if "--once" in sys.argv else 2):
        c.start(0), time.sleep(3), stop()
    move("b", "a"), c.start(0)
    state, body = c.outcome(0, url, 20), c.call(0, "GET", url + "/flows/0/0")[1]
finish(
    state == "complete" and body == DATA,
    "after the move the coflow is %s, and a read gives %s"
    % (state, "its bytes" if body == DATA else body),
)
