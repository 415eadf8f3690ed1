#!/usr/bin/env python3
"""docs/operating.md: a tenant's old token stops once it is deleted and reloaded.

A reload has read the configuration, and waits for its host list, as on a slow file system. Meanwhile a token is replaced, and
the daemon gets SIGHUP. The files that were read last must stay in force.
"""

import os
import signal
import threading
from pathlib import Path

from pool import until
from rig import finish
from rigs.tenants import A, B, Guarded, tenant

with Guarded(1) as c:
    c.boot(lambda _, text: text + tenant("etl", A))
    answers = lambda: [c.call(0, "POST", "/v1/ids", token=it)[0] for it in (A, B)]
    hosts, config = Path(c.dir, "c/hosts.txt"), Path(c.home(0), "tagflow.toml")
    whole = hosts.read_text()
    hosts.unlink()
    os.mkfifo(hosts)
    first = threading.Thread(target=c.command, args=(0, "reload"))
    first.start()
    with open(hosts, "w") as slow:
        hosts.unlink()
        hosts.write_text(whole)
        config.write_text(config.read_text().replace(A, B))
        c.daemons[0].send_signal(signal.SIGHUP)
        until(lambda: answers() == [401, 200], 2)
        slow.write(whole)
    first.join()
    until(lambda: answers() == [401, 200], 5)
    old, new = answers()
finish(
    (old, new) == (401, 200),
    f"the revoked token gets {old}, and the one in the file {new}",
)
