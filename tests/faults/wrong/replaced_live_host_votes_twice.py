#!/usr/bin/env python3
"""operating.md: in a roll-out, "a host that is started too early or stopped too late does no harm". guarantees.md: a coflow is never both complete and failed.

Host 2 of three is replaced, and its old machine still runs. Host 1 has the new list and host 0 not yet, when the link between those two is cut. So the old machine makes
a quorum with host 0, and the new one with host 1. A coflow that was open before is then sealed and complete at host 1, and cancelled at host 0.
With --new-id, an issued ID completes at host 1, and is unknown, admitted again and cancelled at host 0.
With --apart, host 0 is cut off from the new machine too, before that starts. With --restart the new machine is restarted.
With --rack it is `--replace-rack` among six hosts in three racks. With --control the old machines are stopped first. Needs root and nft."""

import os
import sys
import time

from machines import NEW, Machines, addresses, run
from rig import finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

SIZE = 2 if "--rack" in sys.argv else 1
LATE, EARLY, REPLACED = (range(rack * SIZE, (rack + 1) * SIZE) for rack in range(3))
APART = "--apart" in sys.argv


def cut(hosts):
    run("nft", "add table ip cut")
    run("nft", "add chain ip cut in {type filter hook input priority 0;}")
    for one, other in ((LATE, hosts), (hosts, LATE)):
        rule = "ip saddr %s ip daddr %s drop" % (addresses(one), addresses(other))
        run("nft", "add rule ip cut in " + rule)


run("ip", "link", "set", "lo", "up")
with Machines(SIZE) as c:
    c.write_files(range(c.count))
    for host in range(c.count):
        c.install(host)
    near, far = EARLY[0], LATE[0]
    url = c.open_coflow(near)
    time.sleep(2)

    if "--control" in sys.argv:
        for host in REPLACED:
            c.kill(host)
    flags = ("--replace-rack", "r2") if SIZE > 1 else ("--replace", "2")
    flags += ("--old-machines-destroyed",)
    c.write_files([*LATE, *EARLY, *(host + NEW for host in REPLACED)], *flags)
    c.roll_out(EARLY)
    if APART:
        cut([*EARLY, *(host + NEW for host in REPLACED)])
    for host in REPLACED:
        c.install(host + NEW)
    if "--restart" in sys.argv:
        time.sleep(2)
        for host in REPLACED:
            c.kill(host + NEW)
            c.start(host + NEW)
    time.sleep(8)
    if not APART:
        cut(EARLY)

    if "--new-id" in sys.argv:
        url = c.open_coflow(near)
    c.call(near, "POST", url + "/seal")
    seen = [c.outcome(near, url, 10), c.outcome(far, url, 0)]
    if "--new-id" in sys.argv:
        c.call(far, "PUT", url, {"open": True})
    c.call(far, "POST", url + "/cancel")
    seen.append(c.outcome(far, url, 0))

    run("nft", "delete table ip cut")
    c.roll_out(LATE)
    time.sleep(8)
    seen += [c.outcome(host, url, 5) for host in (near, far)]
    read = c.call(near, "GET", url + "/flows/0/0", timeout=15)[1]
    for host in REPLACED:
        url = c.open_coflow(host + NEW, host)
        c.call(near, "POST", url + "/cancel")
        assert c.outcome(host + NEW, url, 20) == "cancelled"
finish(
    "complete" not in seen or not {"cancelled", "not_found"} & set(seen),
    "one side says %s. The other says %s, and then %s. " % tuple(seen[:3])
    + "After the roll-out they say %s and %s, and a read gives %s" % (*seen[3:], read),
)
