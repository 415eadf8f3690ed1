#!/usr/bin/env python3
"""A `tagflow reroute` that is run again succeeds while its stand-in's source is unbound, so a later rewrite is delivered.

Promise (api.md): "A submission, a batch or a reroute gives 200 only when each source that it names is bound, or has been moved or
dropped. You may then rewrite the files without changing what is delivered."

Steps: sender 3 is dead. `tagflow reroute ID 3:5 --only sender --flow 0 --path FILE` waits for host 5, which is paused, and is
interrupted. The same command is run again. It draws another number, and exits with 0 at once. FILE is rewritten, and host 5 wakes.
With --whole the command is `tagflow reroute ID 3:5`.

Expected: the second command waits too.

With --control both commands have the same --number.
"""

import os
import signal
import subprocess
import sys

from rig import BINARY, UNBOUND, Cluster, finish

with Cluster(6) as c:
    c.boot()
    c.kill(3)
    path = c.file("part", data := os.urandom(100_000))
    url, status, answer = c.submit(
        0, {"flows": [{"from": 3, "to": 4, "path": path}]}, UNBOUND
    )
    assert status == 202, answer
    command = [
        BINARY,
        "reroute",
        url.split("/")[-1],
        "3:5",
        "--socket",
        c.home(0) + "/api.sock",
    ]
    if "--whole" not in sys.argv:
        path = c.file("again", data)
        command += ["--only", "sender", "--flow", "0", "--path", path]
    command += ["--number", "1"] * ("--control" in sys.argv)
    c.daemons[5].send_signal(signal.SIGSTOP)
    try:
        subprocess.run(command, timeout=4, check=True)
        sys.exit("the first reroute did not wait")
    except subprocess.TimeoutExpired:
        pass
    second = subprocess.Popen(command)
    try:
        second.wait(6)
    except subprocess.TimeoutExpired:
        c.daemons[5].send_signal(signal.SIGCONT)
    assert second.wait() == 0
    os.rename(c.file("next", os.urandom(100_000)), path)
    c.daemons[5].send_signal(signal.SIGCONT)
    verdict = c.outcome(0, url, 30)
    end = c.check(4, url, data) if verdict == "complete" else verdict
finish(
    end in ("ok", "source_changed"), f"the coflow is {verdict}, and a read gives {end}"
)
