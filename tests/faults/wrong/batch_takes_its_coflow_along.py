#!/usr/bin/env python3
"""An independent coflow completes with its saved batches, whatever becomes of the others, of their sources and of their senders."""

import os

from addressed import Site
from rig import finish
from streams import Stream

with Site(5) as c:
    c.found()
    s, data = Stream(c), [os.urandom(200_000) for _ in range(3)]
    paths = [c.file(str(n), it) for n, it in enumerate(data)]
    late = {
        "flows": [
            {"from": 1, "to": 3, "path": paths[1]},
            {"from": 1, "to": 3, "path": paths[1] + "x", "late": True},
        ]
    }
    s.call("PUT", "/batches/0?task=7", late)
    got = [s.add(1, [(1, 3, paths[0] + "x")]), s.fate(1)]
    s.add(2, [(2, 3, paths[0]), (2, 4, paths[0])], "?task=7")
    got += [s.fate(2), s.fate(0), s.read(3, 0), s.add(3, [(1, 3, paths[1])], "?task=7")]
    s.add(4, [(1, 3, paths[1])])
    s.add(5, [(2, 3, paths[2])])
    got += [s.fate(4), s.fate(5)]
    for path in paths:
        os.unlink(path)
    s.call("DELETE", "/batches/4")
    got += [s.read(3, 4)]

    # The steward, a sender and a receiver restart, and the other receiver loses its disk.
    for host in (0, 2, 3, 4):
        c.kill(host)
        if host == 4:
            c.wipe(host)
        c.start(host)
        c.settled()
    got += [s.read(4, 2, 1), s.fate(2, 1), s.read(3, 2) == data[0]]
    s.call("DELETE", "/batches/2")
    s.add(6, [(1, 4, c.file("0", data[1]))], "?task=7")
    got += [s.fate(6)]
    c.kill(2)
    got += [
        s.finish(),
        s.call("GET")["flows"],
        s.read(3, 5) == data[2],
        s.read(4, 6) == data[1],
    ]
expected = ["source_missing"] * 2 + ["saved"] + ["superseded"] * 3 + ["saved"] * 2
expected += ["withdrawn", "data_lost", "lost", True, "saved", "complete", 2, True, True]
finish(got == expected, f"the steps gave {str(got)[:500]}")
