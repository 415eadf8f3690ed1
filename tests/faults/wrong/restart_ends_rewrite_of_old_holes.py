#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
"""After the upgrade each host rewrites the segments that 0.3.0 ($TAGFLOW_OLD) punched, so that their flows can be found without the journal.

0.3.0 punches holes before complete flows. The receiver is upgraded, and restarted cleanly at once. It gets 25 s more, and then loses its journal.
`--back` has no such restart: the receiver had run 0.4.0 ($TAGFLOW_MIDDLE), and had gone back. `--control` has neither. `--brisk` allows 4 s.
"""

import glob
import os
import sys
import time

import rig
from rig import MIB, Cluster, finish

NEW, OLD = rig.BINARY, os.path.abspath(os.environ["TAGFLOW_OLD"])


def save():
    data = os.urandom(4 * MIB)
    path = c.file("source", data)
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]
    assert c.outcome(0, url, 20) == "complete"
    os.unlink(path)
    return url, data


def restart(host, binary):
    rig.BINARY = binary
    c.daemons[host].terminate()
    c.daemons.pop(host).wait()
    c.start(host)


def files(pattern):
    return set(glob.glob(c.home(1) + "/data/" + pattern))


with Cluster(4) as c:
    rig.BINARY = OLD
    c.boot()
    if "--back" in sys.argv:
        restart(1, os.environ["TAGFLOW_MIDDLE"])
        restart(1, OLD)
    flows = [save() for _ in range(64)]
    for url, _ in flows[::2]:
        assert c.call(0, "DELETE", url)[0] == 200
    time.sleep(8)
    old = files("segment-[0-9]*")
    for host in 0, 2, 3, 1:
        restart(host, NEW)
    if not sys.argv[1:]:
        time.sleep(0.2)
        restart(1, NEW)
    end = time.time() + (4 if "--brisk" in sys.argv else 25)
    while old & files("segment-[0-9]*") and time.time() < end:
        time.sleep(0.2)
    left = old & files("segment-[0-9]*")
    c.kill(1)
    list(map(os.unlink, files("segment-journal-*")))
    c.start(1)
    got = [
        (c.call(1, "GET", url + "/flows/0/0", timeout=25)[1], data)
        for url, data in flows[1::2]
    ]
    lost = [body["code"] for body, data in got if body != data]
finish(
    not lost,
    "%d old segments were never rewritten; of 32 intact flows, %d give %s"
    % (len(left), len(lost), set(lost)),
)
