#!/usr/bin/env python3
"""A read gives "one whole version of the source, or an error: never short, empty or mixed data".

Two finished, closed files are submitted while their sender is paused: one whole, and one as a batch once the sender is known to be silent. A second run of
their job at once rewrites half of each in place, and the sender wakes. Each coflow must fail, or have the old or the new bytes. A third file is written
just before its batch, and is left open and unchanged. The sender cannot tell that from dirty_map_hides_write_on_disk.py, so its coflow must wait, name a
blocked source, and complete once the file is closed. With --control the rewrites end before the sender wakes."""

import signal
import sys
import time

from rig import MIB, Cluster, finish

OLD, NEW = b"o" * 2 * MIB, b"n" * 2 * MIB


def flows(path):
    return {"flows": [{"from": 0, "to": 1, "path": path}]}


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
        if name == "whole":
            url, status, body = c.submit(2, flows(path))
            urls.append(url)
        else:
            status, body = c.call(2, "PUT", urls[1] + "/batches/0", flows(path))
        assert status == 200, body
        writers.append(open(path, "r+b", buffering=0))
        writers[-1].write(NEW[:MIB])
    kept = open(c.file("kept", OLD), "r+b")
    assert c.call(2, "PUT", urls[0] + "/batches/0", flows(kept.name))[0] == 200
    for url in urls[:2]:
        c.call(2, "POST", url + "/seal")
    if "--control" in sys.argv:
        finish_rewrites()
    c.daemons[0].send_signal(signal.SIGCONT)
    time.sleep(3)
    finish_rewrites()
    waiting = c.call(2, "GET", urls[0])[1]
    assert "blocked_source" in str(waiting), waiting
    kept.close()
    names, found = {OLD: "old", NEW: "new"}, []
    for url in urls:
        end = c.outcome(2, url, 20)
        if end == "complete":
            status, data = c.call(1, "GET", url + "/flows/0/0")
            end = names.get(data, "mixed") if status == 200 else data["code"]
        found.append(end)
finish(
    found[0] == "old" and set(found) <= {"old", "new", "source_changed"},
    "the open file's, the batch's and the whole submission's coflows give %s" % found,
)
