#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: a daemon that was left on 0.6.0 cannot talk to the others, and both sides say why."""

import os
import time

import rig

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]


def warnings(host):
    return " ".join(c.call(host, "GET", "/v1/host")[1]["warnings"])


with rig.Cluster(4) as c:
    c.boot()
    url, data = c.save(0, 1, 1_000)
    for host in range(4):
        c.stop(host)
    c.start(3)
    rig.BINARY = NEW
    for host in range(3):
        c.start(host)
    time.sleep(3)
    new, old = " ".join(map(warnings, range(3))), warnings(3)
    c.stop(3)
    c.start(3)
    read = c.check(1, url, data)
rig.finish(
    "host 3 and wire version 4" in new and "wire version 6" in old and read == "ok",
    f"the upgraded hosts say {new!r}, the other says {old!r}, and then a read gives {read}",
)
