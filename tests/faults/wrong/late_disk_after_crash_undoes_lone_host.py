#!/usr/bin/env python3
"""A disk "that was only missing loses nothing". P2: never both verdicts. P5: saved bytes go only on request. "A release is never undone."

A cluster of one host has two disks, and is killed under load. It starts with one disk not mounted, and takes no call. Two seconds later it restarts with both.
Every coflow that was reported complete must still be so and readable, and every release must stand. It tries up to 20 times, or with `--all` always 20.
`--control` mounts both disks at once. `--three` has three hosts, which all suffer the same: that is past the guarantees. Needs root, for loop devices.
"""

import collections
import os
import subprocess
import sys
import threading
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def kill_all():
    [c.daemons[host].kill() for host in HOSTS]
    list(map(c.kill, HOSTS))


def client(name):
    """Keeps every other coflow, and deletes a source once it is complete."""
    for count in range(10**6):
        data, url = os.urandom(20_000), c.call(0, "POST", "/v1/ids")[1].get("id")
        path, url = c.file(f"{name}-{count}", data), f"/v1/coflows/{url}"
        flows = [{"from": 0, "to": 0, "path": path}]
        if (
            c.call(0, "PUT", url + "?wait_ms=9000", {"flows": flows})[1].get("state")
            != "complete"
        ):
            return
        os.unlink(path)
        if count % 2:
            kept[url] = data
        elif c.call(0, "DELETE", url)[1].get("released"):
            released.append(url)
        time.sleep(0.01)


run("ip", "link", "set", "lo", "up")
wrong = collections.Counter()
HOSTS = range(3 if "--three" in sys.argv else 1)
with Cluster(len(HOSTS)) as c:
    disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            run("truncate", "-s", "1G", disk + ".image")
            run("mkfs.ext4", "-q", disk + ".image")
            run("mount", "--mkdir", "-o", "loop", disk + ".image", disk)
        both = 'dir = ["%s/{0}", "%s/{0}"]' % tuple(disks)
        c.boot(lambda host, text: text.replace('dir = "data"', both.format(host)))
        for turn in range(20):
            kept, released, late = {}, [], disks[turn % 2]
            clients = [
                threading.Thread(target=client, args=[f"{turn}-{n}"]) for n in range(6)
            ]
            [it.start() for it in clients]
            time.sleep(1.2)
            kill_all()
            [it.join() for it in clients]
            run("umount", late)
            if "--control" not in sys.argv:
                list(map(c.start, HOSTS))
                time.sleep(2)
                kill_all()
            run("mount", "-o", "loop", late + ".image", late)
            list(map(c.start, HOSTS))
            for url, data in kept.items():
                state, body = (
                    c.outcome(0, url, 5),
                    c.call(0, "GET", url + "/flows/0/0")[1],
                )
                if state != "complete":
                    wrong["complete, and then " + state] += 1
                elif body != data:
                    wrong["complete, and a read gives " + body["code"]] += 1
                c.call(0, "DELETE", url)
            for url in released:
                if c.call(0, "GET", url)[1].get("released") is False:
                    wrong["released, and then not"] += 1
            if wrong and "--all" not in sys.argv:
                break
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", *disks], check=False)
finish(not wrong, f"after {turn + 1} crashes, with both disks back: {dict(wrong)}")
