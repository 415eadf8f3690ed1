#!/usr/bin/env python3
"""P1, P3, P5: a coflow completes with the bytes that were submitted, or fails. Only a source that a power cut may have changed fails it.

A producer writes and closes a file, and submits it with its length declared. The receiver is down, so nothing is sent. The sender is then killed,
with or without a cut of its sources' disk, in each of the ways in CASES. A file that was preallocated comes back at its full length, as zeros, and
another comes back empty. `--xfs` and `--btrfs` replace ext4. Other arguments choose cases by a word. It needs root and a loop device.
"""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import time

from rig import MIB, UNBOUND, Cluster, finish

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2
SENDER, RECEIVER, FRONT = 0, 1, 2
KIND = next((it[2:] for it in sys.argv if it.startswith("--")), "ext4")
WORDS = {it for it in sys.argv[1:] if not it.startswith("--")}
# The sender is `down` or `paused` for the call, or loses its data directory. An `old` file is from an earlier mount.
# An `unbound` call asks for no sum.
CASES = [
    "cut empty",
    "cut",
    "cut down",
    "cut paused",
    "cut wiped",
    "cut late",
    "cut unbound",
    "cut unbound wiped",
    "cut unbound synced",
    "cut synced",
    "cut old",
    "kill",
    "kill down",
    "kill wiped",
    "kill late",
    "kill unbound",
    "kill unbound wiped",
    "kill old",
]


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def sync(path):
    os.fsync(fd := os.open(path, os.O_RDONLY))
    os.close(fd)


def produce(path, data, case):
    with open(path + ".new", "wb") as out:
        if "empty" not in case:
            os.posix_fallocate(out.fileno(), 0, len(data))
        out.write(data)
    if "synced" in case:
        sync(path + ".new")
    os.rename(path + ".new", path)
    # Any sync on the file system, or the next five seconds, would save the name as this does.
    sync(point)
    if "old" in case:
        c.kill(SENDER)
        remount()
        c.start(SENDER)


def remount():
    run("umount", point)
    run("mount", "-o", "loop", image, point)


def play(case):
    path, data = f"{point}/{'-'.join(case)}", os.urandom(MIB)
    flow = {"from": SENDER, "to": RECEIVER, "path": path, "late": "late" in case}
    flow |= {} if "empty" in case else {"bytes": MIB}
    if "late" not in case:
        produce(path, data, case)
    url = c.submit(FRONT, {"open": True})[0]
    c.daemons[RECEIVER].send_signal(signal.SIGSTOP)
    if "down" in case:
        c.kill(SENDER)
    if "paused" in case:
        c.daemons[SENDER].send_signal(signal.SIGSTOP)
    query = UNBOUND if {"down", "paused", "unbound"} & set(case) else ""
    status, body = c.call(FRONT, "PUT", f"{url}/batches/0{query}", {"flows": [flow]})
    assert status == (202 if query else 200), body
    if "late" in case:
        c.daemons[SENDER].send_signal(signal.SIGSTOP)
        produce(path, data, case)
    if "cut" in case:
        disk = os.open(point, os.O_RDONLY)
        fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
    for host in {SENDER, RECEIVER} & set(c.daemons):
        c.kill(host)
    if "wiped" in case:
        shutil.rmtree(c.home(SENDER) + "/data")
    if "cut" in case:
        remount()
    c.start(SENDER)
    c.start(RECEIVER)
    c.call(FRONT, "POST", url + "/seal")
    end = c.outcome(FRONT, url, 30)
    read = c.check(RECEIVER, url, data)
    may_fail = "cut" in case and not {"synced", "old"} & set(case)
    if (end, read) == ("complete", "ok") or (
        may_fail and end == read == "source_changed"
    ):
        return []
    failure = c.call(FRONT, "GET", url)[1].get("failure")
    return [f"`{' '.join(case)}` ends {failure or end}, and a read gives {read}"]


with Cluster(6) as c:
    point, image = c.root + "/disk", c.dir + "/image"
    run("truncate", "--size", "400M", image)
    run("mkfs." + KIND, "-q", image)
    run("mount", "--mkdir", "-o", "loop", image, point)
    try:
        c.boot()
        time.sleep(1)
        cases = [it.split() for it in CASES if WORDS <= set(it.split())]
        wrong = [it for case in cases for it in play(case)]
    finally:
        for host in list(c.daemons):
            c.kill(host)
        run("umount", point)
finish(not wrong, "; ".join(wrong) or f"{len(cases)} cases hold on {KIND}")
