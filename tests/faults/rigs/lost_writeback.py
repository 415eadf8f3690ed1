"""A source's writeback fails on XFS, `delay` seconds after its sender has gone away."""

import os
import subprocess
import time

from rig import MIB, Cluster, finish, new_id
from rigs.absence import SENDER, Call, away, one_flow
from rigs.mishaps import CONTROL, lose_writeback, xfs_device

OLD, NEW = os.urandom(MIB), os.urandom(MIB)


def end_of(c, disk, fault, kind, delay):
    draft, path = c.file("disk/" + new_id(), OLD), f"{c.root}/disk/{new_id()}"
    subprocess.run(["sync", "-f", draft], check=False)
    # A sender syncs an unbound source, and might do so just after the overwrite.
    assert Call(c, one_flow(draft, final=True)).end(OLD) == "ok"
    with open(draft, "r+b") as out:
        out.write(NEW)
    body = one_flow(path, bytes=MIB, late=kind == "late") | {"await_senders": True}
    call = Call(c, body) if kind == "late" else None
    with away(c, fault):
        os.rename(draft, path)
        call = call or Call(c, body)
        time.sleep(delay)
        if not CONTROL:
            lose_writeback(disk, path)
        subprocess.run(["sync", "-f", path], check=False, capture_output=True)
        if kind == "read back":
            with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
                assert file.read() == (NEW if CONTROL else OLD)
    c.call(SENDER, "POST", call.url + "/ready")
    return call.end(NEW)


def judge(cases):
    """Each case is a fault, a kind of source and a delay."""
    with Cluster(6) as c:
        disk = xfs_device(c.dir + "/xfs", c.root + "/disk")
        c.boot()
        ends = [(case, end_of(c, disk, *case)) for case in cases]
        c.kill(SENDER)
        disk.remove()
    allowed = {"ok"} if CONTROL else {"ok", "source_missing"}
    finish({end for _, end in ends} <= allowed, f"the coflows end {ends}")
