#!/usr/bin/env python3
"""A read error that passes, at the start after a crash, has confirmed bytes deleted from a sound disk.

Promise (storage.md; B8, B53, B54, C9): "an error that passes costs nothing". A copy that may be on a failing disk gives
`unavailable`, and saved bytes are deleted only when their owner asks.

Host 3 saves a batch of four flows, and is killed. The sources are deleted. While it starts again, one sector of the first flow gives
EIO. The error then passes, having changed no byte. The flows are read, and again after a clean restart. The journal must not have
indexed them yet, so there are up to four rounds. With `--control` the sector fails just after the start, under a read.
"""

import glob
import os
import time

from addressed import Site
from device import Device, run
from rig import MIB, finish
from rigs.open_coflows import CONTROL, found


def stored():
    return b"".join(
        open(it, "rb").read() for it in glob.glob(point + "/d/segment-[0-9]*")
    )


def reads():
    answers = (c.call(3, "GET", f"{url}/flows/0/{n}")[1] for n in range(4))
    return ["ok" if it == body else it["code"] for it, body in zip(answers, bodies)]


with Site(3) as c:
    found(c, [])
    c.machine(3, c.token(), [0], True)
    point = c.home(3) + "/a"
    disk = Device(point, point, 512 * MIB)
    try:
        c.start_on(point + "/d", host=3)
        assert c.settled()
        for turn in range(1, 5):
            time.sleep(3)
            url = c.submit(0, {"open": True, "independent": True})[0]
            bodies = [os.urandom(MIB) for _ in range(4)]
            flows = [
                {"from": 1, "to": 3, "path": c.file(str(n), it)}
                for n, it in enumerate(bodies)
            ]
            assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
            events = c.call(0, "GET", url + "/batches?after=0&wait_ms=30000")[1][
                "events"
            ]
            c.kill(3)
            assert events == [{"batch": 0, "state": "saved"}]
            for flow in flows:
                os.unlink(flow["path"])
            sector = next(
                it for at in (5_000, 9_000) if (it := bodies[0][-at:][:16]) in stored()
            )
            run("umount", point)
            run("mount", "-o", "loop", disk.node, point)
            disk.bad = None if CONTROL else sector
            c.start(3)
            if CONTROL:
                disk.bad = sector
                assert reads()[0] == "unavailable"
            disk.bad = None
            if c.daemons[3].poll() is not None:
                assert "cannot read segment-" in open(c.home(3) + "/log").read()
                c.start(3)
            if set(first := reads()) != {"ok"}:
                break
        time.sleep(8)
        c.stop(3)
        c.start(3)
        later, is_there = reads(), sector in stored()
        c.stop(3)
    finally:
        disk.remove()
finish(
    set(first + later) == {"ok"},
    f"round {turn}: once the error has passed the flows give {first}, and after a restart {later}. "
    f"The sector's bytes are {'still in' if is_there else 'gone from'} the segments",
)
