#!/usr/bin/env python3
"""docs/security.md: a client cannot read "the daemon's key, configuration or store".

Steps: one of `storage.dir` is a link to a directory on a scratch disk, which lies under a token's root. The operator
replaces the disk with no restart: `disk remove`, the link is pointed at the new disk, and `disk add`. `pay` then saves
flows, and `etl` names the new disk's segments as sources.
Expected: `source_forbidden`, as for the old disk, or `disk add` is refused. Came: etl reads pay's bytes.
With --control the daemon is restarted after the `disk add`."""

import glob
import os
import sys

from pool import Pool
from rig import MIB, finish

ETL, PAY = "e" * 20, "p" * 20

with Pool(1) as c:

    def send(path, token, **source):
        flow = {"from": 0, "to": 0, **(source or {"path": path})}
        url, status, body = c.submit(0, {"flows": [flow]}, token=token)
        if status == 200:
            status, body = c.call(0, "GET", url + "/flows/0/0", token=token, timeout=5)
        return body if status == 200 else body["code"]

    tenants = (("etl", ETL), ("pay", PAY))
    c.boot(
        lambda _, text: (
            text
            + "".join(
                f'\n[[tenants]]\nname="{n}"\ntoken="{t}"\nroots=["{c.root}"]\n'
                for n, t in tenants
            )
        )
    )
    link, old, new = (
        c.dir + "/disk2",
        c.root + "/nvme1/tagflow",
        c.root + "/nvme2/tagflow",
    )
    os.makedirs(old), os.makedirs(new), os.symlink(old, link)
    c.stop(0)
    c.start_on("data", link)
    assert {send(it, ETL) for it in glob.glob(old + "/segment-*")} == {
        "source_forbidden"
    }
    assert c.command(0, "disk", "remove", link) is not None
    os.unlink(link), os.symlink(new, link)
    if c.command(0, "disk", "add", link) is None:
        finish(True, "`disk add` is refused")
    if "--control" in sys.argv:
        c.stop(0), c.start(0)
    mark = os.urandom(64)
    for number in range(12):
        data = mark * (2 * MIB // 64)
        assert send(c.file(f"pay-{number}", data), PAY) == data
        os.unlink(f"{c.root}/pay-{number}")
    files = [it for it in glob.glob(new + "/segment-*") if os.path.getsize(it)]
    got = [
        send(
            it,
            ETL,
            extents=[
                {"path": it, "offset": 0, "length": min(os.path.getsize(it), 100_000)}
            ],
        )
        for it in files
    ]
    read = [it for it in got if isinstance(it, bytes)]
refusals = {it for it in got if isinstance(it, str)}
finish(
    not read,
    f"etl read {len(read)} of {len(files)} of the store's files (refusals: {refusals}). With pay's bytes: {any(mark in it for it in read)}",
)
