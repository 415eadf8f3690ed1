#!/usr/bin/env python3
# Takes minutes
"""docs/sources.md: an untouched file resumes after its sender is killed, at whichever step of its call.

Calls name a synced and an unsynced file on each file system, and nothing is saved. The sender is killed at each of the
STEPS, and is down for some seconds. Every call must then get its 200, and every coflow the right bytes. The files are
rewritten straight after the 200 in a second round, and no coflow may have those bytes. It needs root and loop devices.
"""

import contextlib
import os
import time
from concurrent.futures import wait

from pool import until
from rig import MIB, UNBOUND, Cluster, delay_openings, finish, new_id
from rigs import absence
from rigs.absence import (
    AWAY_S,
    FRONT,
    RECEIVER,
    SENDER,
    SYSTEMS,
    away,
    mounted,
    one_flow,
    persist,
    sync,
)

DATA = os.urandom(8 * MIB)


def admit(calls):
    """Asks for no sum."""
    admit_one = lambda url: c.call(FRONT, "PUT", url + UNBOUND, calls[url])
    answers = list(absence.CALLERS.map(admit_one, calls))
    assert {it[0] for it in answers} <= {200, 202}, answers


def rewrite(path):
    with open(path, "r+b") as file:
        file.write(bytes(MIB))


def repeat(calls):
    def one(url):
        status, answer = persist(c, FRONT, url, calls[url])
        if status == 200 and rewrites:
            rewrite(calls[url]["flows"][0]["path"])
        return answer.get("code", status)

    return [absence.CALLERS.submit(one, url) for url in calls]


def bytes_read():
    with open(f"/proc/{c.daemons[SENDER].pid}/io") as counts:
        return int(counts.readline().split()[1])


def before_the_call(calls):
    c.kill(SENDER)
    return repeat(calls)


def with_its_share_unread(calls):
    with away(c, "paused"):
        admit(calls)
        os.kill(c.daemons[SENDER].pid, 9)
    return repeat(calls)


def while_opening(calls):
    delay_openings([it["flows"][0]["path"] for it in calls.values()], 2)
    pending = repeat(calls)
    time.sleep(0.5)
    return pending


def just_after_opening(calls):
    before, admitted = bytes_read(), absence.CALLERS.submit(admit, calls)
    until(lambda: bytes_read() > before, 1)
    c.kill(SENDER)
    admitted.result()
    return repeat(calls)


def long_after_opening(calls):
    admit(calls)
    time.sleep(2)
    c.kill(SENDER)
    return repeat(calls)


def while_summing(calls):
    before, pending = bytes_read(), repeat(calls)
    while bytes_read() < before + len(DATA) and not all(it.done() for it in pending):
        time.sleep(0.001)
    return pending


def before_its_sums_are_logged(calls):
    """With three hosts paused, the keepers have no quorum."""
    admit(calls)
    with away(c, "paused", 3), away(c, "paused", 4):
        pending = repeat(calls)
        time.sleep(1)
        c.kill(SENDER)
    return pending


def after_the_answer(calls):
    wait(pending := repeat(calls))
    return pending


STEPS = (
    before_the_call,
    with_its_share_unread,
    while_opening,
    just_after_opening,
    long_after_opening,
    while_summing,
    before_its_sums_are_logged,
    after_the_answer,
)


def produce(system, is_synced):
    path = c.file(f"{system}/{new_id()}", DATA)
    return sync(path) if is_synced else path


wrong = []
with Cluster(6) as c, mounted(c):
    c.boot()
    for rewrites, step in ((r, step) for r in (False, True) for step in STEPS):
        kinds = [(system, it) for system in SYSTEMS for it in (True, False)]
        paths = [produce(*kind) for kind in kinds]
        calls = {"/v1/coflows/" + new_id(): one_flow(path) for path in paths}
        with away(c, "paused", RECEIVER):
            pending = step(calls)
            with contextlib.suppress(KeyError):
                c.kill(SENDER)
            time.sleep(AWAY_S)
            c.start(SENDER)
            answers = [it.result() for it in pending]
        for kind, url, answer in zip(kinds, calls, answers):
            end = c.outcome(FRONT, url, 30)
            end = c.check(RECEIVER, url, DATA) if end == "complete" else end
            if (answer, end) != (200, "source_changed" if rewrites else "ok"):
                wrong.append(f"{step.__name__}, {kind}, {rewrites=}: {answer}, {end}")
            c.call(FRONT, "DELETE", url)
        for path in paths:
            os.unlink(path)
finish(
    not wrong, "; ".join(wrong) or f"files resume after a kill at {len(STEPS)} steps"
)
