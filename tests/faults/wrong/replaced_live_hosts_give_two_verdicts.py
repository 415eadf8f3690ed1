#!/usr/bin/env python3
# Takes minutes
"""Machines that still run are replaced, and no coflow gets two verdicts, nor any ID two coflows.

In each story the operator, on the near side, adds machines and removes old ones, which never hear of it. A host that
has missed every change ends up on the far side with them. The near side then completes old coflows and new ones, and the far
side cancels them. Once the cut is over, the new machines must serve, and every group must have moved. Needs root and nft."""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from machines import Machines, cut, run
from pool import until
from rig import BINARY, finish

NEAR, FAR = 1, 0
# Hosts in a rack; each change's added and removed hosts; and whether the cut comes first, or host 0 is paused.
STORIES = [
    (1, [([3], [2])], False),
    (1, [([3], [2])], True),
    (2, [([6, 7], [4, 5])], False),
    (2, [([6], [4]), ([7], [5])], False),
    (2, [([6, 7], [4, 5]), ([], [0, 2])], True),
]


def play(rack_hosts, changes, cut_first):
    added = [host for hosts, _ in changes for host in hosts]
    removed = [host for _, hosts in changes for host in hosts]
    far = {FAR, *removed}
    near = [host for host in [*range(3 * rack_hosts), *added] if host not in far]
    with Machines(rack_hosts) as c, ThreadPoolExecutor(16) as pool:
        c.write_files(range(c.count))
        for host in range(c.count):
            c.install(host)
        urls = [c.open_coflow(NEAR) for _ in range(12)]
        time.sleep(1)

        def remove(host):
            return c.call(NEAR, "DELETE", "/v1/hosts/%d" % host)[0]

        cut(near, far) if cut_first else c.daemons[FAR].send_signal(signal.SIGSTOP)
        for new, old in changes:
            c.write_files(range(len(c.daemons) + len(new)))
            c.roll_out([NEAR])
            for host in new:
                c.install(host)
            time.sleep(1)
            # A refusal is a right answer.
            list(pool.map(remove, old))
        if not cut_first:
            until(
                lambda: not c.call(NEAR, "GET", "/v1/membership")[1]["groups_to_move"],
                8,
            )
            cut(near, far)
            c.daemons[FAR].send_signal(signal.SIGCONT)

        def decide(url):
            url = url or c.open_coflow(NEAR)
            c.call(NEAR, "POST", url + "/seal")
            seen = [c.outcome(NEAR, url, 1), c.outcome(FAR, url, 0)]
            c.call(FAR, "PUT", url, {"open": True})
            c.call(FAR, "POST", url + "/cancel")
            return *seen, c.outcome(FAR, url, 0)

        seen = Counter(pool.map(decide, urls + [None] * 4))
        run("nft", "delete table ip cut")
        assert all(until(lambda it=it: remove(it) == 204, 30) for it in removed)
        for host in added:
            assert until(lambda it=host: c.call(it, "GET", "/v1/host")[1]["epoch"], 30)
            assert c.check(host, *c.save(NEAR, host, 100)) == "ok"
        socket = c.home(NEAR) + "/api.sock"
        run(BINARY, "hosts", "remove", str(removed[0]), "--wait", "--socket", socket)
    print(rack_hosts, changes, cut_first, dict(seen), flush=True)
    wrong = {"cancelled", "not_found"}
    return sum(n for it, n in seen.items() if "complete" in it and wrong & set(it))


doubled = sum(play(*story) for story in STORIES)
finish(not doubled, "%d complete coflows were also denied or cancelled" % doubled)
