#!/usr/bin/env python3
"""docs/upgrades.md: verdicts, saved flows and unfinished coflows that have sums come through the upgrade from 0.4.0.

Six hosts with two directories each were killed under 0.4.0, with a coflow in every state. Each host is killed
again as soon as it has started under this release, while it rewrites its records. Last, a receiver loses its disks."""

import os
import shutil
import time

from old_disks import Upgraded
from rig import finish

LINES = b"".join(b"%0999d\n" % number for number in range(12_000))
SMALL, OTHER = LINES[:5_000], LINES[5_000:10_000]
SHOWN = "state", "failure", "released", "flows", "label", "ticket", "code"
MANY = 300


def edit(_, text):
    return text.replace('dir = "data"', 'dir = ["data/a", "data/b"]').replace(
        "gbps = 1.0", "gbps = 0.05"
    )


def set_retention(old, new):
    for host in range(c.count):
        with open(c.home(host) + "/tagflow.toml", "r+") as file:
            text = file.read().replace(f"retention_ms = {old}", f"retention_ms = {new}")
            file.seek(0), file.truncate(), file.write(text)
        assert c.call(host, "POST", "/v1/host/reload")[0] < 300


def flow(sender, receiver, name, **more):
    return {"from": sender, "to": receiver, "path": f"{c.root}/{name}", **more}


def pieces(sender, receiver, name):
    """So many sources that their sums and readings fill pages of the log."""
    cuts = [
        {"path": f"{c.root}/{name}", "offset": at, "length": 1_000}
        for at in range(MANY)
    ]
    return [{"from": sender, "to": receiver, "extents": [cut]} for cut in cuts]


def put(url, body):
    status, answer = c.call(0, "PUT", url, body)
    assert status == 200, answer


def opened(*flows):
    url = c.submit(0, {"open": True})[0]
    put(url + "/batches/0", {"flows": flows})
    return url


def completed(*flows):
    url = c.submit(0, {"label": "kept", "flows": flows})[0]
    assert c.outcome(0, url, 20) == "complete"
    return url


def read(host, url, index=0):
    body = c.call(host, "GET", f"{url}/flows/0/{index}")[1]
    return body if isinstance(body, bytes) else body["code"]


def has_pieces(host, url):
    return all(read(host, url, at) == SMALL[at : at + 1_000] for at in range(MANY))


def status(url):
    answer = c.call(5, "GET", url)[1]
    return [answer.get(field) for field in SHOWN]


def reroute():
    sender = {"from": 3, "to": 4, "flow": 0, "source": {"path": c.root + "/kept"}}
    return {"senders": [sender], "receivers": [{"from": 1, "to": 2}]}


def prepare():
    for name in "kept", "gone", "rewritten":
        c.file(name, SMALL)
    set_retention(3600000, 1000)
    urls = {"expired": completed(flow(0, 1, "gone"))}
    c.call(0, "DELETE", urls["expired"])
    time.sleep(4)
    set_retention(1000, 3600000)
    urls["released"] = completed(flow(0, 1, "gone"))
    urls["complete"] = completed(*(flow(0, host, "gone") for host in range(6)))
    urls["repairable"] = completed(*pieces(0, 1, "kept"))
    urls["failed"] = opened(flow(0, 2, "gone"))
    urls["read"] = opened(*pieces(0, 2, "kept"))
    urls["read once"] = opened(flow(0, 1, "rewritten"))
    urls["rerouted"] = opened(flow(3, 1, "never", late=True))
    urls["reopened"] = opened(flow(4, 3, "kept"), flow(4, 5, "kept"))
    urls["empty"] = c.submit(0, {"open": True})[0]
    # One receiver has long finished, so the log has its receipt.
    late = [flow(0, 2, "kept"), flow(3, 4, "late", late=True)]
    urls["late"] = c.submit(0, {"flows": late})[0]
    assert read(2, urls["failed"]) == read(1, urls["read once"]) == SMALL
    assert has_pieces(2, urls["read"])
    c.call(0, "POST", urls["failed"] + "/cancel")
    c.call(0, "DELETE", urls["released"])
    put(urls["rerouted"] + "/reroutes/0", reroute())
    # Its second opening leaves tallies and proofs.
    c.kill(4)
    shutil.rmtree(c.home(4) + "/data")
    c.start(4)
    time.sleep(8)
    os.remove(c.root + "/gone")
    c.file("lines", LINES)
    urls["half sent"] = c.submit(0, {"flows": [flow(3, 5, "lines")]})[0]
    statuses = {name: status(url) for name, url in urls.items()}
    while not c.call(0, "GET", urls["half sent"])[1]["bytes_saved"]:
        time.sleep(0.02)
    assert c.outcome(0, urls["half sent"], 0) == "running"
    for host in range(c.count):
        c.kill(host)
    return urls, statuses


def completes(name):
    c.call(0, "POST", urls[name] + "/seal")
    return c.outcome(0, urls[name], 30) == "complete"


with Upgraded(6) as c:
    urls, before = c.left_by_old_release(prepare, edit)
    for host in range(c.count):
        c.start(host)
        c.kill(host)
    for host in range(c.count):
        c.start(host)
    del before["half sent"]
    kept = {name: status(urls[name]) == before[name] for name in before}
    kept["tombstone"] = c.call(0, "PUT", urls["expired"], {"open": True})[0] == 410
    kept["flows"] = all(read(it, urls["complete"], it) == SMALL for it in range(6))
    kept["failed flow"] = read(2, urls["failed"]) == SMALL
    put(urls["rerouted"] + "/reroutes/0", reroute())
    c.file("late", OTHER)
    for name, host, index, data in [
        ("rerouted", 2, 0, SMALL),
        ("reopened", 5, 1, SMALL),
    ]:
        kept[name + " ends"] = completes(name) and read(host, urls[name], index) == data
    # 0.4.0 has no sums of these, so nothing shows that their files are still their calls'.
    for name in "half sent", "late":
        failure = not completes(name) and status(urls[name])[1]
        kept[name + " fails"] = "a release before 0.7.0" in str(failure)
    kept["read ends"] = completes("read") and has_pieces(2, urls["read"])

    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.file("rewritten", OTHER)
    c.start(1)
    kept["sums"] = has_pieces(1, urls["repairable"])
    kept["reading"] = not completes("read once") and read(1, urls["read once"]) != OTHER
broken = [name for name in kept if not kept[name]]
finish(not broken, f"of {len(kept)} things that 0.4.0 left, these are wrong: {broken}")
