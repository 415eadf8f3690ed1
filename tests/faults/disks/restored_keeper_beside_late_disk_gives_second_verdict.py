#!/usr/bin/env python3
"""guarantees.md: a verdict never changes (B4, B7, D2, F24). storage.md: "disks may leave and return in any order".

As one_give_up_ends_quorums_wait.py: keepers 1 and 2 of three have a coflow's `complete` only on their disk a, and host 0 was
down. All restart. Host 2's disk a is only late. Host 1's disk a is restored from a file backup, which the host can notice.
So just one keeper has lost state. The owner cancels, which must leave a verdict alone. Host 2's disk is then mounted.

Expected: `unavailable`, and then `complete`. With --control host 2's disk is on time.
With --no-journal host 1's disk a has lost its journal instead. With --damaged that journal has bad blocks.
With --both both of host 1's disks are restored. With --one-disk host 1 has only disk a. With --mark `restore mark` is run.
"""

import glob
import os
import shutil
import sys

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import said
from rigs.second_disk import SecondDisk

has = lambda flag: "--" + flag in sys.argv
with SecondDisk(3) as c:
    c.found(limits(call_timeout_ms=5000), only=[])
    a, b = (
        [Image(f"{c.home(i)}/{it}.img", f"{c.home(i)}/{it}", 96) for i in range(3)]
        for it in "ab"
    )
    home, restored = c.home(1), "ab" if has("both") else "a"
    for host in range(3):
        c.start_with(host, "a" if host == 1 and has("one-disk") else "ab")
    assert c.settled()
    c.token()  # Ends the founders' hour.
    assert c.settled()
    url = c.submit(0, {"open": True})[0]
    assert until(lambda: said(c.call(0, "PUT", url, {"open": True})) == "open", 60)
    for host in 1, 2:
        c.stop(host)
        for it in restored if host == 1 else "":
            shutil.copytree(f"{home}/{it}/d", f"{home}/backup-{it}")
        c.start(host)
        assert c.settled()
        if host == 2 or not has("both"):
            b[host].shut_down()
    c.stop(0)
    flows = [{"from": 1, "to": 2, "path": c.file("part", data := os.urandom(50_000))}]
    assert until(
        lambda: c.call(1, "PUT", url + "/batches/0", {"flows": flows})[0] == 200, 60
    )
    assert until(
        lambda: said(c.call(1, "POST", url + "/seal?wait_ms=3000")) == "complete", 60
    )
    for host in 1, 2:
        c.kill(host)
        b[host].detach(), b[host].mount()
    journals = glob.glob(home + "/a/d/segment-journal-*")
    if has("no-journal"):
        for path in journals:
            os.unlink(path)
    elif has("damaged"):
        for path in journals:
            with open(path, "r+b") as out:
                out.seek(4096), out.write(b"\xff" * 8192)
    else:
        for it in restored:
            shutil.rmtree(f"{home}/{it}/d")
            shutil.copytree(f"{home}/backup-{it}", f"{home}/{it}/d")
    if has("mark"):
        c.restore("mark", 1)
    has("control") or a[2].detach()
    for host in range(3):
        c.start(host)
    c.settled(seconds=3)
    meanwhile = said(c.call(0, "POST", url + "/cancel"))
    if not has("control"):
        a[2].mount(), c.await_disks(2)
    look = lambda: [c.outcome(host, url, 0) for host in range(3)]
    until(lambda: look() == ["complete"] * 3, 5 if meanwhile == "cancelled" else 60)
    back, read = look(), c.check(2, url, data)
finish(
    meanwhile in ("complete", "unavailable")
    and back == ["complete"] * 3
    and read == "ok",
    f"a cancel of the complete coflow gives {meanwhile}; with host 2's disk back: {back}, and its flow: {read}",
)
