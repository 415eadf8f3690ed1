#!/usr/bin/env python3
"""membership.md: "An evicted host runs again: it returns by itself, with its number and its flows". Founder 2 is down while three hosts join by token, and
the other founders leave. It then knows no host that runs."""

from addressed import Site
from pool import limits, until
from rig import finish

with Site(3) as c:
    c.found(limits(evict_after_ms=3000, call_timeout_ms=4000))
    t = c.token()
    c.settled()
    url, data = c.save(2, 2, 100)
    c.stop(2)
    for n in 3, 4, 5:
        c.machine(n, t, [0])
        c.start(n)
    for n in [0, 1]:
        assert c.command(n, "leave")
        c.stop(n)
    c.spawn(2)
    until(lambda: c.check(2, url, data) == "ok", 40)
    got = c.check(2, url, data)
    finish(
        got == "ok",
        f"host 2 is {c.standings(3)[2]}; its flow gives {got}; {c.info(2)['warnings']}",
    )
