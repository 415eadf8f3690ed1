#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes of its call.

A sender is paused or down while submissions and batches name its files. Straight after each answer, the file is left
half-written by a writer that dies, or an older file is renamed over it, or it is left alone. In the last round every
other host restarts too. Only the files that were left alone may complete, and they must. It needs root and nft.
"""

import os
from functools import partial

from addressed import Site
from rig import finish, new_id
from rigs.absence import FRONT, RECEIVER, Call, miss, one_flow, sender_cut_from

OLD, NEW = os.urandom(100_000), os.urandom(100_000)


def half_written(path):
    with open(path, "r+b") as file:
        file.write(NEW[:50_000])


def replaced(path):
    os.rename(path + ".other", path)


def left_alone(_path):
    pass


def name(change, is_batch):
    # A batch's file is newer than its coflow.
    url = c.submit(FRONT, {"open": True})[0] if is_batch else None
    c.file((file := new_id()) + ".other", NEW)
    path = c.file(file, OLD)
    return Call(
        c, one_flow(path), partial(change, path), url, restarts=fault == "all restart"
    )


def restart_others():
    for host in range(1, 6):
        c.stop(host)
        c.start(host)


CASES = [(it, b) for it in (half_written, replaced, left_alone) for b in (False, True)]
wrong = []
with Site(6) as c:
    c.found()
    assert c.settled()
    for fault in "paused", "down", "all restart":
        c.save(0, 1, 1)
        # Once most keepers have restarted, all must answer. So the receiver cannot be paused.
        more = (restart_others, sender_cut_from([RECEIVER])) * (fault == "all restart")
        calls = miss(c, fault, lambda: [name(*it) for it in CASES], *more)
        for call, (change, _) in zip(calls, CASES):
            end = call.end(OLD)
            assert call.future.result()[0] == 200, (fault, call.future.result())
            if end != ("ok" if change is left_alone else "source_changed"):
                wrong.append(f"{fault}, {change.__name__}: {end}")
finish(not wrong, "; ".join(wrong) or "only the files that were left alone complete")
