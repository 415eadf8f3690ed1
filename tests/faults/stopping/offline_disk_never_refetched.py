#!/usr/bin/env python3
"""One failed disk of several "costs a refetch of only its bytes".

One of a receiver's two disks dies, and fails all I/O with ENODEV, as Linux does for a SCSI or SATA disk that it has taken
offline. The sources are intact, so every flow must be readable within 40 s. `--control` fails with EIO.
Needs root, FUSE, and a kernel whose loop devices pass ENODEV on.
"""

import errno
import os
import sys
import time

from device import Device, run
from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
ERROR = "EIO" if "--control" in sys.argv else "ENODEV"


def save(name):
    data = os.urandom(20_000)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, data)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0", data


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 128 * MIB)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = ["data", "%s/d"]' % bad.point)
                if host == 1
                else text
            )
        )
        flows = [save("old%d" % number) for number in range(24)]
        time.sleep(3)
        bad.error = getattr(errno, ERROR)
        # New coflows keep coming, so the daemon also has writes by which to notice.
        for number in range(20):
            save("new%d" % number)
        end = time.time() + 40
        while time.time() < end and flows:
            answers = [c.call(1, "GET", url, timeout=20)[1] for url, _ in flows]
            wrong = [
                answer for answer, (_, data) in zip(answers, flows) if answer != data
            ]
            flows = [flow for answer, flow in zip(answers, flows) if answer != flow[1]]
        noticed = any(
            "out of use" in warning
            for warning in c.call(1, "GET", "/v1/host")[1]["warnings"]
        )
    finally:
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    not wrong,
    "after %s, %d of 24 flows cannot be read%s; the host %s the disk as out of use"
    % (
        ERROR,
        len(wrong),
        " (%(code)s: %(message)s)" % wrong[0] if wrong else "",
        "names" if noticed else "does not name",
    ),
)
