#!/usr/bin/env python3
"""A leaver hands over part of a failed coflow's flows, gets its other disk back, and hands over all to another host. Readers must be sent to the one that has the flow."""

import os
import subprocess
import time

from addressed import Site
from rig import MIB, finish

with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        )
    )
    for host in c.count, c.count + 1:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    c.kill(3)
    disks = [f"{c.home(3)}/{it}" for it in "ab"]
    for disk in disks:
        subprocess.run(
            ["mount", "--mkdir", "-t", "tmpfs", "none", disk + ".device"], check=True
        )
        subprocess.run(
            ["mount", "--mkdir", "--bind", disk + ".device", disk], check=True
        )
    c.start_on(*(it + "/d" for it in disks), host=3)
    c.settled()
    url, flows = c.submit(0, {"open": True})[0], [os.urandom(3 * MIB) for _ in range(8)]
    for n, data in enumerate(flows):
        flow = {"from": 1, "to": 3, "path": c.file(str(n), data)}
        c.call(0, "PUT", f"{url}/batches/{n}", {"flows": [flow]})
        time.sleep(0.3)
    c.call(0, "POST", url + "/cancel")
    c.kill(3)
    subprocess.run(["umount", disks[0]], check=True)
    c.start(3)
    assert not c.command(3, "leave", seconds=5)
    c.kill(3)
    subprocess.run(["mount", "--bind", disks[0] + ".device", disks[0]], check=True)
    c.start(3)
    assert c.command(3, "leave", seconds=30)
    c.kill(3)
    time.sleep(5)
    got = set()
    for n, data in enumerate(flows):
        for host in c.daemons:
            body = c.call(host, "GET", f"{url}/flows/{n}/0")[1]
            if body != data and body["code"] == "wrong_host":
                body = c.call(body["host"], "GET", f"{url}/flows/{n}/0")[1]
            got.add("ok" if body == data else body["code"])
finish(got == {"ok"}, f"reads that follow wrong_host give {got}")
