#!/usr/bin/env python3
# Mechanism: the store's files
"""A receiver restarts without the disk that has a saved batch, and is rerouted so that it can go. It must stay until that disk is back or given up."""

import os
import subprocess

from addressed import Site
from rig import finish
from streams import Stream

with Site(4) as c:
    c.found()
    c.kill(2)
    for disk in "ab":
        os.mkdir(path := f"{c.home(2)}/{disk}")
        subprocess.run(["mount", "-t", "tmpfs", "none", path], check=True)
    c.start_on(*(f"{c.home(2)}/{disk}/d" for disk in "ab"), host=2)
    c.settled()
    s, data = Stream(c), os.urandom(100_000)
    s.add(0, [(1, 2, c.file("a", data))])
    assert s.fate(0) == "saved"
    os.unlink(c.root + "/a")
    c.kill(2)
    for disk in "ab":
        if any(
            data[100:116] in open(it, "rb").read() for it in c.segments(disk + "/d", 2)
        ):
            subprocess.run(["umount", f"{c.home(2)}/{disk}"], check=True)
    c.start(2)
    c.settled(seconds=5)
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 2, "to": 3}]})
    said = c.command(2, "leave", seconds=8)
finish(not said, f"leave said {said!r}")
