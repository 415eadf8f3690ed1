#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""failures.md: the witness file "does not count if the host has run 0.5.0 since".

As stale_witness_bars_upgrade_just_after_restore.py, with a $STATE_DIRECTORY as in the packaged service. For its second upgrade, a
machine reboots, which empties the socket's directory (/run/tagflow).
Expected: each host catches up after the second upgrade. Came: the first never votes. With --control there is no reboot.
"""

import os
import sys
import time

import rig
from pool import limits
from rigs.operating import Site, sh

NEW, OLD, HOSTS = rig.BINARY, os.environ["TAGFLOW_OLD"], range(4)


def upgrade(host):
    rig.BINARY = NEW
    c.stop(host)
    c.start(host)
    return c.settles(60)


class Service(Site):
    def start(self, host, **options):
        os.environ["STATE_DIRECTORY"] = self.home(host) + "/state"
        os.makedirs(os.environ["STATE_DIRECTORY"], exist_ok=True)
        super().start(host, **options)


rig.BINARY = OLD
with Service(4) as c:
    c.boot(limits(call_timeout_ms=5000))
    assert c.settles()
    time.sleep(1)
    for host in HOSTS:
        sh(f"cd {c.home(host)}; cp -a data backup")
    assert all(map(upgrade, HOSTS))
    c.must(3, "drain", "--wait"), c.must(3, "drain", "--cancel")
    time.sleep(3)
    assert c.settles()

    rig.BINARY = OLD
    for host in HOSTS:
        c.stop(host)
        sh(f"cd {c.home(host)}; rm -r data; mv backup data")
    c.restore()
    for host in HOSTS:
        c.start(host)
    assert c.settles()
    c.save(0, 1, 1000)
    c.stop(0)
    assert os.path.exists(c.home(0) + "/state/witness")
    if "--control" not in sys.argv:
        sh(f"rm -rf {c.home(0)}/api.sock*")
    rig.BINARY = NEW
    c.start(0)
    good = c.settles(60)
rig.finish(good, f"host 0 has caught up: {good}")
