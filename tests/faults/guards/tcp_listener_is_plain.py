#!/usr/bin/env python3
# Expected to fail
"""A token and a flow's bytes should not cross the network in the clear. The TCP listener takes and gives them so."""

import socket

from rig import finish
from rigs.tenants import A, Guarded, tenant

SECRET = b"the flow's own bytes"

with Guarded(1) as c:
    listen = '[api]\nlisten = "127.0.0.1:7401"\n'
    c.boot(lambda _, text: text.replace("[api]\n", listen) + tenant("etl", A))
    url = c.submit(0, {"open": True, "independent": True}, token=A)[0]
    assert c.call(0, "PUT", url + "/batches/0/bytes", SECRET, token=A)[0] == 200
    with socket.create_connection(("127.0.0.1", 7401), 60) as link:
        head = f"Host: localhost\r\nConnection: close\r\nAuthorization: Bearer {A}"
        link.sendall(f"GET {url}/flows/0/0 HTTP/1.1\r\n{head}\r\n\r\n".encode())
        wire = b""
        while SECRET not in wire and (more := link.recv(4096)):
            wire += more
finish(SECRET not in wire, f"the connection carried {wire}")
