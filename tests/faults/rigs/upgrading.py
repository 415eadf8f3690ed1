"""An upgrade that stops every daemon. Once this is imported, hosts start on $TAGFLOW_OLD, until `upgrade`."""

import os
import signal
import time
from pathlib import Path

import addressed
import rig
from rigs import operating
from rigs.operating import sh

NEW, OLD = rig.BINARY, os.environ["TAGFLOW_OLD"]
rig.BINARY = OLD


class Site(addressed.Site, operating.Site):
    def exits(self):
        """The last words of each host that has exited."""
        ended = [host for host, it in self.daemons.items() if it.poll() is not None]
        return {host: self.log(host).splitlines()[-1] for host in ended}


def upgrade(c, meanwhile=lambda: None, also=()):
    """Stops the hosts that run, and starts them and `also` those on this release."""
    hosts = [*c.daemons, *also]
    for host in list(c.daemons):
        c.stop(host)
    meanwhile()
    rig.BINARY = NEW
    for host in hosts:
        c.start(host)


def upgrade_sender(c, meanwhile=lambda: None):
    """Host 3 opens `out/part`, and sends none of it before the upgrade. Gives the coflow's outcome, and that of a read."""
    c.boot()
    path = c.file("out/part", data := b"one" * 1000)
    c.daemons[1].send_signal(signal.SIGSTOP)
    flows = [{"from": 3, "to": 1, "path": path}]
    url, status, answer = c.submit(0, {"flows": flows, "await_senders": True})
    assert status == 200, answer
    time.sleep(1)  # Nothing shows when the sender has noted the file's mount.
    c.stop(3)
    c.daemons[1].send_signal(signal.SIGCONT)
    upgrade(c, meanwhile, also=[3])
    return c.outcome(0, url, 30), c.check(1, url, data)


def miss_call_during_upgrade(c, path, meanwhile, **fields):
    """Host 3 is the first to stop, and `path` is then submitted. Gives the coflow's outcome, and that of a read."""
    rig.BINARY = OLD
    c.boot()
    c.stop(3)
    data = Path(path).read_bytes()
    flows = [{"from": 3, "to": 1, "path": path, **fields}]
    url, status, answer = c.submit(0, {"flows": flows})
    assert status == 200, answer
    upgrade(c, lambda: sh(f"set -e; cd {c.dir}; {meanwhile}"), also=[3])
    return c.outcome(0, url, 30), c.check(1, url, data)
