#!/usr/bin/env python3
# Takes minutes
"""P2, P5 and guarantees.md: "More keepers losing state costs time only, while any keeper of the coflow remembers it, up or down."

Seven of 20 hosts are lost for good, among them five keepers of a complete coflow. Its sixth keeper, its sender and its
receiver keep their disks. `reload --wait` cannot return while the coflow lacks keepers, so the dead are removed, as
operating.md says, two at a time. Just after the third change the sixth keeper stalls for 20 s, while a client asks.
A later change may be refused. The coflow may be `unavailable`, and must be complete and readable once the dead are back, with empty disks.

Trigger: the third change comes while the register has yet to move. With --control that change removes the fifth keeper,
and not two other hosts, so that it can."""

import os
import shutil
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish, new_id

HOSTS = 20


def count_kept():
    hosts = {it: c.call(it, "GET", "/v1/host")[1] for it in range(HOSTS)}
    return Counter({it: state["kept_coflows"] for it, state in hosts.items()})


with Cluster(HOSTS) as c:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 5000"
        )
    )
    time.sleep(3)
    root, data = c.call(0, "GET", "/v1/membership")[1]["root"], os.urandom(10_000)
    # The root must keep its quorum, or no host can be removed and nothing is tested.
    while True:
        url, earlier = "/v1/coflows/" + new_id(), count_kept()
        assert c.call(0, "PUT", url, {"open": True})[0] == 200
        time.sleep(1)
        kept = count_kept() - earlier
        if sum(kept[host] for host in root) <= 2:
            break
    ranked = sorted(range(HOSTS), key=lambda host: (-kept[host], host not in root))
    lost, keeper, (front, sender, receiver), others = (
        ranked[:5],
        ranked[5],
        ranked[-3:],
        ranked[-5:-3],
    )
    manifest = {"flows": [{"from": sender, "to": receiver, "path": c.file("a", data)}]}
    assert c.call(lost[0], "PUT", url + "/batches/0", manifest)[0] < 300
    c.call(lost[0], "POST", url + "/seal")
    assert c.outcome(lost[0], url, 10) == "complete"
    time.sleep(3)
    assert count_kept() - earlier == Counter(ranked[:6])
    first_list = open(c.dir + "/c/hosts.txt").read()
    for host in lost + others:
        c.kill(host)
    for gone in lost[:2], lost[2:4], lost[4:] if "--control" in sys.argv else others:
        time.sleep(15)
        for host in gone:
            c.call(front, "DELETE", f"/v1/hosts/{host}")
        kept = [
            line
            for line in open(c.dir + "/c/hosts.txt")
            if line.split()[0] not in map(str, gone)
        ]
        before = open(c.dir + "/c/hosts.txt").read()
        open(c.dir + "/c/hosts.txt", "w").writelines(kept)
        with ThreadPoolExecutor(HOSTS) as pool:
            reloads = pool.map(
                lambda it: c.call(it, "POST", "/v1/host/reload"), c.daemons
            )
            answers = {status for status, _ in reloads}
        assert answers == {204} or gone != lost[:2], "the first change is refused"
        if 204 not in answers:
            open(c.dir + "/c/hosts.txt", "w").write(before)
    time.sleep(0.5)
    c.daemons[keeper].send_signal(signal.SIGSTOP)
    end, heard = time.time() + 20, set()
    while time.time() < end:
        heard.add(c.outcome(front, url, 0))
        time.sleep(0.5)
    c.daemons[keeper].send_signal(signal.SIGCONT)
    time.sleep(20)
    verdict = c.outcome(keeper, url, 0)
    c.kill(receiver)
    c.start(receiver)
    status, body = c.call(receiver, "GET", url + "/flows/0/0")
    c.call(front, "PUT", url, {"open": True})
    c.call(front, "POST", url + "/cancel")
    last = c.outcome(front, url, 0)
    # A host that has left still votes in the groups that have yet to move.
    open(c.dir + "/c/hosts.txt", "w").write(first_list)
    for host in lost + others:
        shutil.rmtree(c.home(host) + "/data")
        c.start(host)
    end = time.time() + 60
    while (final := c.outcome(front, url, 0)) == "unavailable" and time.time() < end:
        time.sleep(1)
    kept = (
        final == "complete" and c.call(receiver, "GET", url + "/flows/0/0")[1] == data
    )
finish(
    kept
    and heard <= {"complete", "unavailable"}
    and {verdict, last} <= {"complete", "unavailable"}
    and (body == data or body["code"] == "unavailable"),
    "the client heard %s. With the keeper back, the status is %s, a read after the receiver's restart gives %s, and a second "
    "submission and a cancel give %s. With the dead back it is %s"
    % (
        sorted(heard),
        verdict,
        "its bytes" if status == 200 else body["code"],
        last,
        final,
    ),
)
