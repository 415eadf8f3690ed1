#!/usr/bin/env python3
"""docs/membership.md: `tagflow leave` "drains this host, moves its flows, removes it, and returns when you can stop the daemon".

Two clusters share a network. A machine of the first has the only copy of a flow. It is to go to the second, so it is given that pool's `[join]` section, and restarts while its own
cluster is out of reach for a few seconds. The second cluster's seed says that it has forgotten this host, and the daemon takes that as its own cluster's word. Once the network is back, the operator
runs `tagflow leave`, which must move the flow or fail. It says at once that the host has left and can be stopped, though nothing has moved and its cluster has it as active. The flow is lost with the disk.
`--control` keeps the first cluster's `[join]`. It needs root and nft.
"""

import shutil
import sys
import time

from addressed import at, heal
from machines import cut
from pool import limits, until
from rig import finish
from rigs.field import Field, write

with Field(3) as first, Field(1) as second:
    first.found(limits(host_timeout_ms=6000))
    write(second.dir + "/addresses", at(10) + "\n")
    second.init()
    second.edit(0, lambda it: it.replace("realtime = true", "realtime = false"))
    second.start(0)
    # Any cluster that has had a few changes will do.
    foreign = [second.token() for _ in range(3)][-1]["token"]
    settings = (
        "seeds = ['{}']\ntoken = '{}'\ntransient = true\naddress = '" + at(3) + "'"
    )
    first.joiner(3, settings.format(at(0), first.token()["token"]))
    assert first.serves(3)
    url, data = first.save(0, 3, 1000)
    first.stop(3)
    if "--control" not in sys.argv:
        first.joiner(3, settings.format(at(10), foreign))
    cut([3], [0, 1, 2])
    if not first.serves(3):
        finish(True, "it exits: " + first.last_words(3))
    time.sleep(3)
    heal()
    time.sleep(3)
    warnings = first.info(3).get("warnings")
    said = first.command(3, "leave", seconds=40)
    if said is None:
        finish("--control" not in sys.argv, "`leave` does not let the host go")
    until(lambda: first.standings(0)[3] != "active", 3)
    standing = first.standings(0)[3]
    first.kill(3)
    shutil.rmtree(first.home(3))
    body = first.call(0, "GET", url + "/flows/0/0?anywhere=true")[1]
    read = "ok" if body == data else body["code"]
finish(
    read == "ok",
    f"it warns {warnings}. `leave` says {said.splitlines()[-1]!r}, the host is {standing}, and a read gives {read}",
)
