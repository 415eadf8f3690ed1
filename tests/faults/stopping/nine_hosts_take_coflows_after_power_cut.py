#!/usr/bin/env python3
"""membership.md: nine stable hosts in three racks take new coflows after a power cut that one of them does not survive."""

from addressed import Site
from pool import until
from rig import finish


def completes(host):
    issued = c.call(host, "POST", "/v1/ids")[1].get("id")
    url, flow = f"/v1/coflows/{issued}", {"from": 0, "to": 1, "path": path}
    status = c.call(host, "PUT", url, {"flows": [flow]})[0]
    return status == 200 and c.outcome(host, url, 30) == "complete"


with Site(9) as c:
    c.found(label=lambda host: f" rack=r{host // 3}")
    assert c.settled()
    path = c.file("a", b"x" * 100)
    for host in range(9):
        c.kill(host)
    for host in range(8):
        c.start(host)
    if not c.settled():
        finish(False, "the hosts do not catch up")
    stuck = [it for it in range(8) if not until(lambda it=it: completes(it), 30)]
finish(not stuck, f"hosts that take no new coflow: {stuck}")
