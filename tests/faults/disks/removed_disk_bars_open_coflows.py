#!/usr/bin/env python3
"""A disk that was properly removed must not count as a lost journal, for which an open coflow answers `conflict`.

Promise (storage.md): "disks may leave and return in any order". Only a disk that is given up unread is lost state.

Steps: a lone host has disks a, b and c, and an open coflow. It starts without c. `disk remove` empties b, which is
taken off the list at the next restart. At that restart c is back, and a is mounted a moment late.
Expected: the coflow can be sealed. With --control a is mounted in time. With --dead b is gone, and is given up.
"""

import sys

from device import Image, run
from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    [a], home = c.found_on_a(), c.home(0)
    third = Image(home + "/c.img", home + "/c")
    c.stop(0)
    c.start_with(0, "abc")
    flows = [{"from": 0, "to": 0, "path": c.file("one", data := b"one" * 1000)}]
    url = c.submit(0, {"open": True})[0]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert until(lambda: c.check(0, url, data) == "ok", 60)
    c.stop(0)
    third.detach()
    c.start(0)
    options = []
    if "--dead" in sys.argv:
        run("umount", "--lazy", home + "/b")
        options = ["--give-up"]
        disks = lambda: c.call(0, "GET", "/v1/host/disks")[1]
        assert until(lambda: disks()[1]["state"] != "in_use", 60)
    assert c.command(0, "disk", "remove", *options, home + "/b/d") is not None
    c.stop(0)
    third.mount()
    if "--control" not in sys.argv:
        a.detach()
    c.start_with(0, "ac")
    if "--control" not in sys.argv:
        a.mount()
    c.await_disks(0)
    assert until(lambda: c.outcome(0, url, 0) != "unavailable", 60)
    sealed = c.call(0, "POST", url + "/seal?wait_ms=30000")[1]
finish(sealed.get("state") == "complete", f"the seal gives {sealed}")
