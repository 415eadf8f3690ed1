#!/usr/bin/env python3
"""After `complete`, every read of a flow gives the verdict's bytes or an error. An old host that was only paused
changes nothing, and answers reads with `wrong_host`. Pausing or cutting off a host never costs a right answer.

Host 3 maps and reduces. It is paused, the owner hears of that and follows docs/lost-hosts.md: host 4 stands in on both sides,
with a map that was run again and has other bytes. The coflow completes. The reducer on host 3 reads only after that verdict,
as the page advises, and host 3 goes on. With `--cut` the host is cut off instead, and serves the old bytes for as long as that lasts.
`--control` gives host 3 time to hear before the read."""

import http.client
import json
import os
import socket
import subprocess
import sys
import tempfile
import time

from rig import BINARY, finish, new_id

CONTROL, CUT = "--control" in sys.argv, "--cut" in sys.argv
OLD, NEW = b"A" * 4096, b"B" * 4096
ENV = dict(os.environ, TAGFLOW_CLUSTER="old-receiver-%s" % os.urandom(4).hex())


def cluster(*words):
    return subprocess.run(
        [BINARY, "cluster", *words], env=ENV, check=True, capture_output=True, text=True
    ).stdout.strip()


def send(host, method, path, body=None):
    link = http.client.HTTPConnection("localhost")
    link.sock = socket.socket(socket.AF_UNIX)
    link.sock.settimeout(40)
    link.sock.connect(sockets[host])
    link.request(method, path, body and json.dumps(body))
    return link


def answer(link):
    got = link.getresponse()
    data = got.read()
    return got.status, json.loads(data) if "json" in got.getheader(
        "content-type"
    ) else data


def call(*args):
    return answer(send(*args))


def trial(root, number):
    def put(name, data):
        with open(root + "/tmp", "wb") as out:
            out.write(data)
        os.rename(root + "/tmp", "%s/%s-%d" % (root, name, number))

    name = lambda text: "%s/%s-%d" % (root, text, number)
    put("first", OLD)
    url = "/v1/coflows/" + new_id()
    senders = [
        {"host": 3, "path": name("first")},
        {"host": 1, "path": name("slow"), "late": True},
    ]
    shuffle = {"senders": senders, "receivers": [{"host": 3}, {"host": 2}]}
    assert (
        call(0, "PUT", url, {"open": True})[0]
        == call(0, "PUT", url + "/batches/0", {"shuffles": [shuffle]})[0]
        == 200
    )
    assert call(0, "POST", url + "/seal")[0] == 200
    while call(0, "GET", url)[1]["flows_saved"] < 2:
        time.sleep(0.1)
    time.sleep(0.5)
    cluster("partition" if CUT else "pause", "3")
    troubles = call(0, "GET", url + "?wait_ms=20000&until=trouble")[1]["troubles"]
    assert [trouble["host"] for trouble in troubles] == [3], troubles
    put("again", NEW)
    moves = {
        "senders": [{"from": 3, "to": 4, "flow": 0, "source": {"path": name("again")}}],
        "receivers": [{"from": 3, "to": 4}],
    }
    assert call(0, "PUT", url + "/reroutes/1", moves)[0] == 200
    put("slow", b"C" * 4096)
    assert call(0, "GET", url + "?wait_ms=20000")[1]["state"] == "complete"
    assert (
        call(4, "GET", url + "/flows/0/0")
        == call(2, "GET", url + "/flows/0/1")
        == (200, NEW)
    )
    back = lambda: cluster("heal") if CUT else cluster("resume", "3")
    if CONTROL:
        back()
        time.sleep(6)
    elif CUT:
        time.sleep(10)
    reading = send(3, "GET", url + "/flows/0/0")
    if not CONTROL and not CUT:
        back()
    _status, body = answer(reading)
    back()
    call(0, "DELETE", url)
    time.sleep(1)
    return (
        "old bytes"
        if body == OLD
        else "the verdict's bytes"
        if body == NEW
        else body["code"]
    )


with tempfile.TemporaryDirectory() as root:
    root = os.path.realpath(root)
    cluster("start", "--hosts", "6", "--root", root)
    try:
        sockets = [cluster("socket", str(host)) for host in range(6)]
        seen = [trial(root, number) for number in range(2 if CUT else 5)]
    finally:
        cluster("stop")
finish(
    "old bytes" not in seen,
    "reads on the old receiver after `complete` gave: " + ", ".join(seen),
)
