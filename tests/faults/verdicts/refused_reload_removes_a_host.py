#!/usr/bin/env python3
"""docs/configuration.md: a reload that finds a mistake "is refused and changes nothing".

Host 7 is stopped for a restart, and host 6 is paused for 3 s. A list that was cut short, and so lacks both, is reloaded.
The root finds that host 6 runs, and the reload is refused.

Expected: nothing changes. Came: host 7 is removed for good, with its flow.

`--control` does not pause host 6.
"""

import re
import sys
import threading
import time

from addressed import Site
from pool import until
from rig import finish

with Site(8) as c:
    c.found()
    assert c.settled()
    saved = c.save(0, 7, 100_000)
    c.stop(7)
    path = c.dir + "/c/hosts.txt"
    whole = open(path).read()
    open(path, "w").write(re.sub(r"(?m)^[67] .*\n", "", whole))
    if "--control" not in sys.argv:
        c.pause(6)
        threading.Timer(3, c.wake, [6]).start()
    assert c.command(0, "reload") is None
    open(path, "w").write(whole)
    time.sleep(5)
    c.spawn(7)
    until(lambda: c.info(7).get("epoch"), 10)
    time.sleep(3)
    standing, read = c.standings(0)[7], c.check(7, *saved)
finish(
    (standing, read) == ("active", "ok"),
    f"after a refused reload, host 7 is {standing!r}, and its flow gives {read}",
)
