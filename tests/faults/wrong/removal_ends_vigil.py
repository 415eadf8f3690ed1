#!/usr/bin/env python3
"""Machines that may still run are replaced, and no coflow gets two verdicts.

`init` must refuse to give their numbers away, so their successors get new ones. Racks r0 and r2 are cut off from r1, and look
dead. The operator replaces r2, and then removes r0, though those two are still a quorum of older coflows.
With --in-turn host 0 is paused while hosts 4 and 5 are replaced one by one, and the cut comes after. Needs root and nft."""

import os
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from machines import Machines, cut, run
from rig import BINARY, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

run("ip", "link", "set", "lo", "up")
with Machines(2) as c, ThreadPoolExecutor(12) as pool:
    c.write_files(range(6))
    for host in range(6):
        c.install(host)
    urls = [c.open_coflow(2) for _ in range(12)]
    time.sleep(2)
    listed = set(range(6))
    init = [BINARY, "init", c.dir + "/addresses", "--dir", c.dir + "/master"]
    init += ["--root", c.root, "--gbps", "1", "--in-place"]
    for flags in ["--replace", "4"], ["--replace-rack", "r2"]:
        said = subprocess.run(init + flags, check=False, capture_output=True, text=True)
        if said.returncode == 0 or "--old-machines-destroyed" not in said.stderr:
            finish(False, "init gives away the number of a machine that may run")

    def change(added, gone, told):
        listed.update(added)
        listed.difference_update(gone)
        with open(c.dir + "/addresses", "w") as out:
            out.writelines(
                "%d 127.0.1.%d rack=r%d\n" % (h, h + 1, min(h // 2, 2))
                for h in sorted(listed)
            )
        run(*init)
        for host in gone:
            run("sed", "-i", "/^%d /d" % host, c.dir + "/master/hosts.txt")
        # A refusal is a right answer.
        for host in told:
            c.give_list(host)
            c.call(host, "POST", "/v1/host/reload")
        for host in added:
            c.install(host)
        time.sleep(8)

    if "--in-turn" in sys.argv:
        c.daemons[0].send_signal(signal.SIGSTOP)
        change([6], [4], [1, 2, 3])
        change([7], [5], [1, 2, 3, 6])
        cut([2, 3, 6, 7], [0, 1, 4, 5])
        c.daemons[0].send_signal(signal.SIGCONT)
        time.sleep(3)
    else:
        cut([2, 3, 6, 7], [0, 1, 4, 5])
        change([6, 7], [4, 5], [2, 3])
        change([], [0, 1], [2, 3, 6, 7])

    def decide(url):
        c.call(2, "POST", url + "/seal")
        near = c.outcome(2, url, 3)
        c.call(0, "POST", url + "/cancel")
        return near, c.outcome(0, url, 0)

    seen = Counter(pool.map(decide, urls))
finish(("complete", "cancelled") not in seen, "hosts 2 and 0 say %s" % dict(seen))
