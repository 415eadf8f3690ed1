#!/usr/bin/env python3
"""docs/guarantees.md: saved bytes are deleted only on proof that the owner or an operator asked, or once replaced.
docs/failures.md: where no keeper remembers, "receivers keep the bytes" until an operator frees them.

Hosts 0-5 only keep records (they are drained), host 6 is stable too, and host 7 is transient. Complete coflows are on
host 7, and their sources are gone. Hosts 0-5 are backed up. Host 7 runs `drain --move --wait`, and host 6 takes its flows.
Hosts 0-5 are then restored from their backups, and host 6 confirms them after `restore accept`.

Expected: host 6, which never stopped, keeps the only copy of each flow. Came: where it is not itself a keeper, the restored
record does not list its copy, so it is told to delete it. The coflow is complete and unreleased, and gives `data_lost`.

`--control` takes the backups after the move.
"""

import subprocess
import sys
import time

from addressed import Site
from rig import finish

KEEPERS, HEIR, OLD = range(6), 6, 7


def sh(line):
    subprocess.run(line, shell=True, check=True)


def back_up():
    for host in KEEPERS:
        c.pause(host)
        sh(f"cp -a {c.home(host)}/data {c.dir}/backup-{host}")
        c.wake(host)


def held():
    return {it["id"] for it in c.call(HEIR, "GET", "/v1/coflows")[1] if it["bytes"]}


with Site(7) as c:
    c.found()
    assert c.join(OLD, 0, transient=True) == OLD and c.settled()
    saved = [c.save(0, OLD, 100_000) for _ in range(60)]
    for host in KEEPERS:
        assert c.command(host, "drain") is not None
    if "--control" not in sys.argv:
        back_up()
    assert c.command(OLD, "drain", "--move", "--wait")
    assert {c.check(HEIR, *it) for it in saved} == {"ok"}
    if "--control" in sys.argv:
        back_up()
    before = held()

    for host in KEEPERS:
        c.kill(host)
        sh(
            f"rm -r {c.home(host)}/data && cp -a {c.dir}/backup-{host} {c.home(host)}/data"
        )
    for host in KEEPERS:
        c.start(host)
    c.restore("accept", HEIR)
    assert c.settled()
    time.sleep(10)
    gone = before - held()
    reads = [
        c.call(HEIR, "GET", url + "/flows/0/0?anywhere=true")[1] for url, _ in saved
    ]
    reads = [
        "ok" if body == data else body["code"] for body, (_, data) in zip(reads, saved)
    ]
    disks = b"".join(
        open(it, "rb").read()
        for host in c.daemons
        for it in c.segments("data", host)
        if "journal" not in it
    )
    erased = sum(
        all(data[at : at + 16] not in disks for at in (30_000, 50_000, 70_000))
        for _, data in saved
    )
counts = {it: reads.count(it) for it in set(reads)}
finish(
    not erased and "data_lost" not in counts,
    f"host {HEIR} dropped {len(gone)} of {len(before)} last copies, {erased} flows are on no disk, and reads give {counts}",
)
