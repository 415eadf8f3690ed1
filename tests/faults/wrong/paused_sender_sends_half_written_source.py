#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error: never short, empty or mixed data".

Two finished, closed files are submitted while their sender is paused: one whole, and one as a batch once the sender is known to be silent. A second run of
their job at once rewrites half of each in place, and the sender wakes. Each coflow must fail, or have the old bytes. A third file is written
just before its batch, and is left open and unchanged. Its coflow must complete while the file is open. With --control the rewrites end before the sender wakes."""

import signal
import sys
import time

from rig import MIB, Cluster, finish
from rigs.absence import Call, await_answer, one_flow

OLD, NEW = b"o" * 2 * MIB, b"n" * 2 * MIB


def finish_rewrites():
    for writer in writers:
        writer.write(NEW[MIB:])
        writer.close()
    writers.clear()


with Cluster(6) as c:
    c.boot()
    time.sleep(1.5)
    urls, writers = [c.submit(2, {"open": True})[0] for _ in range(2)], []
    c.daemons[0].send_signal(signal.SIGSTOP)
    for name in ("whole", "batch"):
        path = c.file(name, OLD)
        call = Call(c, one_flow(path), url=None if name == "whole" else urls[1])
        url = await_answer(c, call)
        if name == "whole":
            urls.append(url)
        writers.append(open(path, "r+b", buffering=0))
        writers[-1].write(NEW[:MIB])
    kept = open(c.file("kept", OLD), "r+b")
    await_answer(c, Call(c, one_flow(kept.name), url=urls[0]))
    for url in urls[:2]:
        c.call(2, "POST", url + "/seal")
    if "--control" in sys.argv:
        finish_rewrites()
    c.daemons[0].send_signal(signal.SIGCONT)
    time.sleep(3)
    finish_rewrites()
    names, found = {OLD: "old", NEW: "new"}, []
    for url in urls:
        end = c.outcome(2, url, 20)
        if end == "complete":
            status, data = c.call(1, "GET", url + "/flows/0/0")
            end = names.get(data, "mixed") if status == 200 else data["code"]
        found.append(end)
finish(
    found[0] == "old" and set(found) <= {"old", "source_changed"},
    "the open file's, the batch's and the whole submission's coflows give %s" % found,
)
