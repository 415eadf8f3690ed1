#!/usr/bin/env python3
"""failures.md: a keeper that starts without a disk votes "once mates that have caught up vouch for it".

Three hosts restart. Host 0 lacks its disk b, and host 2 comes 17 s after the others, as a slow boot does.

Expected: host 0 takes a seal soon after the last start. Came: 15 s later. With --control no disk is missing.
"""

import time

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, said
from rigs.open_coflows import open_with_flow
from rigs.second_disk import SecondDisk

hosts = range(3)
with SecondDisk(3) as c:
    c.found(limits(call_timeout_ms=3000), only=[])
    _, b = (
        [Image(f"{c.home(i)}/{it}.img", f"{c.home(i)}/{it}") for i in hosts]
        for it in "ab"
    )
    for host in hosts:
        c.start_with(host, "ab")
    assert c.settled()
    url = open_with_flow(c, 2, 2, 2, 1000)[0]
    for host in hosts:
        c.stop(host)
    CONTROL or b[0].detach()
    for host in hosts[:-1]:
        c.start(host)
    time.sleep(17)  # The trigger: the pause between questions doubles meanwhile.
    c.start(hosts[-1])
    began = time.time()
    until(lambda: said(c.call(0, "POST", url + "/seal")) != "unavailable", 70)
    took = time.time() - began
finish(took < 10, f"the seal was taken {took:.1f} s after the last host's start")
