#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes of its call.

The receiver is paused, so no host has any of a source. Straight after each answer, the file is rewritten, with other
bytes or with the same, or is appended to beyond its extents. In the second round the sender then restarts. Other bytes
must fail the coflow, and the rest must complete.
"""

import os
import signal

from rig import Cluster, finish, new_id

SIZE = 20_000
OLD, NEW = os.urandom(SIZE), os.urandom(SIZE)
CHANGES = {"other": ("wb", NEW), "same": ("wb", OLD), "appended": ("ab", NEW)}


def submit(change, parts):
    """Small extents of one file are opened together."""
    path, length = c.file(new_id(), OLD), SIZE // parts
    cuts = [{"offset": at, "length": length} for at in range(0, SIZE, length)]
    flows = [{"from": 0, "to": 1, "extents": [{"path": path, **it}]} for it in cuts]
    url, status, answer = c.submit(2, {"flows": flows})
    with open(path, CHANGES[change][0]) as file:
        file.write(CHANGES[change][1])
    assert status == 200, answer
    return url


wrong = []
with Cluster(6) as c:
    c.boot()
    for restarts in False, True:
        c.save(0, 1, 1)
        c.daemons[1].send_signal(signal.SIGSTOP)
        urls = {(it, parts): submit(it, parts) for it in CHANGES for parts in (1, 20)}
        if restarts:
            c.stop(0)
            c.start(0)
        c.daemons[1].send_signal(signal.SIGCONT)
        for (change, parts), url in urls.items():
            if (end := c.outcome(2, url, 30)) == "complete":
                end = c.check(1, url, OLD[: SIZE // parts])
            if end != ("source_changed" if change == "other" else "ok"):
                wrong.append(f"{change} bytes in {parts} flows, {restarts=}: {end}")
finish(not wrong, "; ".join(wrong) or "only other bytes fail")
