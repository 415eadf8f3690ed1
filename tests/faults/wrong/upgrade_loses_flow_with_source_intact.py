#!/usr/bin/env python3
"""A receiver whose disk is swapped in the stop for the upgrade from 0.2.0 waits for the old one.

No digest was recorded, so even a source with its declared `crc32c` proves nothing. Reads must be refused with the
remedy, and not as `data_lost`. The old disk must then serve, and from then on the source repairs the flow."""

import os
import shutil
import sys
import time

from old_disks import Upgraded
from rig import finish

DATA, CRC32C = b"123456789", 0xE3069283


def prepare():
    flow = {"from": 0, "to": 1, "path": c.file("a", DATA), "crc32c": CRC32C}
    url = c.submit(0, {"flows": [flow]})[0]
    assert c.outcome(0, url, 10) == "complete"
    c.stop_all()
    return url


def restart_on(other):
    c.kill(1)
    shutil.rmtree(disk)
    if other:
        os.rename(other, disk)
    c.start(1)


with Upgraded(6) as c:
    url, disk = c.left_by_old_release(prepare), c.home(1) + "/data"
    os.rename(disk, disk + ".old")
    for host in range(c.count):
        c.start(host)
    time.sleep(3)
    refusal = c.call(1, "GET", url + "/flows/0/0")[1]
    if "--for-good" in sys.argv:
        finish(refusal == DATA, f"an empty disk gives {refusal}")
    restart_on(disk + ".old")
    returned = c.check(1, url, DATA)
    while c.call(1, "GET", "/v1/host")[1]["handovers_left"]:
        time.sleep(0.1)
    restart_on(None)
    repaired = c.check(1, url, DATA)
finish(
    "old disk" in str(refusal)
    and (refusal["code"], returned, repaired) == ("unavailable", "ok", "ok"),
    f"an empty disk gives {refusal}, the old one {returned}, and then an empty one {repaired}",
)
