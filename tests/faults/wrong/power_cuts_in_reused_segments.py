#!/usr/bin/env python3
# Mechanism: the store's files
"""Bundled small flows keep their bytes and verdicts in segments that overwrite freed ones.

Clients send stages of small flows, delete each one's sources once it is complete, and read and release it two stages later. Hosts
are killed, or lose power, while they write over a freed segment. Each admitted stage must complete, each complete one give every
byte, and each released one stay released, whichever host is asked. Takes a number of faults and a seed. Needs root and loop devices.
"""

import contextlib
import fcntl
import itertools
import os
import random
import re
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MIB, Cluster, finish, new_id

FAULTS, SEED = map(int, sys.argv[1:] or (6, 1))
HOSTS, SIZES, REDUCERS = range(3), (0, 1, 900, 9_000, 30_000), 40
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, struct.pack("I", 2)


def ask(host, *call):
    """Repeats a call while its host, or a quorum, is down."""
    end = time.time() + 90
    while time.time() < end:
        status, body = c.call(host, *call)
        if status not in (0, 429, 503):
            break
        time.sleep(0.05)
    return body


def write_stage(rng, receiver):
    """A manifest, its sources, and what a read of all its flows gives."""
    flows, senders, listed, shuffled = [], [], [], []
    for host in rng.choices([it for it in HOSTS if it != receiver], k=3):
        parts = [rng.randbytes(size) for size in rng.choices(SIZES, k=REDUCERS)]
        ends = itertools.accumulate(map(len, parts), initial=0)
        files = [b"".join(parts), struct.pack(">%dQ" % (REDUCERS + 1), *ends)]
        files += [rng.randbytes(size) for size in rng.choices(SIZES, k=10)]
        paths = [c.file(rng.randbytes(8).hex(), data) for data in files]
        senders.append({"host": host, "path": paths[0], "index": paths[1]})
        flows += [{"from": host, "to": receiver, "path": it} for it in paths[2:]]
        listed, shuffled = listed + files[2:], shuffled + parts
    shuffle = {"senders": senders, "receivers": [{"host": receiver}] * REDUCERS}
    sources = [it["path"] for it in flows + senders] + [it["index"] for it in senders]
    numbered = enumerate(listed + shuffled)
    frames = [struct.pack(">IIQ", 0, n, len(it)) + it for n, it in numbered]
    return {"flows": flows, "shuffles": [shuffle]}, sources, frames


def expect(is_right, what, answer):
    if not is_right:
        wrong.append("%s gives %.200r" % (what, answer))


def check_verdict(host, url, released):
    status = ask(host, "GET", url + "?wait_ms=50000")
    found = status.get("state"), status.get("released", False)
    expect(found == ("complete", released), "a status", status)


def read_and_release(url, receiver, frames):
    body = ask(
        receiver, "POST", url + "/read", {"flows": [{"index": 0, "count": len(frames)}]}
    )
    expect(body == b"".join(frames), "a read", body)
    check_verdict(receiver, url, False)
    status = ask(receiver, "DELETE", url)
    expect(status.get("released"), "a release", status)
    released.append(url)


def load(rng):
    held = []
    while not stop.is_set():
        url, (front, receiver) = "/v1/coflows/" + new_id(), rng.choices(HOSTS, k=2)
        manifest, sources, frames = write_stage(rng, receiver)
        status = ask(front, "PUT", url, manifest)
        expect("state" in status, "a submission", status)
        check_verdict(front, url, False)
        for path in sources:
            os.remove(path)
        held.append((url, receiver, frames))
        if len(held) > 2:
            read_and_release(*held.pop(0))
    for stage in held:
        read_and_release(*stage)


def is_overwriting(host):
    """Whether the host's newest segment starts with a reused file's lead."""
    names = " ".join(os.listdir(disks[host] + "/d"))
    newest = max(map(int, re.findall(r"segment-(\d+)", names)), default=0)
    with contextlib.suppress(FileNotFoundError):
        path = "%s/d/segment-%08d" % (disks[host], newest)
        return open(path, "rb", 0).read(8) == b"TagflowR"


def strike(hosts, cuts_power):
    end = time.time() + 120
    while not is_overwriting(hosts[0]) and not wrong:
        assert time.time() < end, "no segment was reused"
        time.sleep(0.005)
    for host in hosts:
        c.daemons[host].send_signal(signal.SIGSTOP)
    for host in hosts:
        if cuts_power:
            top = os.open(disks[host], os.O_RDONLY)
            fcntl.ioctl(top, SHUTDOWN, NO_LOG_FLUSH)
            os.close(top)
        c.kill(host)
        subprocess.run(["umount", disks[host]], check=True)
        mount(disks[host])
    for host in hosts:
        c.start(host)


def mount(disk):
    subprocess.run(["mount", "--mkdir", disk + ".image", disk], check=True)


def with_small_segments(host, text):
    own = 'dir = "%s/d"\nmax_bytes = %d' % (disks[host], 64 * MIB)
    return text.replace('dir = "data"', own)


def check_bundling():
    manifest, _, frames = write_stage(rng, 0)
    url = c.submit(0, manifest)[0]
    check_verdict(0, url, False)
    page = c.call(0, "GET", "/metrics")[1].decode()
    grants = float(re.search(r"(?m)^tagflow_grants_total (\S+)$", page)[1])
    assert grants < len(frames) / 2, "%d grants show no bundles" % grants
    read_and_release(url, 0, frames)


rng, stop, wrong, released = random.Random(SEED), threading.Event(), [], []
with Cluster(len(HOSTS)) as c, ThreadPoolExecutor(4) as pool:
    disks = ["%s/disk-%d" % (c.dir, host) for host in HOSTS]
    try:
        for disk, kind in zip(disks, ["ext4", "xfs", "ext4"]):
            subprocess.run(["truncate", "--size", "2G", disk + ".image"], check=True)
            subprocess.run(["mkfs." + kind, "-q", disk + ".image"], check=True)
            mount(disk)
        c.boot(with_small_segments)
        check_bundling()
        clients = [pool.submit(load, random.Random(rng.random())) for _ in range(4)]
        for fault in range(FAULTS):
            time.sleep(rng.uniform(0.3, 1))
            strike(rng.sample(HOSTS, fault % 3 + 1), cuts_power=fault % 2 == 0)
        stop.set()
        for client in clients:
            client.result()
        for url, host in itertools.product(released, HOSTS):
            check_verdict(host, url, True)
        logs = "".join(open(c.home(host) + "/log").read() for host in HOSTS)
        wrong += [it for it in logs.splitlines() if "lost data" in it]
    finally:
        stop.set()
        subprocess.run(["umount", "--lazy", "--quiet", *disks], check=False)
finish(
    not wrong,
    "%d faults in %d stages gave %d wrong answers: %s"
    % (FAULTS, len(released), len(wrong), wrong[:5]),
)
