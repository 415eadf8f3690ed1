#!/usr/bin/env python3
"""docs/operating.md: "Allow 1 GiB" of memory. docs/guarantees.md: under overload a coflow "is refused with a reason".

A client submits coflows of 100,000 late sources on one sender, within every count that the manual names, until one is refused. It then sends
that host two bodies of short names. No daemon may pass 1 GiB, a refusal must name memory, and a release must make room."""

from rig import MIB, Cluster, finish

LIMIT = 1024 * MIB


def peak():
    lines = [open("/proc/%d/status" % it.pid).read() for it in c.daemons.values()]
    return max(int(text.split("VmHWM:")[1].split()[0]) << 10 for text in lines)


def submit(flows):
    url, status, body = c.submit(0, {"flows": flows}, timeout=300)
    if status == 200:
        held.append(url)
    else:
        refusals.append(body)
    return status == 200


with Cluster(1) as c:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 200000"
        )
    )
    held, refusals = [], []
    late = [{"from": 0, "to": 0, "path": c.root + "/late", "late": True}] * 100_000
    while peak() <= LIMIT and submit(late):
        pass
    for count in 2_000, 6_500:
        slices = {"prefix": "/", "files": [["a", "i"]] * 1000, "first": 0, "end": 1}
        submit([{"from": 0, "to": 0, "slices": slices}] * count)
    most, taken = peak(), len(held)
    assert c.call(0, "DELETE", held[0], timeout=300)[0] == 200
    has_room = submit(late[:1_000])
is_clear = all(
    it["code"] in ("overloaded", "too_large") and "memory" in it["message"]
    for it in refusals
)
finish(
    most <= LIMIT and taken >= 2 and is_clear and has_room,
    "the daemon took %d coflows and %d MiB, and refused with %s"
    % (taken, most // MIB, [it.get("message") for it in refusals]),
)
