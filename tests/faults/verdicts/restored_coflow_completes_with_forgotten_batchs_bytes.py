#!/usr/bin/env python3
"""docs/guarantees.md: a read gives one whole version of the flow's source, or an error. docs/failures.md: if every keeper
is restored, "the coflow goes back to that time".

Three stable hosts keep the records, and transient ones send and receive. The stable hosts are backed up while a coflow is
open. It then gets batch 1, from file A. The stable hosts are restored, so the coflow again has only batch 0. Its owner runs
the task again, adds file B as batch 1, which is accepted, and seals.

Expected: flow 1/0 has B's bytes, or some call fails. Came: the coflow is `complete`, and the flow has the bytes of A, a file
that its manifest does not name. B is never sent.

`--control` does not add A. `--restart` also restarts the transient hosts, and `--elsewhere` sends B from another host.
"""

import subprocess
import sys
import time

from addressed import Site
from pool import until
from rig import finish

STABLE, SENDER, RECEIVER, OTHER = range(3), 3, 4, 5
A, B = b"A" * 1000, b"B" * 3000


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
    if "--control" not in sys.argv:
        assert add(1, "A", A)[0] == 200
        assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 2, 10)

    for host in STABLE:
        c.kill(host)
        sh(
            f"rm -r {c.home(host)}/data && cp -a {c.dir}/backup-{host} {c.home(host)}/data"
        )
    c.restore("accept")
    for host in list(c.daemons) * ("--restart" in sys.argv):
        c.stop(host)
        c.start(host)
    for host in STABLE:
        c.start(host)
    assert c.settled()
    print(
        "after the restore, the coflow has",
        c.call(0, "GET", url)[1].get("flows"),
        "flows",
    )

    status, body = add(1, "B", B, OTHER if "--elsewhere" in sys.argv else SENDER)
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
