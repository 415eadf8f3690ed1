#!/usr/bin/env python3
"""A late disk brings back flows that a read with `anywhere=true` had fetched. They stay for good, and the host cannot leave.

Promise (api.md): a release "frees its bytes". copies.md: such flows only "pass through the reading host's disk", and a drain
"returns when the host can be stopped".

Steps: host 0 has disks a and b, and no part in a coflow. Disk b fails, so that its journal is surely the older. Host 0 is killed
while a client reads the coflow there. It starts with b mended and a late, and a is then mounted. The coflow is released.
Expected: host 0 has no bytes, and leaves. Came: it lists a coflow under a made-up ID, and `tagflow leave` waits for that.
With --control both disks are mounted at the restart. With --sound-b disk b does not fail, which makes it a race.
"""

import sys
import time

from addressed import Site
from device import Image
from pool import limits, until
from rig import MIB, finish
from rigs.copies import CONTROL, submit

with Site(5) as c:
    a, b = (Image(f"{c.dir}/image-{it}", f"{c.dir}/{it}") for it in "ab")
    c.found(limits(host_timeout_ms=5000), only=[])
    c.edit(
        0,
        lambda text: text.replace(
            'dir = "data"', f"dir = {[a.point + '/d', b.point + '/d']}"
        ),
    )
    for host in range(5):
        c.start(host)
    assert c.settled()
    c.stop(0)  # It leaves all records on both disks.
    c.start(0)
    assert c.settled()
    url = submit(c, [(1, 2)], at=1, size=16 * MIB)[0]
    "--sound-b" in sys.argv or b.shut_down()
    reader = c.request(0, "GET", url + "/flows/0/0?anywhere=true")
    assert reader.status == 200 and reader.read(1000)
    c.kill(0)
    b.detach()
    b.mount()
    CONTROL or a.detach()
    c.start(0)
    time.sleep(1)
    CONTROL or a.mount()
    assert until(
        lambda: (
            {it["state"] for it in c.call(0, "GET", "/v1/host/disks")[1]} == {"in_use"}
        ),
        30,
    )
    assert c.call(1, "DELETE", url)[0] == 200
    has_left = c.command(0, "leave", seconds=40)
    listed = [(it["id"], it["bytes"]) for it in c.call(0, "GET", "/v1/coflows")[1]]
    finish(
        has_left and not listed,
        f"the host {'has left' if has_left else 'has not left after 40 s'}, and lists {listed}",
    )
