#!/usr/bin/env python3
"""docs/security.md, "After a break-in": remove the host, delete its line, revoke all join tokens, and give out a
new one. No step says to wait, or to use `--wait`. A host that has left can then only "learn that it has", and join with
"any token that it knew and that is still good".

Steps: one of three stable hosts is down. The operator takes those steps for another, with 15 s between the removal
and the tokens. The host that was down returns, and the groups move. Then the new token is looked for on the removed
host's disk, and a machine is started with it. `token create` is also run on the removed host, after the revocation.
Expected: the steps shut the host out. Came: it has the new token, and makes one of its own. Both admit stable hosts.
With --control the operator waits for the groups to move before the tokens' steps.
With --healthy there are six hosts, none is down, and the steps follow each other at once.
If the fix is to have the page say `--wait`, run this with --control."""

import glob
import os
import re
import sys
import time

from pool import Pool, until
from rig import finish

CONTROL, HEALTHY = "--control" in sys.argv, "--healthy" in sys.argv
BAD, DOWN = 2, 1

with Pool(6 if HEALTHY else 3) as c:

    def settle():
        if DOWN not in c.daemons:
            c.start(DOWN)
        assert c.command(0, "hosts", "remove", BAD, "--wait")

    def on_disk(token):
        files = filter(
            os.path.isfile, glob.glob(c.home(BAD) + "/data/**", recursive=True)
        )
        return any(
            bytes.fromhex(token.split("-")[-1]) in open(it, "rb").read() for it in files
        )

    def admits(name, token):
        c.command(0, "token", "revoke", c.prepare(name, 0))
        path = c.home(name) + "/tagflow.toml"
        text = re.sub(
            r"token = 'tagflow-.*'", f"token = '{token.strip()}'", open(path).read()
        )
        with open(path, "w") as out:
            out.write(text)
        c.start(name)
        number = c.call(name, "GET", "/v1/host")[1].get("host")
        return any(
            it["host"] == number and it["stable"] for it in c.membership(0)["hosts"]
        )

    c.boot()
    assert c.command(0, "token", "create", "--stable")
    assert until(
        lambda: all(c.call(host, "GET", "/v1/tokens")[1] for host in c.daemons), 10
    )
    c.save(0, 1, 100)
    if not HEALTHY:
        c.stop(DOWN)
    assert c.command(0, "hosts", "remove", BAD)
    if CONTROL:
        settle()
    elif not HEALTHY:
        time.sleep(15)
    for line in c.command(0, "token", "list").splitlines():
        assert c.command(0, "token", "revoke", line.split()[0])
    new = c.command(0, "token", "create", "--stable", seconds=10)
    has_new = new and until(lambda: on_disk(new), 2)
    own = c.command(BAD, "token", "create", "--stable", "--no-expiry", seconds=3)
    settle()
    c.stop(BAD)
    ways = ["has the new token"] if has_new and admits(10, new) else []
    ways += ["made a token after all were revoked"] if own and admits(11, own) else []
finish(
    not ways,
    "the removed host "
    + (" and ".join(ways) + "; each admitted a stable host" if ways else "is shut out"),
)
