#!/usr/bin/env python3
"""docs/copies.md: a sender stays until a holder has read its flows back, unless their sources have changed or gone.

A complete coflow's only copy is damaged, and nobody has read it. The sender's source disk gives I/O errors.
The drain must wait and say why, and a read must not give `data_lost`. Then the disk is back, the host leaves, and the flow is read.
"""

import subprocess

from addressed import Site
from device import Image, run
from rig import BINARY, finish
from rigs.copies import flip, read, submit

with Site(6) as c:
    disk = Image(c.dir + "/sources.image", c.root, 100)
    c.found()
    assert c.settled()
    url, data, paths = submit(c, [(1, 2)])
    run("sync", "-f", c.root)
    flip(c, 2, data[0])
    disk.shut_down()

    words = [
        BINARY,
        "drain",
        "--move",
        "--wait",
        "--socket",
        c.home(1) + "/api.sock",
    ]
    drain = subprocess.Popen(
        ["timeout", "90", *words], stdout=subprocess.PIPE, text=True
    )
    said = next((it for it in drain.stdout if "leave --now" in it), "")
    if "Input/output error" not in said or paths[0] not in said:
        finish(False, f"the drain gave {drain.wait()}, and did not name the source")
    meanwhile = read(c, 2, url, 0, data)
    has_waited = drain.poll() is None

    disk.detach()
    run("cp", disk.path, disk.path + ".again")
    disk.path += ".again"
    disk.mount()
    drain.communicate()
    assert drain.returncode == 0 and c.command(1, "leave") is not None
    c.kill(1)
    outcome = read(c, 2, url, 0, data, anywhere=True, timeout=90)
finish(
    (has_waited, meanwhile, outcome) == (True, "host_lost", "ok"),
    f"the drain waited: {has_waited}. Reads gave {meanwhile}, and then {outcome}",
)
