#!/usr/bin/env python3
"""B1, B3, and failures.md: if no keeper remembers, a coflow that was undecided in the backups "refuses new batches".

Three stable hosts keep an open coflow. Hosts 0 and 1 are backed up, and host 2 is stopped. The coflow gets batch 1, from
file A. Hosts 0 and 1 are restored from files, which they notice, and host 2 starts on its own disk. The owner sees that
batch 1 is missing, adds file B as batch 1, and seals.

Expected: `conflict`, or B's bytes. Came: the coflow is `complete`, and the flow has A's bytes.

`--again` restores all three, and restarts only host 0 once after its `restore accept`, before the others start.
`--control` restores all three with no restart.
"""

import subprocess
import sys
import time

from addressed import Site
from pool import until
from rig import finish

STABLE, SENDER, RECEIVER, OTHER = range(3), 3, 4, 5
A, B = b"A" * 1000, b"B" * 3000
IS_STALE = not {"--control", "--again"} & set(sys.argv)


def sh(line):
    subprocess.run(line, shell=True, check=True)


def add(number, name, data, sender=SENDER):
    flow = {"from": sender, "to": RECEIVER, "path": c.file(name, data)}
    return c.call(0, "PUT", f"{url}/batches/{number}", {"flows": [flow]})


with Site(3) as c:
    c.found()
    for host in SENDER, RECEIVER, OTHER:
        assert c.join(host, 0, transient=True) == host
    assert c.settled()
    url = c.submit(0, {"open": True})[0]
    assert add(0, "first", b"0" * 1000)[0] == 200
    time.sleep(2)
    for host in STABLE:
        c.pause(host)
        sh(f"cp -a {c.home(host)}/data {c.dir}/backup-{host}")
        c.wake(host)
    if IS_STALE:
        c.stop(2)
    assert add(1, "A", A)[0] == 200
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 2, 10)

    for host in STABLE[: 3 - IS_STALE]:
        c.kill(host)
        sh(
            f"rm -r {c.home(host)}/data && cp -a {c.dir}/backup-{host} {c.home(host)}/data"
        )
    c.restore("accept")
    if "--again" in sys.argv:
        c.start(0)
        time.sleep(1)
        c.stop(0)
    for host in STABLE:
        c.start(host)
    assert c.settled()
    print(
        "after the restore, the coflow has",
        c.call(0, "GET", url)[1].get("flows"),
        "flows",
    )

    status, body = add(1, "B", B)
    if status != 200:
        finish(True, f"the batch is refused: {body['code']}")
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 90)
    read = c.call(RECEIVER, "GET", url + "/flows/1/0", timeout=10)[1]
shown = (
    read["code"]
    if isinstance(read, dict)
    else f"{len(read)} bytes of {read[:1].decode()}"
)
is_right = (
    read == B
    if verdict == "complete"
    else verdict not in ("open", "running") and read != A
)
finish(
    is_right,
    f"the coflow is {verdict}, and the flow of {len(B)} bytes of B gives {shown}",
)
