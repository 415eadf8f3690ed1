#!/usr/bin/env python3
"""docs/membership.md: `tagflow leave` "moves its flows, removes it, and returns when you can stop the daemon", and only
`--within` and `--now` lose flows. docs/copies.md: "A flow on a missing or faulty disk is not lost for good."

Host 2 has two disks, and the flows of a complete coflow whose sources are gone. It restarts with one disk not mounted.
`tagflow leave` rightly waits. The operator mounts the disk, which is sound.

Expected: the flows on it are moved, and then the host leaves. Came: 3 s after the mount, `leave` succeeds with none of
them moved. The host is out for good, and they give `data_lost`.

`--control` mounts the disk before the command.
"""

import os
import subprocess
import sys
import time

from addressed import Site
from pool import until
from rig import BINARY, finish, new_id


def sh(line):
    subprocess.run(line, shell=True, check=True)


with Site(4) as c:
    c.found()
    c.stop(2)
    home = c.home(2)
    for disk in "ab":
        sh(
            f"cd {home} && mkdir {disk} && truncate -s 256M {disk}.img && mkfs.ext4 -q {disk}.img"
        )
        sh(f"mount -o loop {home}/{disk}.img {home}/{disk}")
    c.start_on(home + "/a/d", home + "/b/d", host=2)
    assert c.settled()
    parts = [os.urandom(100_000) for _ in range(16)]
    flows = [{"from": 0, "to": 2, "path": c.file(new_id(), it)} for it in parts]
    url = c.submit(0, {"flows": flows})[0]
    assert c.outcome(0, url, 30) == "complete"
    for flow in flows:
        os.unlink(flow["path"])

    c.stop(2)
    used = lambda disk: sum(
        os.path.getsize(it) for it in c.segments(disk + "/d", 2) if "journal" not in it
    )
    late = max("ab", key=used)
    sh(f"umount {home}/{late}")
    c.start(2)
    c.settled(seconds=5)
    mount = f"mount -o loop {home}/{late}.img {home}/{late}"
    if "--control" in sys.argv:
        sh(mount)
        assert until(
            lambda: all(
                it["state"] == "in_use" for it in c.call(2, "GET", "/v1/host/disks")[1]
            ),
            30,
        )
    command = subprocess.Popen(
        [BINARY, "leave", "--socket", home + "/api.sock"],
        stdout=subprocess.PIPE,
        text=True,
    )
    if "--control" not in sys.argv:
        time.sleep(10)
        assert command.poll() is None, "it did not wait for the disk"
        sh(mount)
    ended = until(lambda: command.poll() is not None, 90)
    command.kill()
    said = command.communicate()[0].strip().splitlines()[-1:]
    if command.returncode == 0:
        c.stop(2)

    def read(index):
        body = c.call(1, "GET", f"{url}/flows/0/{index}?anywhere=true", timeout=20)[1]
        return (
            "ok"
            if body == parts[index]
            else body["code"]
            if isinstance(body, dict)
            else "wrong bytes"
        )

    reads = [read(index) for index in range(len(parts))]
counts = {it: reads.count(it) for it in set(reads)}
finish(
    ended and set(reads) == {"ok"}, f"`leave` said {said}, and the flows give {counts}"
)
