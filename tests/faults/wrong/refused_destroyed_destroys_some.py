#!/usr/bin/env python3
"""membership.md: `hosts destroyed HOST...` "is refused for a whole quorum of any group". The refused command must destroy nobody, as that cannot be undone."""

import time

from addressed import Site
from rig import finish

with Site(3) as c:
    c.found()
    c.settled()
    said = c.command(0, "hosts", "destroyed", 1, 2)
    time.sleep(1)
    finish(
        said is None and "destroyed" not in c.standings(0).values(),
        f"the command failed: {said is None}; standings {c.standings(0)}",
    )
