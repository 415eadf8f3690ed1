#!/usr/bin/env python3
# Takes minutes
"""docs/api.md: a read of saved flows that gets no byte for 30 s more than the host timeout gives `unavailable`.

A lost flow's source is on a disk that crawls, so its check would take minutes, and no step of it hangs. Three kinds of read
wait for it, and must end. The flow can be read once the disk is mended.
Three more reads take longer than the deadline, and must not end early: two wait for a producer, and one has a slow link.
"""

import json
import os
import re
import shutil
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from addressed import Site
from device import Device, run
from rig import MIB, finish
from rigs.copies import read, submit

DEADLINE, SLOW_HOST = 40, 5


def settings(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 10000")
    return (
        re.sub(r"(?m)^gbps = .*", "gbps = 0.004", text) if host == SLOW_HOST else text
    )


def timed(*args, **options):
    began = time.time()
    outcome = read(c, *args, timeout=180, **options)
    return outcome, time.time() - began > DEADLINE


def read_both(url):
    """The first flow's frame is followed by the error's."""
    ask = {"flows": [{"index": 0, "count": 2}]}
    body = c.call(1, "POST", url + "/read", ask, timeout=180)[1]
    assert body[:21] == struct.pack(">IIQ", 0, 0, 5) + b"sound", body
    assert body[21:37] == struct.pack(">IIQ", 0, 1, 2**64 - 1), body[21:37]
    return json.loads(body[37:])["code"], True


with Site(6) as c, ThreadPoolExecutor(6) as pool:
    disk = Device(c.dir + "/slow", c.root + "/slow", 256 * MIB)
    sound = disk.answers
    try:
        c.found(settings)
        assert c.settled()
        data = [b"sound", os.urandom(64 * MIB)]
        paths = [c.file("sound", data[0]), c.file("slow/a", data[1])]
        flows = [{"from": 2 * n, "to": 1, "path": it} for n, it in enumerate(paths)]
        lost = c.submit(0, {"flows": flows}, issued=True)[0]
        assert c.outcome(0, lost, 60) == "complete"
        large, large_data, _ = submit(c, [(3, 4)], size=28 * MIB)
        late_flow = {"from": 3, "to": 4, "path": c.root + "/late", "late": True}
        late = c.submit(0, {"flows": [late_flow]}, issued=True)[0]

        run("sync", "-f", disk.point)
        c.kill(1)
        c.kill(2)
        shutil.rmtree(c.home(1) + "/data")
        with open(paths[1]) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        disk.answers = SimpleNamespace(wait=lambda: time.sleep(0.3))
        c.start(2)
        c.start(1)
        assert c.settled()

        patient = [
            pool.submit(timed, 4, late, 0, [b"late"]),
            pool.submit(timed, 0, late, 0, [b"late"], anywhere=True),
            pool.submit(timed, SLOW_HOST, large, 0, large_data, anywhere=True),
        ]
        stalled = [
            pool.submit(timed, 1, lost, 1, data),
            pool.submit(timed, 0, lost, 1, data, anywhere=True),
            pool.submit(read_both, lost),
        ]
        stalled = [it.result() for it in stalled]
        disk.answers = sound
        again = read(c, 1, lost, 1, data, timeout=60)
        time.sleep(DEADLINE / 4)
        os.rename(c.file("staged", b"late"), late_flow["path"])
        patient = [it.result() for it in patient]
    finally:
        disk.answers = sound
        for host in list(c.daemons):
            c.kill(host)
        disk.remove()
finish(
    (stalled, again, patient)
    == ([("unavailable", True)] * 3, "ok", [("ok", True)] * 3),
    f"the stalled reads gave {stalled}, and the next {again}. The patient ones gave {patient}",
)
