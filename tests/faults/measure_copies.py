#!/usr/bin/env python3
"""Times second copies, remote reads, repairs and moves on real daemons, and checks every byte. It is no test.

Arguments: the link in Gbps, the megabytes of one lot, a seed, and the gigabytes of a host that leaves, or 0. TMPDIR chooses the
hosts' disk. Since they all share that, OWN_DISK may name a directory on another for host 2 alone, whose flows are read, repaired and moved."""

import os
import random
import struct
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, new_id

GBPS, MEGABYTES, SEED = float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
LEAVING_BYTES = int(float(sys.argv[4]) * 1e9)
HOSTS, BYTES = range(6), MEGABYTES * 1_000_000
OWN_DISK = "OWN_DISK" in os.environ and tempfile.TemporaryDirectory(
    dir=os.environ["OWN_DISK"]
)
random.seed(SEED)
DATA = memoryview(random.randbytes(128 << 20))


def cluster():
    def edit(host, text):
        if host == 2 and OWN_DISK:
            os.symlink(tempfile.mkdtemp(dir=OWN_DISK.name), c.home(2) + "/data")
        text = text.replace("realtime = false", "realtime = true")
        return text.replace("gbps = 1.0", "gbps = %f" % GBPS).replace(
            "gbps = 1\n", "gbps = %f\n" % GBPS
        )

    c = Cluster(len(HOSTS))
    c.boot(edit)
    c.path = c.file("data", DATA)
    return c


