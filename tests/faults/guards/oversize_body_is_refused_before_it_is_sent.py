#!/usr/bin/env python3
"""A client that asks before it sends a body over the limit must hear `too_large`, and not `100 Continue`."""

import socket

from rig import MIB, Cluster, finish, new_id

with Cluster(1) as cluster, socket.socket(socket.AF_UNIX) as link:
    cluster.boot()
    link.settimeout(60)
    link.connect(cluster.home(0) + "/api.sock")
    link.sendall(
        f"PUT /v1/coflows/{new_id()} HTTP/1.1\r\nHost: tagflow\r\n"
        f"Expect: 100-continue\r\nContent-Length: {65 * MIB}\r\n\r\n".encode()
    )
    line = link.makefile().readline().strip()
    finish(" 413 " in line, f"the first answer was {line}")
