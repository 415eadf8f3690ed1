#!/usr/bin/env python3
"""values.yaml: `rackFile` is "a file of each node that has its rack's name". The daemon's own `rack_file` reads each of these files as `r1`.

The chart's start script pastes the file into TOML, or into a host list. Every pod must be in rack r1. With a Windows line end, the joining pods exit with "key with no value" for a file that the operator never wrote.
With a byte-order mark they exit too, and the first pod silently takes another rack's name. `--control` has a plain file. It needs root and HELM.
"""

import sys

from pool import until
from rig import finish
from rigs.chart import FIRST, Chart, write
from rigs.field import run

FORMS = [b"r1\n"] if "--control" in sys.argv else [b"r1\r\n", b"\xef\xbb\xbfr1\n"]


def rack_of(pod):
    if not c.schedule(pod):
        return c.last_words(pod)
    rack = lambda: c.membership(pod)["hosts"][-1].get("rack")
    until(rack, 10)
    return rack()


found = {}
for form in FORMS:
    with Chart(rackFile="/run/rack") as c:
        write("/run/rack", form)
        found[form] = [rack_of(FIRST)]
        if FIRST in c.daemons:
            c.make_secret()
            found[form].append(rack_of("stable-1"))
        run("umount", "/etc/hosts", "/etc/nsswitch.conf")
finish(
    all(it == ["r1", "r1"] for it in found.values()),
    f"the first and the second pod make of each file: {found!a}",
)
