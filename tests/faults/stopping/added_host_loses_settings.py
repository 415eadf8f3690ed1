#!/usr/bin/env python3
"""Run again with more addresses, `init` writes the new hosts "with every setting and tenant of the last old one".

Trigger: since the first `init`, the operator has edited `roots`, `link.gbps` and `link.datagram_bytes` in the files of
`cluster/`. Then "the same `tagflow init`" adds a host. With --control only another setting was edited."""

import os
import socket
import subprocess
import sys

from rig import BINARY, Cluster, bind_below_ephemeral, finish

KEYS = ("roots", "gbps", "datagram_bytes", "dscp")
with Cluster(2) as c:
    second = c.dir + "/second"
    os.mkdir(second)

    def edit(host, text):
        text = text.replace("dscp = 0", "dscp = 8")
        if "--control" in sys.argv:
            return text
        text = text.replace('"%s"' % c.root, '"%s", "%s"' % (c.root, second))
        return text.replace("gbps = 1.0", "gbps = 0.5").replace(
            "datagram_bytes = 8972", "datagram_bytes = 1400"
        )

    c.boot(edit)
    with (
        socket.socket(type=socket.SOCK_DGRAM) as probe,
        open(c.dir + "/addresses", "a") as out,
    ):
        bind_below_ephemeral(probe)
        out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    said = subprocess.run(
        [
            BINARY,
            "init",
            c.dir + "/addresses",
            "--dir",
            c.dir + "/c",
            "--root",
            c.root,
            "--gbps",
            "1",
            "--in-place",
        ],
        check=True,
        capture_output=True,
        text=True,
    ).stderr
    assert all(c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in (0, 1))
    c.start(2)
    old, new = (
        {line.split(" =")[0]: line for line in open(c.home(host) + "/tagflow.toml")}
        for host in (1, 2)
    )
    differ = [key for key in KEYS if old[key] != new[key]]
    path = (c.root if "--control" in sys.argv else second) + "/a"
    open(path, "w").write("bytes")
    sent = [
        c.submit(0, {"flows": [{"from": host, "to": 0, "path": path}]})[2].get(
            "code", "admitted"
        )
        for host in (1, 2)
    ]
finish(
    not differ and sent == ["admitted"] * 2,
    "the added host differs in %s, with warnings %r; one file from the old host: %s, from the new: %s"
    % (differ, said, *sent),
)
