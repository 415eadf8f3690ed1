#!/usr/bin/env python3
"""What a host has taken over survives a power cut, counts against its tenant's quota, can be sent in every form of source and by no other tenant, and goes with the release. Needs root, for a loop device."""

import fcntl
import os
import struct
import subprocess

from rig import MIB, Cluster, finish
from streams import Stream

SHUTDOWN, NO_FLUSH, TOKEN = 0x8004587D, struct.pack("I", 2), "token-0123456789abcdef"


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def edit(host, text):
    text += f'\n[[tenants]]\nname = "etl"\nroots = ["{c.root}"]\ntoken = "{TOKEN}"\nmax_bytes = {8 * MIB}\n'
    return text if host else text.replace('dir = "data"', f'dir = "{disk}/d"')


def send(manifest, token=TOKEN):
    """The flows as host 1 gets them, joined, or why it does not."""
    url, status, body = c.submit(2, manifest, token=token)
    outcome = c.outcome(2, url, 30, token=token) if status == 200 else body["code"]
    if outcome == "complete":
        outcome = b"".join(
            c.call(1, "GET", f"{url}/flows/0/{n}", token=token)[1]
            for n in range(body["flows"])
        )
    c.call(2, "DELETE", url, token=token)
    return outcome


def flow(**source):
    return {"flows": [{"from": 0, "to": 1, **source}]}


def shuffle(receivers, **fields):
    return {
        "shuffles": [
            {
                "senders": [{"host": 0, "path": path, "index": index}],
                "receivers": [{"host": 1}] * receivers,
                **fields,
            }
        ]
    }


with Cluster(3) as c:
    disk = c.dir + "/a"
    run("truncate", "-s", "1G", disk + ".image")
    run("mkfs.ext4", "-q", disk + ".image")
    run("mount", "--mkdir", "-o", "loop", disk + ".image", disk)
    try:
        c.boot(edit)
        s, data, entries = (
            Stream(c, token=TOKEN),
            os.urandom(3 * MIB),
            struct.pack(">4Q", 0, 5, MIB, 3 * MIB),
        )
        path, empty = s.call(
            "PUT", "/batches/0/files", {"paths": [c.file("a", data), c.file("b", b"")]}
        )["paths"]
        os.unlink(c.root + "/a")
        got = [s.call("PUT", "/batches/1/bytes", bytes(6 * MIB))]
        [index] = s.call("PUT", "/batches/2/bytes", entries)["paths"]
        descriptor = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN, NO_FLUSH)
        os.close(descriptor)
        c.kill(0)
        run("umount", disk)
        run("mount", "-o", "loop", disk + ".image", disk)
        c.start(0)

        extents = [
            {"path": index},
            {"path": empty},
            {"path": path, "offset": 7, "length": MIB},
        ]
        slices = {"files": [[path, index]], "first": 1, "end": 2}
        got += [
            send(flow(extents=extents)) == entries + data[7 : 7 + MIB],
            send(flow(slices=slices)) == entries[8:24] + data[5:MIB],
            send(shuffle(3)) == data,
            send(flow(extents=[{"path": path}] * 2)) == data * 2,
            send(shuffle(2, partitions=[0, 1, 3]))
            == entries[:16] + data[:5] + entries[8:] + data[5:],
            send(flow(path=path, crc32c=1)),
            send(flow(path=path), token=None),
        ]
        s.call("DELETE")
        got += [
            send(flow(path=path)),
            Stream(c, token=TOKEN).call("PUT", "/batches/0/bytes", bytes(6 * MIB))[
                "host"
            ],
        ]
    finally:
        c.kill(0)
        run("umount", "--lazy", disk)
finish(
    got
    == [
        "over_quota",
        *[True] * 5,
        "source_changed",
        "source_forbidden",
        "source_missing",
        0,
    ],
    f"the steps gave {str(got)[:500]}",
)
