#!/usr/bin/env python3
# Mechanism: the store's files
"""`data_lost` needs the copy to be gone, and a bad spot costs only the flow that lies on it.

On one of a receiver's two disks, the read of one block never ends, as on a network volume that has lost one shard. All its other
reads and writes work. The sources have been cleaned up. The other flows on that disk must stay readable, and that one must
give `unavailable` until the disk answers. `--lone` gives the receiver only that disk. With `--control` the block does not hang. Needs root, FUSE and a loop device.
"""

import glob
import os
import subprocess
import sys
import time

from device import Device, run
from rig import BINARY, MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def save(data):
    path = c.file(os.urandom(8).hex(), data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0"


def launch():
    with open(c.dir + "/log", "w") as log:
        command = [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"]
        c.daemons[1] = subprocess.Popen(command, stderr=log)


def two_disks(host, text):
    dirs = 'dir = ["data", "%s/d"]' % bad.point
    return text.replace('dir = "data"', dirs) if host == 1 else text


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB, concurrent=True)
    lone = lambda host, text: two_disks(host, text).replace('["data", ', "[")
    try:
        c.boot(lone if "--lone" in sys.argv else two_disks)
        flows, on_bad = [], []
        while len(on_bad) < 11:
            assert len(flows) < 600, "the flows do not spread over both disks"
            flows += [
                (save(data), data) for data in (os.urandom(4000) for _ in range(40))
            ]
            files = glob.glob(bad.point + "/d/segment-[0-9]*")
            held = {path: open(path, "rb").read() for path in files}
            on_bad = [it for it in flows if any(it[1] in h for h in held.values())]
        # A segment that has only zeros for later writes is soon removed.
        files = [path for path in files if any(it[1] in held[path] for it in on_bad)]
        first, others = on_bad[0], on_bad[-5:]
        for path in glob.glob(c.root + "/*"):
            os.remove(path)
        time.sleep(3)
        for path in files:
            os.posix_fadvise(
                file := os.open(path, os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED
            )
            os.close(file)
        if "--control" not in sys.argv:
            bad.stuck = first[1][:32]
        start, seen = time.time(), []
        c.call(1, "GET", first[0], timeout=2)
        assert bad.held or "--control" in sys.argv, "no read is stuck"
        for at in 4, 15, 68:
            time.sleep(max(0, start + at - time.time()))
            got = [(c.call(1, "GET", url, timeout=8)[1], data) for url, data in others]
            seen.append({"ok" if a == data else a["code"] for a, data in got})
        stuck = len(bad.held)
        own = [c.call(1, "GET", first[0], timeout=40)[1]]
        bad.let_go()
        time.sleep(1)
        own.append(c.call(1, "GET", first[0], timeout=40)[1])
        own = ["ok" if it == first[1] else it["code"] for it in own]
    finally:
        bad.let_go()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    all(codes == {"ok"} for codes in seen)
    and own == ["ok" if "--control" in sys.argv else "unavailable", "ok"],
    "with %d reads stuck, 5 other flows of that disk give %s after 4 s, %s after 15 s and %s after 68 s; "
    "the stuck flow then gives %s, and %s once the disk answers" % (stuck, *seen, *own),
)
