#!/usr/bin/env python3
"""With no sources left, one host is drained with `--move`, and another leaves while it is paused for a moment and a
third restarts. Both are then destroyed. Every flow must be read elsewhere, in as many copies as before. Last, a
receiver is rerouted after the verdict."""

import signal
import subprocess
import time

from holders import Stage, racked
from pool import until
from rig import BINARY, finish


def command(host, *words):
    line = [BINARY, *words, "--socket", c.home(host) + "/api.sock"]
    return subprocess.Popen(line, stdout=subprocess.DEVNULL)


def have_their_copies():
    def count(of):
        return all(len(it) == n for n, stage in stages for it in of(stage))

    until(lambda: count(Stage.holders), 20)
    return count(Stage.readable)


with racked(6, 3) as c:
    stages = [(n, Stage(c, [at, 5], range(6), n)) for n in (1, 2) for at in range(3)]
    steps = {"drained": command(0, "drain", "--move", "--wait").wait(60) == 0}
    steps["deleted"] = all(it.read(0, 0) == "wrong_host" for _, it in stages)
    c.kill(0)
    steps["first move"] = have_their_copies()

    leaving = command(1, "leave")
    until(lambda: "unmoved_coflows" in c.call(1, "GET", "/v1/host")[1], 10)
    c.daemons[1].send_signal(signal.SIGSTOP)
    c.kill(2)
    c.start(2)
    time.sleep(1)
    c.daemons[1].send_signal(signal.SIGCONT)
    steps["left"] = leaving.wait(60) == 0
    c.kill(1)
    steps["second move"] = have_their_copies()

    stage = Stage(c, [2, 3], [4], 1)
    moves = {"receivers": [{"from": 4, "to": 5}]}
    steps["rerouted"] = c.call(3, "PUT", stage.url + "/reroutes/0", moves)[0] == 200
    steps["read at once"] = stage.read(5, 0) == "ok"
    steps["old copy gone"] = until(lambda: stage.read(4, 0) == "wrong_host", 10)
finish(all(steps.values()), str(steps))
