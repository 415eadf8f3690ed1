#!/usr/bin/env python3
"""CHANGELOG.md: a rack that is replaced while its old machines run gives no coflow two verdicts.

Rack r2 of three is replaced, and its old machines run. Host 0 is paused meanwhile and misses the list. Those three are no quorum.
But host 1, which has the new list, votes for host 0 too. When hosts 0 and 1 and the old machines are cut off, each side would have four keepers.
The new machines must join once host 0 has the list. With --in-turn they are replaced one by one.
With --control the old machines are stopped first. Needs root and nft."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

SIZE = 2
LATE, EARLY, REPLACED = (range(rack * SIZE, (rack + 1) * SIZE) for rack in range(3))
# The number by which the rig knows a replacement's machine is so much higher.
NEW = 100


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def init(machines, *flags):
    with open(c.dir + "/addresses", "w") as out:
        for host, machine in enumerate(machines):
            rack = " rack=r%d" % (host // SIZE) if SIZE > 1 else ""
            out.write("127.0.1.%d%s\n" % (machine + 1, rack))
    run(
        *(BINARY, "init", c.dir + "/addresses", "--dir", c.dir + "/master"),
        *("--root", c.root, "--gbps", "1", "--in-place", *flags),
    )


def give_list(machine):
    shutil.copy(c.dir + "/master/hosts.txt", c.home(machine))


def install(machine):
    shutil.copytree("%s/master/host-%d" % (c.dir, machine % NEW), c.home(machine))
    path = c.home(machine) + "/tagflow.toml"
    text = open(path).read().replace("../hosts.txt", "hosts.txt")
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 8000")
    with open(path, "w") as out:
        out.write(text.replace("realtime = true", "realtime = false"))
    give_list(machine)
    c.start(machine)


def roll_out(machines):
    for machine in machines:
        give_list(machine)
        assert c.call(machine, "POST", "/v1/host/reload")[0] == 204


def open_coflow(host, number=None):
    url = "/v1/coflows/" + c.call(host, "POST", "/v1/ids")[1]["id"]
    number = host if number is None else number
    flow = {"from": number, "to": number, "path": c.file(url[-12:], b"saved")}
    c.call(host, "PUT", url, {"open": True})
    c.call(host, "PUT", url + "/batches/0", {"flows": [flow]})
    return url


def addresses(hosts):
    return "{ %s }" % ", ".join("127.0.1.%d" % (host + 1) for host in hosts)


def cut(near, far):
    run("nft", "add table ip cut")
    run("nft", "add chain ip cut in {type filter hook input priority 0;}")
    for one, other in ((near, far), (far, near)):
        rule = "ip saddr %s ip daddr %s drop" % (addresses(one), addresses(other))
        run("nft", "add rule ip cut in " + rule)


run("ip", "link", "set", "lo", "up")
with Cluster(6) as c, ThreadPoolExecutor(12) as pool:
    init(range(c.count))
    for host in range(c.count):
        install(host)
    urls = [open_coflow(2) for _ in range(12)]
    time.sleep(2)

    if "--control" in sys.argv:
        for host in REPLACED:
            c.kill(host)
    c.daemons[0].send_signal(signal.SIGSTOP)
    if "--in-turn" in sys.argv:
        init([0, 1, 2, 3, 104, 5], "--replace", "4")
        roll_out([1, 2, 3])
        install(104)
        time.sleep(10)
        init([0, 1, 2, 3, 104, 105], "--replace", "5")
        roll_out([1, 2, 3, 104])
        install(105)
    else:
        init([0, 1, 2, 3, 104, 105], "--replace-rack", "r2")
        roll_out([1, 2, 3])
        for host in REPLACED:
            install(host + NEW)
    time.sleep(10)
    cut([2, 3, 104, 105], [0, 1, 4, 5])
    c.daemons[0].send_signal(signal.SIGCONT)
    time.sleep(3)

    def decide(url):
        c.call(2, "POST", url + "/seal")
        near = c.outcome(2, url, 3)
        c.call(0, "POST", url + "/cancel")
        return near, c.outcome(0, url, 0)

    seen = Counter(pool.map(decide, urls))

    run("nft", "delete table ip cut")
    roll_out([0])
    time.sleep(8)
    for host in REPLACED:
        url = open_coflow(host + NEW, host)
        c.call(2, "POST", url + "/cancel")
        assert c.outcome(host + NEW, url, 20) == "cancelled"
finish(("complete", "cancelled") not in seen, "hosts 2 and 0 say %s" % dict(seen))
