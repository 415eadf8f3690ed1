#!/usr/bin/env python3
# Takes minutes
# Mechanism: the store's files
"""With no fault, releasing some coflows during a compaction has holes punched in other coflows' saved flows.

Small coflows complete on a receiver with little free space, and most are released over a few seconds. The rest must still be read.
Their source is deleted, so that no refetch hides the loss. It is a race, so there are up to four rounds.
With --control the same releases all reach the receiver before it compacts: it is down while they are made."""

import glob
import json
import os
import random
import re
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rig

control = "--control" in sys.argv
COFLOWS, FLOWS, BYTES, CAP = 2400, 75, 100, 40 * rig.MIB


def each(threads, work, items):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


with rig.Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace("[storage]", "[storage]\nmax_bytes = %d" % CAP)
    )
    data = os.urandom(FLOWS * BYTES)
    index = c.file(
        "index", struct.pack(">%dQ" % (FLOWS + 1), *range(0, len(data) + 1, BYTES))
    )
    right = b"".join(
        struct.pack(">IIQ", 0, n, BYTES) + data[n * BYTES :][:BYTES]
        for n in range(FLOWS)
    )
    manifest = json.dumps(
        {
            "shuffles": [
                {
                    "senders": [{"host": 0, "path": c.root + "/data", "index": index}],
                    "receivers": [{"host": 1}] * FLOWS,
                }
            ]
        }
    ).encode()

    def complete(_):
        url = "/v1/coflows/" + rig.new_id()
        _, body = c.call(0, "PUT", url + "?wait_ms=30000", manifest)
        assert body.get("state") == "complete", body
        return url

    def release(url, pause=0):
        assert c.call(0, "DELETE", url)[0] == 200
        time.sleep(pause)

    for round in range(1, 3 if control else 5):
        source = c.file("data", data)
        urls = each(3, complete, range(COFLOWS))
        os.unlink(source)
        rest = random.sample(urls[1::2], COFLOWS // 2)
        kept, later = rest[: COFLOWS // 8], rest[COFLOWS // 8 :]
        if control:
            c.kill(1)
        each(4, release, urls[::2])
        each(2, lambda url: release(url, 0.006), later)
        if control:
            c.start(1)
        time.sleep(6 if control else 2)
        lost = [
            got
            for got in (
                c.call(
                    1, "POST", url + "/read", {"flows": [{"index": 0, "count": FLOWS}]}
                )[1]
                for url in kept
            )
            if got != right
        ]
        if lost:
            for at, name in re.findall(
                r"at byte (\d+) of (segment-\d+)", open(c.home(1) + "/log").read()
            )[-1:]:
                for path in glob.glob(c.home(1) + "/data/" + name):
                    hole = (
                        os.lseek(os.open(path, os.O_RDONLY), int(at), os.SEEK_HOLE)
                        < int(at) + BYTES
                    )
                    print(
                        "byte %s of %s, which the log names, is %s"
                        % (at, name, "in a hole" if hole else "not in a hole")
                    )
            rig.finish(
                False,
                "in round %d, %d of %d complete, unreleased coflows cannot be read: %s"
                % (round, len(lost), len(kept), str(lost[0])[-200:]),
            )
        each(4, release, kept)
        time.sleep(2)
    rig.finish(True, "every unreleased coflow was read, in %d rounds" % round)
