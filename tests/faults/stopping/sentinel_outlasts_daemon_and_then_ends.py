#!/usr/bin/env python3
"""docs/sources.md: a sentinel outlasts its daemon's restart, blocks no `umount`, is replaced, and ends after its daemon has.

A lone host is killed before it has opened an unsynced source on XFS, so no running host knows the call's age. The source must be
sent, also by a daemon in a new mount namespace. If the sentinel was killed too, it must be refused. It needs root and loop devices.
"""

import ctypes
import os
import signal
import time
from pathlib import Path

from device import run
from pool import until
from rig import Cluster, delay_openings, finish, new_id
from rigs.absence import Call, mounted

DATA, NEW_MOUNTS = os.urandom(100_000), 0x20000


def sentinels():
    def is_one(process):
        try:
            return b"sentinel\0--socket" in (process / "cmdline").read_bytes()
        except OSError:
            return False

    return [int(it.name) for it in Path("/proc").glob("[0-9]*") if is_one(it)]


def enter_new_namespace():
    assert ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0


def end_after_restart(meanwhile=lambda: None, **options):
    path = c.file("xfs/" + new_id(), DATA)
    delay_openings([path], 2)
    flow = {"from": 0, "to": 0, "path": path}
    call = Call(c, {"flows": [flow]}, host=0, restarts=True)
    assert until(lambda: c.call(0, "GET", call.url)[0] == 200, 30)
    c.kill(0)
    meanwhile()
    time.sleep(2)
    c.start(0, **options)
    return call.end(DATA, receiver=0)


def kill_sentinel():
    (only,) = sentinels()
    os.kill(only, signal.SIGKILL)
    return only


def is_free(image):
    return not os.popen("losetup --associated " + image).read()


with Cluster(1) as c, mounted(c, ["xfs"]):
    c.boot(
        lambda _, it: it.replace("host_timeout_ms = 60000", "host_timeout_ms = 8000")
    )
    got = {"restart": end_after_restart()}
    got["both killed"] = end_after_restart(kill_sentinel)
    killed = kill_sentinel()
    got["replaced"] = bool(until(lambda: set(sentinels()) - {killed}, 30))

    run("truncate", "--size", "64M", image := c.dir + "/spare")
    run("mkfs.ext4", "-q", image)
    run("mount", "--mkdir", "-o", "loop", image, c.root + "/spare")
    time.sleep(2)
    run("umount", c.root + "/spare")
    got["disk is free"] = bool(until(lambda: is_free(image), 30))

    got["new namespace"] = end_after_restart(preexec_fn=enter_new_namespace)
    c.stop(0)
    got["ends"] = bool(until(lambda: not sentinels(), 60))
wanted = dict.fromkeys(got, True) | {"both killed": "source_changed"}
finish(got == wanted | {"restart": "ok", "new namespace": "ok"}, str(got))
