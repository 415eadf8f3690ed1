#!/usr/bin/env python3
"""docs/membership.md: a drain lasts "even after a restart, until drain --cancel".

Two hosts are drained, one with `--wait`, and get back a second disk that has missed that. At that restart their first disks are mounted late.

Expected: the one that was told that it may stop refuses coflows throughout, and the other once its disk is back.
Came: both take them, also after another restart.

--control has the first disks mounted in time. With --unlisted the second disks miss the drains by being off the list.
"""

import sys

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

control, unlisted = "--control" in sys.argv, "--unlisted" in sys.argv


def answer(host):
    manifest, codes = {"flows": [{"from": 2, "to": host, "path": source}]}, []
    ask = lambda: codes.append(c.submit(2, manifest)[2].get("code"))
    until(lambda: ask() or codes[-1] != "unavailable", 60)
    return codes[-1]


with SecondDisk(4) as c:
    old, source, answers = c.found_on_a(), c.file("x", b"x"), []
    for host, options in enumerate([["--move", "--wait"], []]):
        c.unlist_b(host) if unlisted else c.outdate_b(host)
        assert c.command(host, "drain", *options, seconds=120 if unlisted else 60)
        c.stop(host)
        unlisted or c.mend_b(host)
        control or old[host].detach()
        c.start_with(host, "ab")
        assert c.settled()
        if options:
            answers.append(answer(host))
        control or old[host].mount()
        c.await_disks(host)
        answers.append(answer(host))
        c.stop(host)
        c.start(host)
        assert c.settled()
        answers.append(answer(host))
finish(set(answers) == {"draining"}, f"coflows to the drained hosts get {answers}")
