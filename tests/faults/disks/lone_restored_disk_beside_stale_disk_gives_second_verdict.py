#!/usr/bin/env python3
"""guarantees.md: a verdict never changes (B4). storage.md: a restored host notices, and a lone one waits.

A lone host has disks a and b. a is backed up while a coflow is open. b fails, and the coflow completes on a alone.
a is restored from the backup, and b works again after the reboot. The host can see that a is a copy.

Expected: `unavailable` or `conflict`, as when a is replaced by an empty disk (--control). With --no-journal a has lost its journal.
With --late it is mounted after the start.
"""

import glob
import os
import shutil
import sys

from device import Image
from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    [a] = c.found_on_a()
    home = c.home(0)
    url = c.submit(0, {"open": True})[0]
    c.give_b_a_journal(0)
    c.stop(0)
    shutil.copytree(home + "/a/d", home + "/backup")
    c.start(0)
    assert c.settled()
    c.second[0].shut_down()
    flows = [{"from": 0, "to": 0, "path": c.file("one", b"one")}]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 30) == "complete"
    c.kill(0)
    c.mend_b(0)
    if "--control" in sys.argv:
        a.detach()
        Image(home + "/new.img", home + "/a")
    elif "--no-journal" in sys.argv:
        for path in glob.glob(home + "/a/d/segment-journal-*"):
            os.unlink(path)
    else:
        shutil.rmtree(home + "/a/d")
        shutil.copytree(home + "/backup", home + "/a/d")
    if "--late" in sys.argv:
        a.detach()
    c.spawn(0)
    assert until(lambda: "epoch" in c.info(0), 60)
    if "--late" in sys.argv:
        a.mount(), c.await_disks(0)
        until(lambda: c.outcome(0, url, 0) != "unavailable", 30)
    first = c.outcome(0, url, 0)
    c.call(0, "POST", url + "/cancel")
    second = c.outcome(0, url, 0)
finish(
    {first, second} <= {"unavailable", "conflict", "complete"},
    f"the complete coflow is {first}, and {second} after a cancel",
)
