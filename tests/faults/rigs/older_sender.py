"""A sender with 0.5.0 that is upgraded with no sum of its source."""

import os
import signal
import time
from pathlib import Path

import rig
from rigs.operating import sh


def upgrade_others(c):
    new, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
    c.boot()
    rig.BINARY = new
    for host in range(3):
        c.stop(host)
        c.start(host)
        c.await_founding()


def upgrade_sender(c, meanwhile=lambda: None):
    """Gives the coflow's outcome, and that of a read. Its source is `out/part`."""
    upgrade_others(c)
    path = c.file("out/part", data := b"one" * 1000)
    c.daemons[1].send_signal(signal.SIGSTOP)
    flows = [{"from": 3, "to": 1, "path": path}]
    url, status, answer = c.submit(0, {"flows": flows, "await_senders": True})
    assert status == 200, answer
    time.sleep(1)  # Nothing shows when the sender has noted the file's mount.
    c.stop(3)
    c.daemons[1].send_signal(signal.SIGCONT)
    meanwhile()
    c.start(3)
    return c.outcome(0, url, 30), c.check(1, url, data)


def miss_call_during_upgrade(c, path, meanwhile):
    """Host 3 is down for its upgrade when `path` is submitted. Gives the coflow's outcome, and that of a read."""
    upgrade_others(c)
    c.stop(3)
    data = Path(path).read_bytes()
    url, status, answer = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})
    assert status == 200, answer
    sh(f"set -e; cd {c.dir}; {meanwhile}")
    c.start(3)
    return c.outcome(0, url, 30), c.check(1, url, data)
