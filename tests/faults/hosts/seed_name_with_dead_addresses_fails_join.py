#!/usr/bin/env python3
"""docs/configuration.md, of `seeds`: "A name may stand for many". docs/membership.md: a joining daemon exits "if no seed answers for `limits.call_timeout_ms`".

With default settings, a name stands for three live hosts, and for 120 machines of a pool that have gone or have yet to join. Six machines start, and all must join. Each tries one address
every half second, so it asks only 40 of them, and most exit saying that no seed has answered. `--control` has 20 silent addresses. It needs root.
"""

import sys

from addressed import at
from pool import until
from rig import finish
from rigs.field import Field

MACHINES = range(3, 9)

with Field(3) as c:
    c.found()
    silent = [f"127.0.2.{n + 1}" for n in range(20 if "--control" in sys.argv else 120)]
    c.names(
        f"{it} seed.test" for it in [*silent, "127.0.1.1", "127.0.1.2", "127.0.1.3"]
    )
    token = c.token()["token"]
    for n in MACHINES:
        c.joiner(
            n,
            f"seeds = ['seed.test']\ntoken = '{token}'\ntransient = true\naddress = '{at(n)}'",
        )
        c.spawn(n)
    until(
        lambda: all(c.daemons[n].poll() or c.info(n).get("epoch") for n in MACHINES), 90
    )
    joined = [n for n in MACHINES if c.info(n).get("epoch")]
finish(
    len(joined) == len(MACHINES),
    f"{len(joined)} of {len(MACHINES)} machines join beside three live seeds",
)