def flows_to(receiver, senders, total, size):
    """Flows of half to one and a half times `size`, as (sender, receiver, offset, length)."""
    flows = []
    while total > 0:
        length = min(total, random.randint(size // 2, size * 3 // 2))
        offset = random.randrange(len(DATA) - length)
        flows.append((random.choice(senders), receiver, offset, length))
        total -= length
    return flows


def complete(c, flows, copies=1):
    """Returns the coflow's URL, and the seconds from its admission to its verdict."""
    listed = [
        {"from": a, "to": b, "extents": [{"path": c.path, "offset": at, "length": n}]}
        for a, b, at, n in flows
    ]
    url, manifest = "/v1/coflows/" + new_id(), {"flows": listed, "copies": copies}
    status = c.call(0, "PUT", url + "?wait_ms=50000", manifest)[1]
    assert status.get("state") == "complete", status
    return url, status["duration_micros"] / 1e6


def holders(c, url):
    lots = c.call(0, "GET", url + "/flows")[1]["receivers"]
    return {lot["host"]: [it["host"] for it in lot["holders"]] for lot in lots}


def read(c, host, url, flows):
    """Returns the seconds that it took, without the check of the bytes."""
    body = memoryview(bytearray(b"\1") * sum(16 + it[3] for it in flows))
    request, start = {"flows": [{"index": 0, "count": len(flows)}]}, time.time()
    answer, at = c.request(host, "POST", url + "/read?anywhere=true", request), 0
    while count := answer.readinto(body[at:]):
        at += count
    took, at = time.time() - start, 0
    for index, (_, _, offset, length) in enumerate(flows):
        assert struct.unpack(">IIQ", body[at : at + 16]) == (0, index, length), bytes(
            body[at : at + 300]
        )
        got, sent = body[at + 16 : at + 16 + length], DATA[offset : offset + length]
        assert bytes(got) == bytes(sent)
        at += 16 + length
    return took


def seconds_until(condition):
    start = time.time()
    while not condition():
        assert time.time() < start + 100
        time.sleep(0.005)
    return time.time() - start


def second_copies(c, size):
    """A shuffle in which one receiver gets as much as all the others."""
    shares = [BYTES // 2] + [random.randint(BYTES // 20, BYTES // 7) for _ in HOSTS[1:]]
    flows = []
    for host, share in zip(HOSTS, shares, strict=True):
        flows += flows_to(host, [it for it in HOSTS if it != host], share, size)
    times = []
    for copies in 2, 1:
        url, took = complete(c, flows, copies)
        if copies == 2:
            second = holders(c, url)
            flows += [(to, second[to][1], at, n) for _, to, at, n in flows]
        c.call(0, "DELETE", url)
        times.append(took)
        time.sleep(0.5)
    return times[0] / times[1]


def shares_of_link(c, size):
    flows = flows_to(2, [0, 1], BYTES, size)
    url, _ = complete(c, flows, 2)
    os.unlink(c.path)
    second = holders(c, url)[2][1]
    times = {"remote read": read(c, min({3, 4} - {second}), url, flows)}

    c.kill(2)
    for path in c.segments("data", 2):
        os.unlink(path)
    c.start(2)
    seconds_until(
        lambda: (
            c.call(2, "GET", "/v1/host")[1].get("counters", {}).get("bytes_received")
        )
    )
    times["repair"] = seconds_until(lambda: "at_risk" not in c.call(0, "GET", url)[1])
    read(c, 2, url, flows)

    c.call(0, "DELETE", url)
    c.path = c.file("again", DATA)
    url, _ = complete(c, flows)
    os.unlink(c.path)
    # Until then the store may have some of the bytes in memory.
    time.sleep(1)
    c.call(2, "PUT", "/v1/host/drain?move=true")
    times["move"] = seconds_until(
        lambda: not c.call(2, "GET", "/v1/host")[1]["unmoved_coflows"]
    )
    for host in next(iter(holders(c, url).values())):
        read(c, host, url, flows)
    return {
        name: "%.0f%%" % (BYTES * 8e-7 / GBPS / took) for name, took in times.items()
    }


def keep_loading(c, hosts, ended):
    """Stages among these hosts that take half of each link, if they keep up. Returns their times, and the last of them."""
    stages, times, start = [], [], time.time()
    share = int(GBPS * 1e9 / 8 * 0.25)
    while not ended.is_set():
        flows = []
        for host in hosts:
            flows += flows_to(
                host, [it for it in hosts if it != host], share, 4_000_000
            )
        url, took = complete(c, flows)
        stages.append((url, flows))
        times.append(took)
        if len(stages) > 1:
            c.call(0, "DELETE", stages.pop(0)[0])
        ended.wait(start + len(times) / 2 - time.time())
    return times, stages[0]


def leave_under_load(c):
    """Host 5 has uneven lots in 40 coflows, of which half have two copies, and a quarter small flows. It has sent in five more."""
    others, stages = HOSTS[:5], []
    weights = [1 / rank for rank in range(4, 44)]
    for at, weight in enumerate(weights):
        share = int(LEAVING_BYTES * weight / sum(weights))
        flows = flows_to(5, others, share, 64_000 if at % 4 == 3 else 4_000_000)
        stages.append((complete(c, flows, 1 + at % 2)[0], flows))
    for host in others:
        flows = flows_to(host, [5], 20_000_000, 64_000)
        stages.append((complete(c, flows)[0], flows))
    with ThreadPoolExecutor(5) as pool:
        ended = threading.Event()
        load = pool.submit(keep_loading, c, others, ended)
        start, line = (
            time.time(),
            [BINARY, "leave", "--socket", c.home(5) + "/api.sock"],
        )
        left = subprocess.run(line, capture_output=True, check=False)
        took = time.time() - start
        ended.set()
        times, last = load.result()
        assert left.returncode == 0, left
        c.kill(5)
        os.unlink(c.path)

        def check(stage):
            read(c, next(iter(holders(c, stage[0]))), *stage)

        list(pool.map(check, [*stages, last]))
    return (
        "%.0f GB left in %.1f s, beside %d stages of ideally 0.25 s that took %.2f s on average and %.2f s at most"
        % (LEAVING_BYTES / 1e9, took, len(times), sum(times) / len(times), max(times))
    )


if LEAVING_BYTES:
    with cluster() as c:
        print(leave_under_load(c), flush=True)
for size in [16_000_000, 64_000] * (BYTES > 0):
    with cluster() as c:
        ratio = second_copies(c, size)
        print(
            "flows of %d kB: two copies take %.2f times as long as the same bytes in one;"
            % (size / 1000, ratio),
            shares_of_link(c, size),
            flush=True,
        )
