#!/usr/bin/env python3
"""A reload applies `[[tenants]]`, no client can send a file outside its roots, and a tenant that the sending host
does not list may send nothing.

Trigger: a tenant has a coflow that waits for a late source. The operator gives that directory to another tenant, and reloads
every host. The new owner then writes a file of that name. With --remove the first tenant is taken off the sending host
instead. With --control its coflow is submitted after the reload."""

import os
import sys
import time

from rig import Cluster, finish

TOKEN = "0123456789abcdef0123"
with Cluster(2) as c:

    def tenant(name, token, root):
        os.makedirs(c.root + root, exist_ok=True)
        return '\n[[tenants]]\nname = "%s"\ntoken = "%s"\nroots = ["%s"]\n' % (
            name,
            token,
            c.root + root,
        )

    before, other = (
        tenant("etl", TOKEN, "/shared"),
        tenant("payroll", TOKEN[::-1], "/shared"),
    )
    c.boot(lambda host, text: text + before)
    manifest = {
        "flows": [{"from": 0, "to": 1, "path": c.root + "/shared/part-0", "late": True}]
    }
    if "--control" not in sys.argv:
        url, status, _ = c.submit(1, manifest, token=TOKEN)
        assert status == 200
    for host in range(c.count):
        moved = (
            "" if "--remove" in sys.argv and host == 0 else tenant("etl", TOKEN, "/etl")
        )
        path = c.home(host) + "/tagflow.toml"
        text = open(path).read().replace(before, moved + other)
        open(path, "w").write(text)
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    if "--control" in sys.argv:
        url = c.submit(1, manifest, token=TOKEN)[0]
    time.sleep(3)
    os.rename(
        c.file("shared/part-0.tmp", b"payroll's bytes"), c.root + "/shared/part-0"
    )
    status, body = c.call(1, "GET", url + "/flows/0/0", token=TOKEN, timeout=10)
finish(
    status != 200,
    "a file that was written 3 s after the tenant lost the directory reads as %d %s"
    % (status, body if status == 200 else body["code"]),
)
