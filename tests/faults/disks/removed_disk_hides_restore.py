#!/usr/bin/env python3
"""A removed directory must not vouch for a disk that is restored from an older backup, or one ID gets two verdicts.

Promise (storage.md): a host whose directories were restored from files "notices by the `reached-` file, and waits". A removed
path "stays out of use". guarantees.md: a verdict never changes.

Steps: a lone host has disks a and b. a is backed up. b is removed, and stays listed. A coflow is opened, and completes.
a is restored from the backup. Expected: the host waits for `tagflow restore accept`.
With --control b is off the list at that start. With --late a is mounted after it.
"""

import shutil
import sys

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    [a] = c.found_on_a()
    home = c.home(0)
    c.stop(0)
    c.start_with(0, "ab")
    c.await_disks(0)
    c.stop(0)
    shutil.copytree(home + "/a/d", home + "/backup")
    c.start(0)
    url = c.submit(0, {"open": True})[0]
    assert c.command(0, "disk", "remove", home + "/b/d")
    flows = [{"from": 0, "to": 0, "path": c.file("one", b"one")}]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 30) == "complete"
    saved = c.save(0, 0, 1000)
    c.stop(0)
    shutil.rmtree(home + "/a/d")
    shutil.copytree(home + "/backup", home + "/a/d")
    if "--control" in sys.argv:
        c.edit(0, lambda it: it.replace(f', "{home}/b/d"', ""))
    if "--late" in sys.argv:
        a.detach()
    c.spawn(0)
    assert until(lambda: "epoch" in c.info(0), 60)
    if "--late" in sys.argv:
        a.mount()
        until(lambda: c.outcome(0, url, 0) == "open", 30)
    first, other = c.outcome(0, url, 0), c.outcome(0, saved[0], 0)
    c.call(0, "POST", url + "/cancel")
    second = c.outcome(0, url, 0)
finish(
    {first, other, second} <= {"unavailable", "conflict", "complete"},
    f"the complete coflow is {first}, and {second} after a cancel; a later one gives {other}",
)
