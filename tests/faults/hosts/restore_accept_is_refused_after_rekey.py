#!/usr/bin/env python3
"""docs/storage.md: "If every host has been restored, give one of them the present host list and end its wait. It then
confirms the others." docs/operating.md, on `before-finish.key`: "Then delete those files."

Three hosts save a flow each, and their stores are backed up while they are stopped. The keys are then replaced as the
manual says, down to deleting `before-finish.key`. Later every store is restored, beside the present keys and host list,
and `tagflow restore accept` is run.

Expected: the flows can be read. Came: `tagflow reload` is refused, and asks for the files that the manual had deleted.
The acceptance is not taken, and every read answers `unavailable` until someone thinks of a restart. `tagflow check`
passes meanwhile. `--control` replaces no keys.
"""

import sys

from pool import limits, until
from rig import BINARY, finish
from rigs.operating import Site, sh

HOSTS = range(3)
with Site(len(HOSTS)) as c:
    c.boot(limits(call_timeout_ms=3000))
    saved = [c.save(0, host, 100_000) for host in HOSTS]
    for host in HOSTS:
        c.stop(host)
        sh(f"cp -a {c.home(host)}/data {c.dir}/backup-{host}")
    for host in HOSTS:
        c.start(host)
    assert c.settles()
    if "--control" not in sys.argv:
        for step in "add", "switch", "finish":
            c.rekey(step)
        sh(f"rm -f {c.dir}/c/host-*/before-finish.key")
    assert [c.check(host, *saved[host]) for host in HOSTS] == ["ok"] * 3

    for host in HOSTS:
        c.stop(host)
        sh(
            f"rm -r {c.home(host)}/data && cp -a {c.dir}/backup-{host} {c.home(host)}/data"
        )
    for host in HOSTS:
        c.start(host)
    sh(f"{BINARY} restore accept --config {c.home(0)}/tagflow.toml >/dev/null")
    status, said = c.run(0, "reload")
    if status:
        print("reload:", said)
    until(lambda: c.check(0, *saved[0]) == "ok", 25)
    reads = [c.check(host, *saved[host]) for host in HOSTS]
    doctor = c.doctor(0)[0]
finish(
    reads == ["ok"] * 3,
    f"the restored flows give {reads}, and `tagflow check` exits with {doctor}",
)
