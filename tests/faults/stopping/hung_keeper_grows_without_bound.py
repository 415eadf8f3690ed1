#!/usr/bin/env python3
"""Per-host state "must stay bounded", and a host's memory stays within 256 MiB.

One keeper's file system is frozen. Clients then only ask for the status of 300 open coflows, at other hosts. The keeper's
memory must not grow with the number of calls. With --control nothing is frozen. Needs root and loop devices."""

import multiprocessing
import os
import socket
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
SECONDS, FROZEN = 5, "--control" not in sys.argv


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def resident_mib():
    return (
        int(open("/proc/%d/statm" % c.daemons[3].pid).read().split()[1])
        * os.sysconf("SC_PAGE_SIZE")
        >> 20
    )


def ask(host):
    links = [socket.socket(socket.AF_UNIX) for _ in urls[host]]
    for link in links:
        link.connect(c.home(host) + "/api.sock")
    calls, end = 0, time.time() + SECONDS
    while time.time() < end:
        for link, url in zip(links, urls[host]):
            link.sendall(b"GET %s HTTP/1.1\r\nHost: x\r\n\r\n" % url.encode())
        for link in links:
            answer = b""
            while not answer.rstrip().endswith(b"}"):
                answer += link.recv(4096)
        calls += len(links)
    return calls


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    disk = c.dir + "/disk"
    os.mkdir(disk)
    run("mkfs.ext4", "-q", disk + ".image", "200M")
    run("mount", "-o", "loop", disk + ".image", disk)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = "%s/d"' % disk)
                if host == 3
                else text
            )
        )
        time.sleep(2)
        if FROZEN:
            run("fsfreeze", "--freeze", disk)
        urls = [
            [c.submit(host, {"open": True})[0] for _ in range(100)] for host in range(3)
        ]
        sizes, calls = [resident_mib()], 0
        for _ in range(2):
            with multiprocessing.get_context("fork").Pool(3) as pool:
                calls += sum(pool.map(ask, range(3)))
            sizes.append(resident_mib())
    finally:
        subprocess.run(
            ["fsfreeze", "--unfreeze", disk], stderr=subprocess.DEVNULL, check=False
        )
        for host in list(c.daemons):
            c.kill(host)
        run("umount", disk)
finish(
    sizes[2] - sizes[0] < 32,
    "over %d status calls the keeper went from %d to %d to %d MiB" % (calls, *sizes),
)
