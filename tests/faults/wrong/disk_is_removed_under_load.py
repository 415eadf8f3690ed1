#!/usr/bin/env python3
"""`tagflow disk remove` loses nothing, while coflows go on and although its daemon is killed.

A receiver has three disks, and every source goes once its coflow is complete. The first disk is removed under load, with
a kill in between, and then unmounted without `--lazy`. A new one takes its place. The second dies, and is refused until it
is given up: only then are its flows `data_lost`. `--control` has no kill.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from device import Image, Stage, run
from rig import BINARY, Cluster, finish

with Cluster(3) as c, ThreadPoolExecutor() as pool:
    a, b = (Image(f"{c.dir}/{it}.image", f"{c.dir}/{it}", 512) for it in "ab")
    dirs = f'dir = ["{a.point}/d", "{b.point}/d", "data"]'
    c.boot(lambda host, text: text if host else text.replace('dir = "data"', dirs))

    def disk(*words):
        command = [BINARY, "disk", *words, "--socket", c.home(0) + "/api.sock"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def states():
        return [it["state"] for it in c.call(0, "GET", "/v1/host/disks")[1]]

    def read(stages):
        return set().union(*(stage.read() for stage in stages))

    stages = [Stage(c, 128).without_sources()]
    removing = pool.submit(disk, "remove", a.point + "/d")
    while states()[0] == "in_use":
        assert not removing.done(), removing.result()
    reading = pool.submit(stages[0].read)
    stages.append(Stage(c).without_sources())
    assert reading.result() == {"ok"}
    if "--control" not in sys.argv:
        c.kill(0)
        c.start(0)
    while not removing.done():
        stages.append(Stage(c, size=9_000).without_sources())
    assert removing.result().returncode == 0, removing.result()
    while states()[0] != "removed":
        time.sleep(0.1)
    run("umount", a.point)
    a = Image(a.point + ".new", a.point)
    stages.append(Stage(c).without_sources())
    c.kill(0)
    c.start(0)
    after_removal = read(stages)
    added = disk("add", a.point + "/d")
    assert added.returncode == 0 and states() == ["in_use"] * 3, added

    b.shut_down()
    while_dead = stages[0].read()
    refusal = disk("remove", b.point + "/d")
    assert refusal.returncode == 1 and "--give-up" in refusal.stderr, refusal
    given_up = disk("remove", "--give-up", b.point + "/d")
    assert given_up.returncode == 0, given_up
    after_giving_up = stages[0].read()
    assert f"{b.point}/d" in disk("list").stdout
    run("umount", b.point)
    a.detach()
finish(
    after_removal == {"ok"}
    and while_dead == {"ok", "unavailable"}
    and after_giving_up == {"ok", "data_lost"},
    f"{len(stages)} stages give {after_removal}; with a dead disk {while_dead}, and without it {after_giving_up}",
)
