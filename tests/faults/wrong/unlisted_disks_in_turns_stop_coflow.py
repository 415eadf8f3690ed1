#!/usr/bin/env python3
"""A lone host's open coflow stops if its disks take turns on the list. It gets no verdict, and keeps its saved flows.

The coflow has two saved batches. The host then runs with each disk alone, in either order, and at last with both.
Each time a batch and a seal must give `conflict`, and so must the status and a cancel. At the end both flows must be read.
The disk that is away in the last turn comes back at a restart, or by a mount while the host runs.

--control keeps both disks listed, and requires the opposite. Needs root, for tmpfs.
"""

import os
import subprocess
import sys
from collections import Counter

from pool import until
from rig import Cluster, finish

CONTROL = "--control" in sys.argv


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def ask(*call):
    """The state or the error, once the host can give one."""
    got = []

    def is_answered():
        status, body = c.call(0, *call)
        got.append((status, body.get("code") or body.get("state")))
        return status not in (0, 503)

    until(is_answered, 60)
    return got[-1][1]


def add(number):
    flows = [{"from": 0, "to": 0, "path": paths[number]}]
    return ask("PUT", f"{url}/batches/{number}", {"flows": flows})


def are_read():
    return [c.call(0, "GET", f"{url}/flows/{n}/0")[1] for n in (0, 1)] == data[:2]


def look():
    answers.extend([add(2), ask("POST", url + "/seal"), ask("GET", url)])


answers, reads = [], []
for first, is_mounted_late in (0, False), (1, False), (0, True), (1, True):
    with Cluster(1) as c:
        disks = [c.dir + "/a", c.dir + "/b"]
        data = [os.urandom(50_000) for _ in range(3)]
        paths = [c.file(str(number), it) for number, it in enumerate(data)]
        try:
            for disk in disks:
                run("mount", "--mkdir", "-t", "tmpfs", "disk", disk + ".device")
                run("mount", "--mkdir", "--bind", disk + ".device", disk)
            both = 'dir = ["%s/d", "%s/d"]' % tuple(disks)
            c.boot(lambda _, text, both=both: text.replace('dir = "data"', both))
            url = c.submit(0, {"open": True})[0]
            add(0), add(1)
            assert until(are_read, 60)
            for path in paths[:2]:
                os.unlink(path)
            # The second stop leaves all records on both disks.
            for _ in range(2):
                c.stop(0)
                c.start(0)
                assert until(are_read, 60)
            turns = [disks[first]], [disks[1 - first]]
            for turn in turns:
                c.restart_with(disks, disks if CONTROL else turn, alone=True)
                look()
            if is_mounted_late:
                c.restart_with(disks, turns[1])
                run("mount", "--bind", disks[first] + ".device", disks[first])
                reads.append(until(are_read, 60))
                look()
            c.restart_with(disks, disks)
            look()
            answers.append(ask("POST", url + "/cancel"))
            reads.append(until(are_read, 60))
        finally:
            devices = [disk + ".device" for disk in disks]
            subprocess.run(["umount", "--lazy", *disks, *devices], check=False)
finish(
    all(reads) and all((it == "conflict") != CONTROL for it in answers),
    f"the calls give {dict(Counter(answers))}, and the saved flows are read: {reads}",
)
