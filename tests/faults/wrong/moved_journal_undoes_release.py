#!/usr/bin/env python3
# Mechanism: the store's files
"""guarantees.md: "A release is never undone while a keeper remembers it."

No fault. A lone host completes two coflows and moves from a to b, where one is released. It is started on a before the files are moved back.
That one must not be live again, the other must not pass for lost, and a release that is answered there must hold after the move.
`--control` moves the files before that start.
"""

import sys

from rig import Cluster, finish


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 3000")
    return text.replace('dir = "data"', 'dir = "a"')


def released(method, url):
    body = c.call(0, method, url)[1]
    return body.get("code") or body["released"]


with Cluster(1) as c:
    c.boot(edit)
    (first, _), (second, data) = c.save(0, 0, 100_000), c.save(0, 0, 100_000)
    c.stop(0), c.move("a", "b"), c.start_on("b")
    assert released("DELETE", first) is True
    c.stop(0)
    if "--control" in sys.argv:
        c.move("b", "a")
    c.start_on("a")
    early = released("GET", first), c.check(0, second, data)
    answer = released("DELETE", second)
    c.stop(0), c.move("b", "a"), c.start_on("a")
    late = released("GET", first), released("GET", second)
finish(
    early[0] in (True, "unavailable")
    and early[1] in ("ok", "unavailable")
    and late == (True, answer is True),
    f"before the move one has released: {early[0]}, and the other is read {early[1]} and released {answer}; after it they have {late}",
)
