#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

No fault. Host 1 of three moves from disk a to the new disk b, and is started on b before the move. Later it gains disk c, and then c is removed by moving
its segments to a. The daemon must start, and serve every flow. If it refuses a directory, the script does as the message says, and takes that off the list.
`--control` makes the first move before the start on b.
"""

import glob
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from rig import Cluster, finish


def stop():
    c.daemons[1].terminate()
    c.daemons.pop(1).wait(20)


def start(*names):
    path = Path(home + "/tagflow.toml")
    path.write_text(
        re.sub(r"(?m)^dir = .*$", "dir = " + json.dumps(names), path.read_text())
    )
    c.start(1)
    return c.daemons[1].poll() is None


def move(old, new):
    os.makedirs(f"{home}/{new}", exist_ok=True)
    for path in glob.glob(f"{home}/{old}/segment-*"):
        shutil.copy(path, f"{home}/{new}")
        os.unlink(path)
    subprocess.run(["sync", "--file-system", home], check=True)


def save():
    for _ in range(8):
        data = os.urandom(100_000)
        path = c.file("source", data)
        url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]
        assert c.outcome(0, url, 20) == "complete"
        os.unlink(path)
        saved[url + "/flows/0/0"] = data


def unreadable():
    got = [(c.call(1, "GET", url, timeout=30)[1], data) for url, data in saved.items()]
    return [body["code"] for body, data in got if body != data]


with Cluster(3) as c:
    c.boot(lambda host, text: text.replace('dir = "data"', 'dir = "a"'))
    home, saved = c.home(1), {}
    for _ in range(5):  # An ordinary life, with a few restarts.
        stop(), start("a")
    save(), stop()
    if "--control" not in sys.argv:
        start("b"), stop()
    move("a", "b"), start("b"), save(), stop()
    start("b", "c"), save()
    assert not unreadable()
    stop(), move("c", "a")
    said = "the daemon starts"
    if not start("b", "a"):
        said = open(home + "/log").read().splitlines()[-1].replace(home + "/", "")
        start(*({"a", "b"} - {said.split()[1]}))
    lost = unreadable()
finish(
    said == "the daemon starts" and not lost,
    "%s. Then %d of %d flows give %s" % (said, len(lost), len(saved), set(lost)),
)
