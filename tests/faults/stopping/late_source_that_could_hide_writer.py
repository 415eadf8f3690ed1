#!/usr/bin/env python3
"""A late source that could hide a writer is sent as it was during its call or a `ready`, and not otherwise. No fault.

The root is on ramfs, which grants no leases. One late source is there for its submission. Another is renamed into place and announced, and is rewritten
as soon as `ready` is answered. A third is never announced, and must fail with the remedy. It needs root."""

import os
import subprocess

from rig import MIB, Cluster, finish

DATA = os.urandom(32 * MIB)


def submit(name):
    flow = {"from": 0, "to": 1, "path": c.root + "/" + name, "late": True}
    url, status, body = c.submit(2, {"flows": [flow]})
    assert status == 200, body
    return url


def put(name):
    os.rename(c.file("draft", DATA), c.root + "/" + name)


def end(url):
    return c.outcome(2, url, 20), c.check(1, url, DATA)


with Cluster(3) as c:
    subprocess.run(["mount", "-t", "ramfs", "none", c.root], check=True)
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 4000"
        )
    )
    put("early")
    urls = {it: submit(it) for it in ("early", "announced", "rewritten", "unannounced")}
    put("unannounced")
    for name in "announced", "rewritten":
        put(name)
        assert c.call(0, "POST", urls[name] + "/ready")[0] == 204
    with open(c.root + "/rewritten", "r+b") as out:
        out.seek(len(DATA) - MIB)
        out.write(bytes(MIB))
    ends = {name: end(url) for name, url in urls.items()}
    message = c.call(2, "GET", urls["unannounced"])[1].get("failure", {}).get("message")
    subprocess.run(["umount", "--lazy", c.root], check=True)
SENT, REFUSED = ("complete", "ok"), ("source_changed",) * 2
finish(
    ends["early"] == ends["announced"] == SENT
    and ends["rewritten"] in (SENT, REFUSED)
    and ends["unannounced"] == REFUSED
    and "`ready`" in message,
    f"{ends}: {message}",
)
