#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes that its files had during their call.

A file is submitted while its sender is paused for under a second, and a directory with another file of its name is mounted
over its own. The sender must not send that one. A volume that covers nothing works, though the sender and its sentinel
first see it after its call.
"""

import contextlib
import os
import signal
import time

from device import run
from pool import until
from rig import Cluster, finish, new_id
from rigs.absence import RECEIVER, Call, away, one_flow, signal_sentinel, sync

OWN, OTHER = os.urandom(1000), os.urandom(1000)


def folder(c, data=None):
    os.mkdir(f"{c.root}/{(name := new_id())}")
    data and sync(c.file(name + "/part", data))
    return f"{c.root}/{name}"


@contextlib.contextmanager
def unseen(c):
    with away(c, "paused"):
        signal_sentinel(c, signal.SIGSTOP)
        yield
        signal_sentinel(c, signal.SIGCONT)


def end_of(c, point, before=None, after=None):
    """Those folders are mounted at the point before the call, and after it."""
    live = lambda: c.call(RECEIVER, "GET", "/v1/host")[1]["live_coflows"]
    with unseen(c):
        before and run("mount", "--bind", before, point)
        call = Call(c, one_flow(point + "/part"))
        assert until(live, 30)
        after and run("mount", "--bind", after, point)
    end = call.end(OWN)
    status = c.call(RECEIVER, "DELETE", call.url)[1]
    assert until(lambda: not live(), 30)
    # A busy machine can make any opening late, and then no new mount passes.
    is_late = "over a second after its call" in str([status, call.future.result()])
    return None if is_late else end


with Cluster(6) as c:
    c.boot()
    time.sleep(1.5)
    cases = {
        "covered": lambda: end_of(c, folder(c, OWN), after=folder(c, OTHER)),
        "stacked": lambda: end_of(c, folder(c), folder(c, OWN), folder(c, OTHER)),
        "fresh": lambda: end_of(c, folder(c), before=folder(c, OWN)),
    }
    ends = {
        name: next(filter(None, (case() for _ in range(20))), "always late")
        for name, case in cases.items()
    }
finish(
    ends == {"covered": "source_changed", "stacked": "source_changed", "fresh": "ok"},
    f"the coflows end {ends}",
)
