#!/usr/bin/env python3
"""One flipped bit in the journal of one host of six makes it a cluster of its own, which gives a second verdict.

Promise: P5, "A host that returns with an old, empty or damaged disk catches up before it serves a reader or votes",
and P2. storage.md, of a damaged journal: the host "gets its records from the other keepers".

Steps: host 0 founds a cluster alone, as under the Helm chart, and has an hour or two of records (over 60,000). It opens a coflow.
Five stable hosts join, and all groups move. The open coflow is sealed and completes, and so does a new one. Host 0 is
stopped, one bit flips in a journal frame from before the growth, and it starts again. All others run throughout, and
no backup is used. With --control no bit flips.

Expected: host 0 waits or catches up. Came: it logs that its journal is corrupt, and yet votes alone in generation 0.
It calls one complete coflow `not_found`, lets the other be cancelled, and never hears of its cluster again."""

import glob
import selectors
import socket
import sys
import time

from addressed import Site
from pool import limits
from rig import finish, new_id

BLOCK = 4096


def release_unused(count):
    links = selectors.DefaultSelector()

    def ask(link):
        link.sendall(
            b"DELETE /v1/coflows/%s HTTP/1.1\r\nHost: x\r\n\r\n" % new_id().encode()
        )

    for _ in range(200):
        link = socket.socket(socket.AF_UNIX)
        link.connect(c.home(0) + "/api.sock")
        links.register(link, selectors.EVENT_READ)
        ask(link)
    while links.get_map():
        for key, _ in links.select():
            key.fileobj.recv(9999)
            count -= 1
            if count > 0:
                ask(key.fileobj)
            else:
                links.unregister(key.fileobj).fileobj.close()


def journals():
    paths = glob.glob(c.home(0) + "/data/segment-journal-*-[01]")
    return {path: open(path, "rb").read() for path in paths}


def next_frame():
    """Has the host write a frame, and returns its file, its offset and the file's size."""
    time.sleep(0.3)
    before = journals()
    c.call(0, "DELETE", "/v1/coflows/" + new_id())
    for path, now in journals().items():
        for at in range(0, len(now), BLOCK):
            if now[at : at + BLOCK] != before[path][at : at + BLOCK]:
                return path, at, len(now)


with Site(1) as c:
    c.found(limits(call_timeout_ms=5_000))
    token = c.token()
    release_unused(60_000)
    flows = [{"from": 0, "to": 0, "path": c.file("a", b"saved")}]
    old = c.submit(0, {"open": True})[0]
    assert c.call(0, "PUT", old + "/batches/0", {"flows": flows})[0] == 200
    # The growth is to fit in the rest of the journal's present file.
    path, at, size = next_frame()
    while size - at < 12 << 20:
        release_unused(2_000)
        path, at, size = next_frame()

    for host in range(1, 6):
        c.machine(host, token, [0])
        c.spawn(host)
    assert c.settled()
    assert c.call(1, "POST", old + "/seal?wait_ms=10000")[1]["state"] == "complete"
    new = c.save(1, 2, 1_000)[0]

    c.stop(0)
    if "--control" not in sys.argv:
        with open(path, "r+b") as journal:
            journal.seek(at + 20)
            byte = journal.read(1)[0]
            journal.seek(at + 20)
            journal.write(bytes([byte ^ 1]))
    c.start(0)
    time.sleep(10)
    c.call(0, "POST", old + "/cancel")
    answers = [[c.outcome(host, url, 0) for url in (old, new)] for host in (0, 1)]
    epochs = [c.info(host)["epoch"] for host in (0, 1)]
finish(
    set(answers[0]) <= {"complete", "unavailable"} and answers[1] == ["complete"] * 2,
    "two coflows were complete. Host 0, at epoch %d, now says %s. Host 1, at epoch %d, says %s"
    % (epochs[0], answers[0], epochs[1], answers[1]),
)
