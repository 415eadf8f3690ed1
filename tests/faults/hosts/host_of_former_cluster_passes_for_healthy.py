#!/usr/bin/env python3
"""docs/kubernetes.md: "A new node joins by itself". docs/membership.md: a daemon that cannot join "exits with the cause", and one that the cluster no longer has "says so, fails `/healthz`".

A cluster is taken down and founded anew, as by `helm uninstall` and `helm install`. A transient machine keeps its directory, as the chart's hostPath does, and gets the new cluster's token. It must join,
exit, warn or fail `/healthz`. After 40 s it has done none of these: it is ready, its log is empty, the new cluster has never heard of it, and its calls blame a host 0 that runs. `--control` empties its directory.
"""

import shutil
import sys

from addressed import at
from pool import limits, until
from rig import finish
from rigs.field import Field

SETTINGS = f"seeds = ['{at(0)}']\ntransient = true\naddress = '{at(8)}'\ntoken = '%s'"

with Field(1) as old, Field(1) as new:
    old.found(limits(call_timeout_ms=4000, host_timeout_ms=6000, evict_after_ms=10000))
    # The old cluster has had more changes than the new one.
    token = [old.token() for _ in range(6)][-1]
    old.joiner(1, SETTINGS % token["token"])
    assert old.serves(1)
    old.save(0, 1, 10)
    old.stop(1)
    old.stop(0)
    if "--control" in sys.argv:
        shutil.rmtree(old.home(1))
    new.found()
    old.joiner(1, SETTINGS % new.token()["token"])
    if not old.serves(1):
        finish(True, "it exits: " + old.last_words(1))
    state = lambda: (
        len(new.standings(0)) > 1,
        old.call(1, "GET", "/healthz")[0],
        old.info(1).get("warnings") or [],
    )
    good = until(lambda: state() != (False, 200, []), 40)
    answer = old.submit(1, {"open": True})[2]
    finish(
        good,
        "it has joined: %s, /healthz gives %s, its warnings are %s" % state()
        + f", and a submission gives {answer.get('message', 'ok')!r}",
    )
