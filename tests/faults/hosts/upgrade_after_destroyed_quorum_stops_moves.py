#!/usr/bin/env python3
# Upgrades from 495d06da
"""A cluster that once declared a quorum destroyed can change its hosts after the upgrade.

On the old release a cluster grows from eight hosts to nine, and later four die. The operator follows the manual, and
all is sound again. The cluster is then upgraded in one stop. Expected: a new machine gets its votes, a host can leave,
and older coflows still answer. With --control only two hosts die, which is no quorum.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pool import limits
from rig import finish
from rigs.mishaps import join
from rigs.upgrading import Site, upgrade

CONTROL = "--control" in sys.argv
DEAD = [7, 8] if CONTROL else [5, 6, 7, 8]

with Site(8) as c:
    c.found(limits(call_timeout_ms=3000))
    join(c, [8])
    for host in DEAD:
        c.kill(host)
    if not CONTROL:
        c.restore("accept")
    c.must(0, "hosts", "destroyed", *DEAD)
    assert c.settled()
    urls = [c.save(1, 2, 1000, issued=True)[0] for _ in range(100)]
    upgrade(c)
    assert not c.exits() and c.settled(seconds=20)
    c.machine(9, c.token(1), [1, 2])
    c.start(9)
    c.settled(seconds=20)
    unmoved = c.membership(1)["groups_to_move"]
    status, said = c.run(4, "leave", seconds=30)
    with ThreadPoolExecutor(50) as pool:
        answers = Counter(pool.map(lambda url: c.outcome(1, url, 0), urls))
finish(
    not unmoved and status == 0 and set(answers) == {"complete"},
    f"{unmoved} groups had not moved 20 s after a join. Then leave gave {status}: {said!r}. "
    f"Older coflows answer {dict(answers)}",
)
