#!/usr/bin/env python3
"""A power cut loses nothing that was confirmed.

Each of three hosts has an ext4 and an XFS disk. Clients submit coflows, delete each one's source once it is complete, and release most.
Several times, some or all hosts freeze, their file systems are shut down with no flush, and they start again. Every complete coflow must
then give its bytes, every released one stay released, and every admitted one complete. Takes a number of cuts and a seed. Needs root
and loop devices.
"""

import fcntl
import os
import random
import signal
import struct
import subprocess
import sys
import threading
import time

from rig import MIB, UNBOUND, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

CUTS, SEED = map(int, sys.argv[1:] or (4, 1))
HOSTS, KINDS, SIZES = range(3), ("ext4", "xfs"), (0, 100, 5_000, 200_000, 2 * MIB)
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def disks(hosts):
    return ["%s/%d.%s" % (c.dir, host, kind) for host in hosts for kind in KINDS]


def cut_power(hosts):
    for host in hosts:
        c.daemons[host].send_signal(signal.SIGSTOP)
    for disk in disks(hosts):
        top = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(top, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(top)
    stop.set()
    for host in hosts:
        c.kill(host)
    for disk in disks(hosts):
        run("umount", disk)
        run("mount", disk + ".loop", disk)
    for host in hosts:
        c.start(host)


def confirm(url):
    states[url] = "complete"
    for flow, _ in coflows[url]:
        os.remove(flow["path"])


def release(url, host):
    del states[url]
    if c.call(host, "DELETE", url)[0] == 200:
        states[url] = "released"


def load(rng):
    while not stop.is_set():
        host, flows = rng.choice(HOSTS), []
        for size in rng.choices(SIZES, k=4):
            data, (source, target) = rng.randbytes(size), rng.sample(HOSTS, 2)
            path = c.file(rng.randbytes(8).hex(), data)
            flows.append(({"from": source, "to": target, "path": path}, data))
        url, status, _ = c.submit(host, {"flows": [flow for flow, _ in flows]}, UNBOUND)
        if status in (200, 202):
            coflows[url], states[url] = flows, "admitted"
            if c.outcome(host, url, 5) == "complete":
                confirm(url)
                if rng.random() < 0.7:
                    release(url, host)


def ask(host, url):
    """Hosts may be `unavailable` for a moment after a start."""
    for _ in range(300):
        body = c.call(host, "GET", url)[1]
        if isinstance(body, bytes) or body.get("code") != "unavailable":
            break
        time.sleep(0.1)
    if isinstance(body, bytes):
        return body
    if body.get("released"):
        return "released"
    return (body.get("failure") or body).get("code") or body["state"]


def check():
    for url, state in list(states.items()):
        found = ask(0, url + "?wait_ms=30000")
        if found != state.replace("admitted", "complete"):
            wrong.append("%s is %s" % (state, found))
        elif state == "admitted":
            confirm(url)
        for index, (flow, data) in enumerate(coflows[url] * (found == "complete")):
            if (got := ask(flow["to"], "%s/flows/0/%d" % (url, index))) != data:
                wrong.append("a flow of %d bytes gives %.40r" % (len(data), got))
        if state == "released":
            del states[url], coflows[url]
        elif found == "complete" and rng.random() < 0.3:
            release(url, 0)


def on_own_disks(host, text):
    dirs = ", ".join('"%s/d"' % disk for disk in disks([host]))
    return text.replace('dir = "data"', "dir = [%s]" % dirs)


run("ip", "link", "set", "lo", "up")
rng, stop = random.Random(SEED), threading.Event()
coflows, states, wrong, checked, loops = {}, {}, [], 0, []
with Cluster(len(HOSTS)) as c:
    try:
        for disk in disks(HOSTS):
            run("truncate", "--size", "2G", disk + ".image")
            run("mkfs." + disk.rpartition(".")[2], disk + ".image")
            attach = ["losetup", "--find", "--show", disk + ".image"]
            device = subprocess.check_output(attach, text=True).strip()
            # It goes once the last who has it open has ended.
            loops.append(open(device))
            run("losetup", "--detach", device)
            os.symlink(device, disk + ".loop")
            run("mount", "--mkdir", device, disk)
        c.boot(on_own_disks)
        for cut in range(CUTS):
            stop.clear()
            seeds = [random.Random(rng.random()) for _ in range(6)]
            clients = [threading.Thread(target=load, args=[it]) for it in seeds]
            before = len(coflows)
            [client.start() for client in clients]
            while len(coflows) < before + 12:
                time.sleep(0.01)
            time.sleep(rng.uniform(0, 1.5))
            cut_power([rng.choice(HOSTS)] if cut % 2 else HOSTS)
            [client.join() for client in clients]
            checked += len(states)
            check()
        logs = "".join(open(c.home(host) + "/log").read() for host in HOSTS)
        wrong += [it for it in logs.splitlines() if "lost data" in it]
    finally:
        stop.set()
        subprocess.run(["umount", "--lazy", "--quiet", *disks(HOSTS)], check=False)
finish(
    not wrong,
    "after %d cuts, %d of %d checks of coflows failed: %s"
    % (CUTS, len(wrong), checked, wrong[:5]),
)
