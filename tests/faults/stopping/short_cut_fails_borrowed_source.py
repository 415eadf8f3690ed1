#!/usr/bin/env python3
"""A source is a saved flow on another host. The link between the two is cut for 20 s of a host timeout of 60, which may cost only time."""

import os
import subprocess
import time

from addressed import Site, heal
from rig import MIB, finish
from streams import Stream

with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 60000"
        )
    )
    for host in c.count, c.count + 1:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    s, data = Stream(c), os.urandom(MIB)
    [path] = s.call("PUT", "/batches/0/bytes", data, host=4)["paths"]
    rule = "ip saddr 127.0.1.5 ip daddr 127.0.1.4 drop"
    table = (
        f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}"
    )
    subprocess.run(["nft", table], check=True)
    url = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})[0]
    time.sleep(20)
    heal()
    status = c.call(0, "GET", url + "?wait_ms=30000")[1]
finish(status.get("state") == "complete", str(status.get("failure", status)))
