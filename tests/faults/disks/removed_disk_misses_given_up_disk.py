#!/usr/bin/env python3
"""Open coflows answer `conflict` for good, though no record is lost, after a start that reads only a removed disk.

Promise (storage.md): "disks may leave and return in any order", and a removal "survives a crash".

Steps: a lone host has disks a, b and c. c is removed, and stays listed. b dies, is given up, and is taken off the list.
At that start a is mounted late. With --control b is sound, and is removed.
With --kill b is sound too, but the daemon is killed as its directory is retired, and the command is repeated.
"""

import os
import subprocess
import sys

from device import Image
from pool import until
from rig import BINARY, finish
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    [a], [b], home = c.found_on_a(), c.second, c.home(0)
    third = Image(home + "/c.img", home + "/c")
    c.stop(0)
    c.start_with(0, "abc")
    c.await_disks(0)
    url = c.submit(0, {"open": True})[0]
    assert c.command(0, "disk", "remove", home + "/c/d")
    if not {"--control", "--kill"} & set(sys.argv):
        b.shut_down()
        state = lambda: c.call(0, "GET", "/v1/host/disks")[1][1]["state"]
        assert until(lambda: c.save(0, 0, 10**6) and state() != "in_use", 60)
        assert c.command(0, "disk", "remove", "--give-up", home + "/b/d")
    elif "--control" in sys.argv:
        assert c.command(0, "disk", "remove", home + "/b/d")
    else:
        line = [BINARY, "disk", "remove", home + "/b/d", "--socket", home + "/api.sock"]
        command = subprocess.Popen(
            line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        until(
            lambda: (
                not any(it.startswith("reached-") for it in os.listdir(home + "/b/d"))
            ),
            5,
        )
        c.kill(0)
        command.kill()
        third.detach()
        c.start(0)
        assert c.command(0, "disk", "remove", home + "/b/d")
        third.mount()
    assert c.outcome(0, url, 0) == "open"
    c.stop(0)
    a.detach()
    b.detach()
    c.edit(0, lambda it: it.replace(f'"{home}/b/d", ', ""))
    c.spawn(0)
    assert until(lambda: "epoch" in c.info(0), 60)
    a.mount()
    states = lambda: [
        it["state"]
        for it in c.call(0, "GET", "/v1/host/disks")[1] or []
        if "state" in it
    ]
    assert until(lambda: states() == ["in_use", "removed"], 60)
    until(lambda: c.outcome(0, url, 0) == "open", 5)
    got, disks = c.outcome(0, url, 0), states()
finish(got == "open", f"the open coflow gives {got}, with disks {disks}")
