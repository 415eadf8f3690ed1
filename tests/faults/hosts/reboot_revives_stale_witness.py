#!/usr/bin/env python3
# Upgrades from 2b4d0621
# By way of 495d06da
"""A witness file that released versions left stale bars no host for good, and costs no saved flow.

Hosts with a $STATE_DIRECTORY, as in the packaged service, go from 0.5.0 to 0.6.0, and back to 0.5.0 from their backups.
All then stop for the upgrade to this release, and one machine reboots, which empties the socket's directory (/run/tagflow).
Expected: the hosts settle, or name `restore accept` and settle after it. The flow reads. With --control there is no reboot.
"""

import os
import sys
import time

import rig
from pool import limits
from rigs.operating import Site, sh

NEW, OLD, HOSTS = rig.BINARY, os.environ["TAGFLOW_OLD"], range(4)
MIDDLE = os.environ["TAGFLOW_MIDDLE"]


def upgrade(host):
    rig.BINARY = MIDDLE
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
    url, data = c.save(0, 1, 1000)
    for host in HOSTS:
        c.stop(host)
    assert os.path.exists(c.home(0) + "/state/witness")
    if "--control" not in sys.argv:
        sh(f"rm -rf {c.home(0)}/api.sock*")
    rig.BINARY = NEW
    for host in HOSTS:
        c.start(host)
    settled = c.settles(20)
    told = [
        it for it in HOSTS if "restore accept" in c.run(it, "status")[1] + c.log(it)
    ]
    if not settled and told:
        c.restore("accept", told[0])
    settled = settled or c.settles(40)
    read = c.check(1, url, data)
rig.finish(
    settled and read == "ok",
    f"settled: {settled}, hosts {told} name `restore accept`, and a read gives {read}",
)
