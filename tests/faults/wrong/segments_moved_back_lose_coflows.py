#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: to remove a disk, stop cleanly and "move its `segment-*` files to another directory of the list".

With no fault, a cluster of one host moves its data from disk a to disk b in that way, completes one coflow and releases another, and later moves back to a, which still has
the files that the first move left. Nothing may change. `--control` empties a first. `--three` does so on three hosts at once.
"""

import glob
import os
import shutil
import sys
import time

from rig import Cluster, finish

COUNT = 3 if "--three" in sys.argv else 1
DATA = os.urandom(2_000_000)


def move(old, new):
    for host in range(COUNT):
        daemon = c.daemons.pop(host)
        daemon.terminate()
        daemon.wait()
    for host in range(COUNT):
        home = c.home(host)
        if "--control" in sys.argv:
            shutil.rmtree(f"{home}/{new}", ignore_errors=True)
        os.makedirs(f"{home}/{new}", exist_ok=True)
        # As `mv` does between two disks.
        for path in glob.glob(f"{home}/{old}/segment-*"):
            shutil.copy(path, f"{home}/{new}")
            os.unlink(path)
        text = open(home + "/tagflow.toml").read()
        with open(home + "/tagflow.toml", "w") as out:
            out.write(text.replace(f'dir = "{old}"', f'dir = "{new}"'))
        c.start(host)


def complete(data):
    path = c.file("source", data)
    url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}]})[0]
    assert c.outcome(0, url, 20) == "complete"
    assert c.call(0, "GET", url + "/flows/0/0")[1] == data
    os.unlink(path)
    return url


def edit(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 3000")
    return text.replace('dir = "data"', 'dir = "a"')


with Cluster(COUNT) as c:
    c.boot(edit)
    released = complete(b"early")
    move("a", "b")
    kept = complete(DATA)
    assert c.call(0, "DELETE", released)[1]["released"]
    move("b", "a")
    time.sleep(12)
    state, body = c.outcome(0, kept, 0), c.call(0, "GET", kept + "/flows/0/0")[1]
    still = c.call(0, "GET", released)[1].get("released")
    files = glob.glob(c.home(0) + "/a/segment-*")
    held = sum(os.stat(path).st_blocks * 512 for path in files)
finish(
    state == "complete" and body == DATA and still,
    "the complete coflow answers %s, the disk holds %d bytes for its %d, and the released one has released: %s"
    % (state, held, len(DATA), still),
)
