#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

No fault. A lone host moves from disk a to disk b, and completes a coflow there. It is started on a again, once or twice, and completes another
before the files are moved back. Both must be complete and readable, and a coflow that was open throughout must keep the batch that it took on b.
`--control` moves the files before those starts.
"""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

from rig import Cluster, finish, new_id


def stop():
    c.daemons[0].terminate()
    c.daemons[0].wait(20)
    del c.daemons[0]


def move(old, new):
    os.makedirs(f"{home}/{new}", exist_ok=True)
    for path in glob.glob(f"{home}/{old}/segment-*"):
        shutil.copy(path, f"{home}/{new}")
        os.unlink(path)


def relist(old, new):
    path = Path(home + "/tagflow.toml")
    path.write_text(path.read_text().replace(f'dir = "{old}"', f'dir = "{new}"'))


def complete(issued=False):
    data = os.urandom(100_000)
    path = c.file("source", data)
    url = "/v1/coflows/" + (
        c.call(0, "POST", "/v1/ids")[1]["id"] if issued else new_id()
    )
    c.call(0, "PUT", url, {"flows": [{"from": 0, "to": 0, "path": path}]})
    assert c.outcome(0, url, 20) == "complete"
    os.unlink(path)
    return url + "/flows/0/0", url, data


def add(url, number):
    flows = [{"from": 0, "to": 0, "path": c.file(str(number), b"batch")}]
    assert c.call(0, "PUT", f"{url}/batches/{number}", {"flows": flows})[0] == 200
    end = time.time() + 20
    while c.call(0, "GET", url)[1]["flows_saved"] <= number:
        assert time.time() < end
        time.sleep(0.05)


wrong = []
for starts in 1, 2:
    with Cluster(1) as c:
        c.boot(lambda host, text: text.replace('dir = "data"', 'dir = "a"'))
        home, saved = c.home(0), {"first": complete()}
        left_open = c.submit(0, {"open": True})[0]
        add(left_open, 0)
        stop(), move("a", "b"), relist("a", "b"), c.start(0)
        saved["on b"] = complete()
        add(left_open, 1)
        stop(), relist("b", "a"), c.let_found()
        if "--control" in sys.argv:
            move("b", "a")
        for start in range(starts):
            c.start(0)
            # A client's own ID would wait for the files.
            saved["on a, %d" % start] = complete(issued=True)
            time.sleep(1.5)
            stop()
        move("b", "a"), c.start(0)
        c.call(0, "POST", left_open + "/seal")
        saved["open"] = left_open + "/flows/1/0", left_open, b"batch"
        for name, (flow, url, data) in saved.items():
            state = c.outcome(0, url, 20)
            body = c.call(0, "GET", flow, timeout=20)[1]
            if state != "complete" or body != data:
                wrong.append((starts, name, state))
finish(not wrong, "the coflows that are lost or unreadable are %s" % wrong)
