#!/usr/bin/env python3
"""A block image that was taken after `init --in-place` founds the cluster again, beside the running one.

Promise: P2 and P5. guarantees.md lets three keepers of six "lose synced state at once".

Steps: a founder's disk is imaged before its first start. It grows to six hosts, and a coflow completes. The founder is put
back from the image, within the hour. The others run throughout, and nothing is cut. A client asks the founder for the
coflow, repeats its submission and cancels it.
Expected: `complete` or `unavailable`. Came: `not_found`, and then `cancelled`.
With --control the image's `founder` file is replaced by a copy of itself. It needs root and loop devices.
"""

import time
from pathlib import Path

from addressed import Site
from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join, mount_snapshot, said, snapshot


class Imaged(Site):
    """Only the founder is on the disk at `c`."""

    def home(self, host):
        return f"{self.dir}/host-{host}" if host else super().home(host)


with Imaged(1) as c:
    disk = Image(c.dir + "/image", c.dir + "/c", 1024)
    Path(disk.point, "lost+found").rmdir()
    c.found(limits(call_timeout_ms=3_000), only=[])
    snapshot(disk, disk.path + ".old")
    c.start(0)
    join(c, range(1, 6))
    url = c.submit(4, {"open": True})[0]
    c.call(
        4,
        "PUT",
        url + "/batches/0",
        {"flows": [{"from": 4, "to": 5, "path": c.file("a", b"saved")}]},
    )
    assert said(c.call(4, "POST", url + "/seal?wait_ms=10000")) == "complete"
    c.kill(0)
    disk.detach()
    mount_snapshot(disk.path + ".old", disk.point)
    if CONTROL:
        mark, copy = Path(c.home(0), "founder"), Path(c.home(0), "copy")
        copy.write_text(mark.read_text())
        copy.rename(mark)
    c.spawn(0)
    assert until(lambda: "host" in c.info(0), 30)
    time.sleep(5)
    got = [c.outcome(0, url, 0)]
    c.call(0, "PUT", url, {"open": True})
    got += [said(c.call(0, "POST", url + "/cancel")), c.outcome(4, url, 0)]
    disk.detach()
finish(
    not {"not_found", "cancelled"} & {*got},
    f"a status and a cancel at host 0, and a status at host 4: {got}",
)
