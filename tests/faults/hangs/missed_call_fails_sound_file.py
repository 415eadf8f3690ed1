#!/usr/bin/env python3
"""docs/guarantees.md: killing, pausing or cutting off a host costs only time.

A sender is away while calls name its files, and while a late one is renamed into place. They are on each file system,
synced or not. Meanwhile each gets a second name and a new mode, and its directory, the root and the root's parent gain
entries. Its bytes never change, so every coflow must complete. It needs root, nft and loop devices.
"""

import os
import time

from addressed import Site
from rig import finish, new_id
from rigs import absence
from rigs.absence import AWAY_S, SENDER, SYSTEMS, Call, mounted, one_flow, sync

DATA, FAULTS = os.urandom(60_000), ("stopped", "killed", "paused", "cut off")
KINDS = [
    (system, is_synced, is_late)
    for system in SYSTEMS
    for is_synced in (False, True)
    for is_late in (False, True)
]


def draft(system, is_synced, _):
    path = c.file(f"{system}/{new_id()}/draft", DATA)
    return os.path.dirname(sync(path) if is_synced else path)


def disturb(folder):
    os.link(folder + "/part", folder + "/backup")
    os.chmod(folder + "/part", 0o664)
    c.file(new_id(), b"")
    os.mkdir(f"{c.dir}/{new_id()}")


wrong = []
with Site(6) as c, mounted(c):
    c.found()
    assert c.settled()
    for fault in FAULTS:
        folders = {kind: draft(*kind) for kind in KINDS}
        calls = {
            kind: Call(c, one_flow(folder + "/part", late=True))
            for kind, folder in folders.items()
            if kind[2]
        }
        assert {it.future.result()[0] for it in calls.values()} == {200}
        cut_off = absence.sender_cut_from(range(1, 6))
        with cut_off if fault == "cut off" else absence.away(c, fault):
            for kind, folder in folders.items():
                os.rename(folder + "/draft", folder + "/part")
                calls[kind] = calls.get(kind) or Call(c, one_flow(folder + "/part"))
            time.sleep(AWAY_S / 2)
            for folder in folders.values():
                disturb(folder)
            time.sleep(AWAY_S)
        for kind, call in calls.items():
            ready = c.call(SENDER, "POST", call.url + "/ready")[0] if kind[2] else 204
            if (ready, end := call.end(DATA)) != (204, "ok"):
                wrong.append(f"{fault}, {kind}: {ready}, {end}")
finish(not wrong, "; ".join(wrong) or f"{len(KINDS)} kinds of file outlast {FAULTS}")
