#!/usr/bin/env python3
"""docs/copies.md: a sender stays until a holder has read its flows back, unless their sources have changed or gone.

Each complete coflow's only copy is damaged, and its source's disk is away in another manner. No read may give `data_lost`,
before or after the sender's restart, and its drain must wait and say why. Then the disks are back, the host leaves, and
the flows are read. A source that was deleted from a disk which stayed does give `data_lost`.
"""

import os
import subprocess
from pathlib import Path

from addressed import Site
from device import Image, run
from pool import until
from rig import BINARY, finish
from rigs.absence import sync
from rigs.copies import flip, read

WAYS = "unmounted", "swapped", "older", "covered", "deleted"

with Site(6) as c:
    disks = {it: Image(f"{c.dir}/{it}.image", f"{c.root}/{it}", 64) for it in WAYS}
    c.found()
    assert c.settled()
    stages = {}
    for way in WAYS:
        data = os.urandom(200_000)
        os.mkdir(f"{c.root}/{way}/in")
        path = sync(c.file(f"{way}/in/part", data))
        flows = [{"from": 1, "to": 2, "path": path, "final": True}]
        url = c.submit(0, {"flows": flows})[0]
        assert c.outcome(0, url, 30) == "complete"
        stages[way] = url, 0, [data]
        flip(c, 2, data)

    for way in WAYS[:3]:
        run("mount", "--bind", "--mkdir", disks[way].point, f"{c.dir}/{way}.away")
        disks[way].detach()
    spare = Image(c.dir + "/spare.image", disks["swapped"].point, 64)
    os.mkdir(c.root + "/older/in")
    c.file("older/in/part", os.urandom(200_000))
    run("mount", "-t", "tmpfs", "none", c.root + "/covered/in")
    os.unlink(c.root + "/deleted/in/part")

    reads = lambda **options: [read(c, 2, *stages[it], **options) for it in WAYS]
    before = reads()
    until(
        lambda: any(
            "deleted" in it.read_text() for it in Path(c.home(1)).rglob("*disks.json")
        ),
        30,
    )
    c.kill(1)
    c.start(1)
    after = reads()

    words = [BINARY, "drain", "--move", "--wait", "--socket", c.home(1) + "/api.sock"]
    drain = subprocess.Popen(
        ["timeout", "90", *words], stdout=subprocess.PIPE, text=True
    )
    said = next((it for it in drain.stdout if "no longer the one at" in it), "")
    has_waited = "leave --now" in said and drain.poll() is None

    spare.detach()
    run("umount", "--lazy", c.root + "/covered/in")
    for way in WAYS[:3]:
        run("mount", "--bind", f"{c.dir}/{way}.away", disks[way].point)
    drain.communicate()
    assert drain.returncode == 0 and c.command(1, "leave") is not None
    c.kill(1)
    at_last = reads(anywhere=True, timeout=90)
finish(
    has_waited
    and before == after == 4 * ["host_lost"] + ["data_lost"]
    and at_last == 4 * ["ok"] + ["data_lost"],
    f"the drain waited: {has_waited}. Reads of {WAYS} gave {before}, {after} and {at_last}",
)
