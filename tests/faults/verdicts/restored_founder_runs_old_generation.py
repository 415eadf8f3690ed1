#!/usr/bin/env python3
"""A founder that is restored from files of before the growth completes coflows that its cluster denies.

Promise: P5, "A host that returns with an old ... disk catches up before it serves a reader or votes", and P2.
failures.md admits it: "the old generation can run again. ... only issued IDs are at risk."

Steps: a lone host is backed up with a file copy. It grows to two hosts, or to six. It is restored while all others run.
A client gets an ID from it, and completes a coflow there. Host 1 is asked for it. The operator then brings host 0
back with `[join]`, and among two hosts with an empty disk, as failures.md advises. Both are asked again.
Expected: `unavailable`, or `complete` everywhere. Came: `complete`, and then `not_found`.
With --control the host restarts on its own disk.
"""

import re
import shutil
import time

from addressed import Site, at
from pool import limits
from rig import finish, new_id
from rigs.mishaps import CONTROL, join, said


def answers(hosts):
    with Site(1) as c:
        c.found(limits(call_timeout_ms=4_000))
        data, backup = c.home(0) + "/data", c.dir + "/backup"
        c.save(0, 0, 100)
        c.stop(0)
        shutil.copytree(data, backup)
        c.start(0)
        join(c, range(1, hosts))
        token = c.token()["token"]
        c.stop(0)
        if not CONTROL:
            c.wipe(0)
            shutil.copytree(backup, data)
        c.start(0)
        time.sleep(3)
        url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1].get("id", new_id())
        flow = {"from": 0, "to": 0, "path": c.file("a", b"saved")}
        first = said(c.call(0, "PUT", url + "?wait_ms=5000", {"flows": [flow]}))
        later = [c.outcome(1, url, 0)]
        c.stop(0)
        if hosts == 2:
            c.wipe(0)
        section = (
            f"[join]\nseeds = ['{at(1)}']\ntoken = '{token}'\naddress = '{at(0)}'\n"
        )
        c.edit(
            0, lambda text: re.sub(r"(?m)^(host|hosts_file) = .*\n", "", text) + section
        )
        c.start(0)
        c.settled(seconds=15)
        return first, later + [
            c.outcome(0, url, 0),
            c.outcome(1, url, 0),
            c.check(0, url, b"saved"),
        ]


got = {hosts: answers(hosts) for hosts in (2, 6)}
finish(
    all(
        first != "complete" or {*later} <= {"complete", "unavailable", "ok"}
        for first, later in got.values()
    ),
    f"by size, the verdict, and then host 1, hosts 0 and 1 after the restart, and a read: {got}",
)
