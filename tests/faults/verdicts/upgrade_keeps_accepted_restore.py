#!/usr/bin/env python3
# Upgrades from 495d06da
"""P5: 0.6.0 stored an accepted restore as a token. It must count after the upgrade, and be no token.

Three stable hosts are restored under 0.6.0, after votes have moved. Transient host 100 is off, and keeps the membership that is
given up. In one case the root records the acceptance, and host 101 then joins, and gets it in a snapshot. In the other only the
accepting host has stored it. After the upgrade no host may wait for an operator, host 100 must be refused, and a second restore
must work.
"""

import time

import rig
from pool import limits, until
from rig import finish
from rigs.operating import Site, sh
from rigs.upgrading import NEW, upgrade

OLD, STABLE = rig.BINARY, range(3)


def moved(c):
    return until(lambda: c.membership(0)["groups_to_move"] == 0, 40) and c.settles()


def back_up(c):
    time.sleep(1.5)
    for host in STABLE:
        sh(f"cp -a {c.home(host)}/data {c.home(host)}/backup")


def put_back(c):
    for host in STABLE:
        c.stop(host)
        sh(f"cd {c.home(host)} && rm -r data && mv backup data")


def answers(is_recorded):
    rig.BINARY = OLD
    with Site(3) as c:
        c.boot(limits(call_timeout_ms=3000, host_timeout_ms=5000))
        c.join(100, 0, transient=True)
        assert moved(c)
        saved = c.save(0, 2, 10_000)
        back_up(c)
        c.must(1, "drain", "--wait")
        c.must(1, "drain", "--cancel")
        assert moved(c)
        c.stop(100)
        put_back(c)
        for host in STABLE if is_recorded else [0]:
            c.start(host)
        c.restore("accept")
        if is_recorded:
            assert moved(c)
            c.join(101, 0, transient=True)
        tokens = c.call(0, "GET", "/v1/tokens")[1]

        upgrade(c, also=[] if is_recorded else [1, 2])
        assert rig.BINARY == NEW
        got = {"settled": moved(c), "read": c.check(2, *saved) == "ok"}
        got["tokens"] = all(
            c.call(it, "GET", "/v1/tokens")[1] == tokens for it in c.daemons
        )
        c.start(100)
        warnings = lambda: str(c.call(100, "GET", "/v1/host")[1]["warnings"])
        got["refused"] = until(lambda: "has given up" in warnings(), 20)
        c.stop(100)

        back_up(c)
        put_back(c)
        for host in STABLE:
            c.start(host)
        c.restore("accept")
        got["again"] = moved(c) and c.check(2, *saved) == "ok"
        return [name for name, holds in got.items() if not holds]


broken = [answers(is_recorded) for is_recorded in (True, False)]
finish(broken == [[], []], f"recorded and not, these fail: {broken}")
