#!/usr/bin/env python3
"""Calls and reads "resume by themselves for 30 s (`patience`) across a daemon's restart, and then raise".

A Python client waits over TCP in `read` and in `wait` when the daemon's machine loses power, so no FIN leaves it. The
daemon is back 4 s later, and the coflow completes. Both calls must end within 60 s. The kernel's own keepalive is set to 5 s
here, to show that the client does not ask for it. `--control` lets the FIN through. Needs root and `nft`. Run it from the project's root.
"""

import os
import subprocess
import sys
import threading
import time

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
TOKEN, ends = "t" * 16, {"read": "still waits", "wait": "still waits"}


def run(*command):
    return subprocess.run(command, check=True, capture_output=True).stdout


def configure(host, text):
    text = (
        text.replace("[api]", '[api]\nlisten = "127.0.0.1:7401"') if host == 1 else text
    )
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\n' % TOKEN


def call(name, *args):
    try:
        getattr(Client("http://127.0.0.1:7401", token=TOKEN), name)(*args)
        ends[name] = "returned"
    except Exception as error:
        ends[name] = "raised " + type(error).__name__


run("ip", "link", "set", "lo", "up")
for name, value in (
    ("keepalive_time", 5),
    ("keepalive_intvl", 1),
    ("keepalive_probes", 3),
    ("orphan_retries", 1),
):
    with open("/proc/sys/net/ipv4/tcp_" + name, "w") as out:
        out.write(str(value))
with Cluster(4) as c:
    c.boot(configure)
    url, _, _ = c.submit(
        2,
        {"flows": [{"from": 0, "to": 1, "path": c.root + "/late", "late": True}]},
        token=TOKEN,
    )
    coflow = url.split("/")[-1]
    threads = [
        threading.Thread(target=call, args=args, daemon=True)
        for args in (("read", coflow, 0), ("wait", coflow))
    ]
    for thread in threads:
        thread.start()
    time.sleep(1)
    if "--control" not in sys.argv:
        run(
            "nft",
            "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp sport 7401 drop",
        )
    c.kill(1)
    time.sleep(4)
    while run("ss", "-Htn", "state", "fin-wait-1", "sport = 7401"):
        time.sleep(0.5)
    run("nft", "flush ruleset")
    c.start(1)
    os.rename(c.file("new", b"x" * 1000), c.root + "/late")
    assert c.outcome(2, url, 20, token=TOKEN) == "complete"
    until = time.time() + 60
    for thread in threads:
        thread.join(max(0, until - time.time()))
finish(
    "still waits" not in ends.values(),
    "after the verdict, `read` %(read)s and `wait` %(wait)s" % ends,
)
