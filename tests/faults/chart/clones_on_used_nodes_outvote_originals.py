#!/usr/bin/env python3
"""P2, one verdict. docs/membership.md: machines at new addresses "do not count at all if they began with empty or copied
disks, or have booted since the host last ran at its old address, and are a quorum of a group".

The chart runs three stable pods and two transient ones. The nodes of stable-1 and stable-2 freeze. The transient pods leave, and
their nodes take those stable pods, on snapshots of their volumes. /run/tagflow is the node's, so it has the transient pod's witness.
An open coflow is cancelled. The frozen nodes wake behind a cut, and the owner seals there. Nobody runs `restore accept`.

Expected: one verdict, or `unavailable`. Came: `cancelled` and `complete`.
With --control the clones start on nodes that have run no pod. It needs root, loop devices, nft and helm.
"""

import os
import signal

from device import Image
from machines import cut
from rig import finish
from rigs.chart import CONTROL, FIRST, Chart
from rigs.mishaps import mount_snapshot, said, snapshot

# An original, the pod whose node takes its clone, and the rig's name for that clone.
MOVES = [
    ("stable-1", "transient-a", "stable-01"),
    ("stable-2", "transient-b", "stable-02"),
]

with Chart("[limits]\ncall_timeout_ms = 5000\n") as c:
    disks = {}
    for pod, _, _ in MOVES:
        os.makedirs(c.home(pod) + "/lib")
        disks[pod] = Image(c.home(pod) + "/image", c.home(pod) + "/lib", 1024)
    c.install("stable-1", "stable-2", "transient-a", "transient-b")
    url = c.submit("stable-1", {"open": True})[0]
    flow = {"from": 1, "to": 2, "path": c.file("a", b"saved")}
    assert c.call("stable-1", "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check("stable-2", url, b"saved") == "ok"
    for _, former, _ in MOVES:
        c.send(FIRST, former)
        assert c.command(former, "leave") is not None
        c.stop(former)
    assert c.settled()

    # `cut` counts from 127.0.1.1, and the nodes from 127.0.1.0.
    cut([0, 1], [-1, 2, 3])
    for pod, former, clone in MOVES:
        os.kill(*c.pids(pod), signal.SIGSTOP)
        if not CONTROL:
            os.rename(c.home(former), c.home(clone))
        os.makedirs(c.home(clone) + "/lib", exist_ok=True)
        snapshot(disks[pod], c.home(clone) + "/image")
        disks[clone] = mount_snapshot(c.home(clone) + "/image", c.home(clone) + "/lib")
    for node, (_, _, clone) in enumerate(MOVES, 3):
        assert c.schedule(clone, node), c.last_words(clone)
    c.settled([FIRST, "stable-01", "stable-02"], 20)
    got = [said(c.call(FIRST, "POST", url + "/cancel"))]
    for pod, _, _ in MOVES:
        os.kill(*c.pids(pod), signal.SIGCONT)
    got.append(said(c.call("stable-1", "POST", url + "/seal?wait_ms=5000")))
    for disk in disks.values():
        disk.detach()
finish(
    got != ["cancelled", "complete"],
    "beside the clones the coflow is %s, and at the originals %s" % tuple(got),
)
