"""A late source that is rewritten after `ready`, while its sender loses its disk."""

import os
import shutil
import signal

from rig import MIB, Cluster, finish


def rewrite_late_source(steward, polls):
    """Host 0 sends. If the owner `polls`, the steward has heard all that the sender has said."""
    old = os.urandom(MIB)
    with Cluster(6) as c:
        c.boot()
        c.daemons[1].send_signal(signal.SIGSTOP)
        flow = {"from": 0, "to": 1, "path": c.root + "/part", "late": True}
        url = c.submit(steward, {"flows": [flow], "await_senders": True})[0]
        os.rename(c.file("temporary", old), flow["path"])
        assert c.call(0, "POST", url + "/ready")[0] == 204
        if polls:
            c.outcome(steward, url, 3)
        c.kill(0)
        c.file("part", old[:1000])
        shutil.rmtree(c.home(0) + "/data")
        c.kill(1)
        c.start(0)
        c.start(1)
        end, read = c.outcome(2, url, 30), c.check(1, url, old)
    finish(read == "source_changed", f"the coflow is {end}, and a read gives {read}")
