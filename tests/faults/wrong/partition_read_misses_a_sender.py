#!/usr/bin/env python3
"""A read of partitions gives exactly those of every batch that is kept, under the right checksums, also from a stand-in's files and after its receiver has lost its disk."""

import itertools
import os
import random
import struct
import subprocess

from addressed import Site
from rig import BINARY, finish
from streams import Stream

random.seed(1)
maps = [
    [os.urandom(random.choice([0, 1, 900, 70_000, 1_500_000])) for _ in range(6)]
    for _ in range(5)
]


def files(n):
    index = struct.pack(">7Q", 0, *itertools.accumulate(map(len, maps[n])))
    return {
        "path": c.file(f"{n}.data", b"".join(maps[n])),
        "index": c.file(f"{n}.index", index),
    }


def add(number, senders):
    shuffle = {
        "senders": senders,
        "receivers": [{"host": 2}, {"host": 2}, {"host": 3}],
        "partitions": [0, 4, 4, 6],
    }
    s.call("PUT", f"/batches/{number}", {"shuffles": [shuffle]})


def reads(host, spans, senders, *words):
    """Whether the command, which compares checksums, gives these spans of partitions."""
    command = [
        BINARY,
        "read",
        s.url.split("/")[-1],
        "--partitions",
        f"{spans[0]}-{spans[1] - 1}",
        *words,
    ]
    data = subprocess.run(
        [*command, "--socket", c.home(host) + "/api.sock"],
        stdout=subprocess.PIPE,
        check=False,
    ).stdout
    return data == b"".join(b"".join(maps[n][slice(*spans)]) for n in senders)


with Site(4) as c:
    c.found()
    s = Stream(c)
    add(0, [{"host": 0, **files(0)}, {"host": 1, **files(1)}])
    add(1, [{"host": 1, **files(2)}])
    add(2, [{"host": 1, **files(3)}])
    add(
        7,
        [
            {
                "host": 0,
                "path": c.file("none", b"") + "x",
                "index": c.file("none", b"") + "y",
                "late": True,
            }
        ],
    )
    s.call(
        "PUT",
        "/reroutes/0",
        {"senders": [{"from": 0, "to": 1, "batch": 7, "flow": 0, "source": files(4)}]},
    )
    s.call("DELETE", "/batches/1")
    got = [
        reads(2, (1, 3), [3, 4], "--batches", "7,2"),
        reads(0, (3, 5), [4], "--batches", "7", "--anywhere"),
    ]
    got += [
        s.call("POST", "/partitions", {"first": 0, "end": end, "batches": [n]}, 2)
        for n, end in [(1, 1), (5, 1), (0, 7)]
    ]
    got += [s.finish()]
    c.kill(2)
    c.wipe(2)
    c.start(2)
    got += [
        all(
            reads(2, spans, [0, 1, 3, 4])
            for spans in itertools.combinations(range(5), 2)
        )
    ]
    got += [
        s.call("POST", "/partitions", {"first": 4, "end": 5}, 2),
        reads(0, (2, 6), [0, 1, 3, 4], "--anywhere"),
    ]
finish(
    got
    == [
        True,
        True,
        "withdrawn",
        "not_found",
        "not_found",
        "complete",
        True,
        "wrong_host",
        True,
    ],
    f"the steps gave {str(got)[:500]}",
)
