#!/usr/bin/env python3
# Upgrades from d0d71aff
"""docs/upgrades.md: this release cannot run beside 0.7.0, and both sides say so.

One host of six is upgraded by itself. Expected: it and an old host name each other's wire versions in their warnings, and
the alert's counter rises on both. Once all are upgraded, a flow from before is served and a new stage completes.
"""

import re

import rig
from pool import limits, until
from rigs.upgrading import NEW, Site, upgrade

COUNTER = r"(?m)^tagflow_datagrams_wrong_version_total (\S+)"


def names(host, words):
    metrics = c.call(host, "GET", "/metrics")[1].decode()
    is_counted = float(re.search(COUNTER, metrics)[1]) > 0
    return is_counted and words in str(c.info(host)["warnings"])


with Site(6) as c:
    c.found(limits(call_timeout_ms=4000, host_timeout_ms=8000))
    assert c.settled()
    before = c.save(1, 0, 100_000)
    c.stop(0)
    rig.BINARY = NEW
    c.start(0)
    new = until(lambda: names(0, "and wire version 5"), 30)
    old = until(lambda: names(1, "host 0 and wire version 6"), 30)
    upgrade(c)
    assert c.settled()
    reads = [c.check(0, *it) for it in (before, c.save(1, 0, 100_000))]
rig.finish(
    new and old and reads == ["ok"] * 2,
    f"the upgraded host names the versions: {new}. An old one does: {old}. Reads after the full upgrade: {reads}",
)
