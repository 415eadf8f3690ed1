#!/usr/bin/env python3
"""`data_lost` is said only when it is so, and a disk that is back is used although its host writes nothing.

Flows lie on a receiver's two disks, and their sources are gone. One disk fails, and is later mounted again: first while
the host is idle and nobody reads, then with a reader, and then across a restart. While it is away, reads must give
`unavailable` and name it. Once it is back they must succeed. With `--control` it stays.
"""

import sys
import time

from device import Image, Stage, spread_stage
from rig import Cluster, finish

with Cluster(3) as c:
    point = c.dir + "/disk"
    disk = Image(point + ".image", point)
    dirs = f'dir = ["{point}/d", "data"]'
    c.boot(lambda host, text: text if host else text.replace('dir = "data"', dirs))
    stage, away, back = spread_stage(c).without_sources(), [], []
    # A read of one of these may find the disk away after its answer has begun.
    longer, cut = Stage(c).without_sources(), set()

    def fail():
        time.sleep(2)
        disk.shut_down()

    def mend():
        disk.mount()
        time.sleep(3)
        back.append(stage.read() | longer.read())

    def read_away():
        away.append(stage.read())
        cut.update(longer.read() - {"ok", "unavailable"})

    if "--control" not in sys.argv:
        fail()
        disk.detach()
        mend()

        fail()
        read_away()
        disk.detach()
        mend()

        c.stop(0)
        disk.detach()
        c.start(0)
        read_away()
        mend()
    back.append(stage.read())
    disk.detach()
advice = f"tagflow disk remove --give-up {point}/d"
finish(
    all(got == {"ok", "unavailable"} for got in away)
    and cut <= {"no answer: IncompleteRead"}
    and all(got == {"ok"} for got in back)
    and all(advice in message for message in stage.messages | longer.messages - {""}),
    f"away: {away}, and {cut}; back: {back}; {sorted(stage.messages)[:1]}",
)
