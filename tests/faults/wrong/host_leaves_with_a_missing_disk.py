#!/usr/bin/env python3
# Mechanism: the store's files
"""A host restarts without the disk that has a failed coflow's only flow. `tagflow leave` must wait for that disk."""

import os
import subprocess

from addressed import Site
from rig import MIB, finish

with Site(4) as c:
    c.found()
    c.kill(2)
    for disk in "ab":
        os.mkdir(path := f"{c.home(2)}/{disk}")
        subprocess.run(["mount", "-t", "tmpfs", "none", path], check=True)
    c.start_on(*(f"{c.home(2)}/{disk}/d" for disk in "ab"), host=2)
    c.settled()
    data = os.urandom(MIB // 8)
    url = c.submit(0, {"open": True})[0]
    c.call(
        0,
        "PUT",
        url + "/batches/0",
        {"flows": [{"from": 0, "to": 2, "path": c.file("f", data)}]},
    )
    assert c.check(2, url, data) == "ok"
    c.call(0, "POST", url + "/cancel")
    c.kill(2)
    for disk in "ab":
        if any(
            data[100:116] in open(it, "rb").read() for it in c.segments(disk + "/d", 2)
        ):
            subprocess.run(["umount", f"{c.home(2)}/{disk}"], check=True)
    c.start(2)
    c.settled(seconds=5)
    said = c.command(2, "leave", seconds=5)
    unmoved = c.info(2).get("unmoved_coflows")
finish(
    not said and unmoved == 1, f"leave said {said!r}, with {unmoved} coflows unmoved"
)
