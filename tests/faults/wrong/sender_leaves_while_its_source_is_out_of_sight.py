#!/usr/bin/env python3
"""docs/sources.md: a read gives `host_lost` while a disk that may have the source is unmounted, covered or swapped.

Each complete coflow's only copy is damaged, and its source is whole but out of sight:
  moved    The flow is rerouted, and then the volume is unmounted.
  tmpfs    A tmpfs is mounted over a tmpfs.
  overlay  An overlay is swapped for another.
  returns  The source is written while a disk is not mounted, and then that disk is mounted again.
  restart  The sender is down during the call, so its first opening is a checked one. Then the volume is unmounted.
The drain must wait until all are back. A source that was deleted gives `data_lost`, though the disk above has sources.
"""

import os
import subprocess

from addressed import Site
from device import Image, run
from pool import until
from rig import BINARY, finish
from rigs.absence import sync
from rigs.copies import flip, holders, read

WAYS = "moved", "tmpfs", "overlay", "returns", "restart", "deleted"

with Site(6) as c:
    point = {it: f"{c.root}/{it}" for it in WAYS}

    def stage(name, is_down=False):
        data = os.urandom(200_000)
        path = sync(c.file(name, data))
        flows = [{"from": 1, "to": 2, "path": path, "final": True}]
        if is_down:
            c.kill(1)
        url = c.submit(0, {"flows": flows})[0]
        if is_down:
            c.start(1)
        assert c.outcome(0, url, 60) == "complete"
        return url, 0, [data]

    def mount(way, *words):
        run("mount", "--mkdir", *words, point[way])

    def unmount(way):
        run("umount", "--lazy", point[way])

    def volume(way):
        mount(way, "--bind", disks[way].point)

    def overlay(name):
        layers = tuple(f"{c.dir}/{name}.{it}" for it in "luw")
        run("mkdir", "-p", *layers)
        options = "lowerdir={},upperdir={},workdir={}".format(*layers)
        mount("overlay", "-t", "overlay", "-o", options, "none")

    disks = {
        it: Image(f"{c.dir}/{it}.image", f"{c.dir}/{it}.disk", 64)
        for it in ("moved", "returns", "restart", "deleted")
    }
    for way in "moved", "returns", "deleted":
        volume(way)
    mount("tmpfs", "-t", "tmpfs", "none")
    overlay("a")
    c.found()
    assert c.settled()

    stages = {it: stage(it + "/part") for it in WAYS[:3]}
    stage("returns/earlier")
    stage("other")
    stages["deleted"] = stage("deleted/part")
    unmount("returns")
    stages["returns"] = stage("returns/part")
    volume("returns")
    stage("returns/later")
    volume("restart")
    stages["restart"] = stage("restart/part", is_down=True)
    moved, move = stages["moved"][0], {"receivers": [{"from": 2, "to": 3}]}
    assert c.call(0, "PUT", moved + "/reroutes/0", move)[0] == 200
    assert until(lambda: holders(c, moved) == {3: "whole"}, 60)

    for way in "moved", "overlay", "restart":
        unmount(way)
    overlay("b")
    mount("tmpfs", "-t", "tmpfs", "none")
    os.unlink(point["deleted"] + "/part")
    holder = {it: 3 if it == "moved" else 2 for it in WAYS}
    for way in WAYS:
        flip(c, holder[way], stages[way][2][0])

    def reads(**options):
        return [read(c, holder[it], *stages[it], **options) for it in WAYS]

    first = reads()
    words = [BINARY, "drain", "--move", "--wait", "--socket", c.home(1) + "/api.sock"]
    drain = subprocess.Popen(
        ["timeout", "120", *words], stdout=subprocess.PIPE, text=True
    )
    said = next((it for it in drain.stdout if "no longer the one at" in it), "")
    has_waited = bool(said) and drain.poll() is None

    for way in "tmpfs", "overlay", "returns":
        unmount(way)
    overlay("a")
    volume("moved")
    volume("restart")
    drain.communicate()
    assert drain.returncode == 0 and c.command(1, "leave") is not None
    c.kill(1)
    last = reads(anywhere=True, timeout=90)
finish(
    has_waited
    and first == 5 * ["host_lost"] + ["data_lost"]
    and last == 5 * ["ok"] + ["data_lost"],
    f"the drain waited: {has_waited}. Reads of {WAYS} gave {first} and {last}",
)
