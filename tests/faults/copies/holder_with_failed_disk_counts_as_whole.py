#!/usr/bin/env python3
# Mechanism: a device that stops answering, a file system that shuts down, SIGKILL
"""docs/guarantees.md: with two copies, the next host "may go once the status has no `at_risk`". docs/copies.md: a holder
that loses a disk fetches its flows from the other holder, with no reader.

Coflows with two copies are complete, and their sources are deleted. A disk of one host then fails while it is idle. That host
is the receiver of one coflow, and the second holder of another. As soon as a status has no `at_risk`, the other holders are wiped.
Expected: every flow can be read. Came: the host was `whole` from memory, and reads gave `data_lost` or `unavailable`.
With --control no disk fails. It needs root, FUSE and loop devices.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from device import Device, Image
from pool import limits, until
from rig import MIB, finish
from rigs.copies import CONTROL, holders, read, submit

AILING, FLOWS = 2, 32


def stage(receiver):
    url, data, paths = submit(c, [(1, receiver)] * FLOWS, MIB // 4, copies=2)
    for path in paths:
        os.unlink(path)
    return url, data


def stage_copied_to_ailing_host():
    while AILING not in holders(c, (coflow := stage(3))[0]):
        c.call(0, "DELETE", coflow[0])
    return coflow


def is_safe(url):
    status, body = c.call(0, "GET", url)
    return status == 200 and not body.get("at_risk")


def without_other_holder(url, data, other):
    if not until(lambda: is_safe(url), 90):
        return {"never repaired": FLOWS}
    c.kill(other)
    reader = min({4, 5} - {other})
    with ThreadPoolExecutor(FLOWS) as pool:
        reads = Counter(
            pool.map(lambda it: read(c, reader, url, it, data, True), range(FLOWS))
        )
    c.start(other)
    return dict(reads)


def delete_segments():
    for name in os.listdir(home + "/a/d"):
        if name.removeprefix("segment-").isalnum():
            os.unlink(f"{home}/a/d/{name}")


ends = {}
for fault in "one of two hangs", "the only one shuts down", "its files are deleted":
    with Site(6) as c:
        c.found(limits(host_timeout_ms=8000), only=[0, 1, 3, 4, 5])
        home = c.home(AILING)
        image = Image(home + "/a.image", home + "/a", 512)
        device = Device(home + "/b", home + "/b", 256 * MIB)
        try:
            c.start_on(*["a/d", "b/d"][: 2 if "hangs" in fault else 1], host=AILING)
            assert c.settled()
            coflows = [stage_copied_to_ailing_host(), stage(AILING)]
            others = [min(set(holders(c, url)) - {AILING}) for url, _ in coflows]
            # By then every journal has caught up, so that no write meets the fault.
            time.sleep(3)
            if CONTROL:
                pass
            elif "hangs" in fault:
                device.answers.clear()
            elif "shuts" in fault:
                image.shut_down()
            else:
                delete_segments()
            ends[fault] = [
                without_other_holder(*it, other) for it, other in zip(coflows, others)
            ]
        finally:
            device.answers.set()
            c.kill(AILING)
            device.remove()
finish(
    all(set(it) == {"ok"} for both in ends.values() for it in both),
    f"reads give {ends}",
)
