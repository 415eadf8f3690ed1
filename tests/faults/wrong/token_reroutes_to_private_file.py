#!/usr/bin/env python3
"""In a reroute the caller must be allowed to send the stand-in's files. Over TCP, a token with no `roots` may send only
what every user may read.

A tenant has a user and a token, and no roots. The user sends `part` from host 0. Host 3 has another file of that name, which only
the user may read (its daemon has a mount namespace of its own, so this needs root). The token is refused that file in a submission,
and then reroutes the user's coflow from host 0 to host 3. `--control` has the token make the same reroute over the socket, as a
second user, which is refused."""

import ctypes
import http.client
import json
import os
import socket
import sys
import time

from rig import Cluster, bind_below_ephemeral, finish, new_id

TOKEN, USER, OTHER, SECRET = (
    "0123456789abcdef0123",
    61001,
    61002,
    b"only for the user, and only on host 3",
)
with socket.socket() as probe:
    bind_below_ephemeral(probe)
    PORT = probe.getsockname()[1]


def edit(host, text):
    listen = '[api]\nlisten = "127.0.0.1:%d"\n' % PORT
    if host == 1:
        text = (
            text.replace("[api]\n", listen)
            if "[api]\n" in text
            else text + "\n" + listen
        )
    return text + '\n[[tenants]]\nname = "etl"\nusers = [%d]\ntoken = "%s"\n' % (
        USER,
        TOKEN,
    )


def over_tcp(method, path, body=None):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
    link.request(
        method, path, body and json.dumps(body), {"Authorization": "Bearer " + TOKEN}
    )
    got = link.getresponse()
    data = got.read()
    return got.status, json.loads(data) if "json" in got.getheader(
        "content-type"
    ) else data


def as_user(uid, *args, **options):
    os.seteuid(uid)
    try:
        return c.call(*args, **options)
    finally:
        os.seteuid(0)


with Cluster(6) as c:
    c.boot(edit)
    for path in (c.dir, c.dir + "/c", c.home(1)):
        os.chmod(path, 0o755)
    part = c.file("spool/part", b"the user's rows")
    other = c.file("../disk-3/part", SECRET)
    for path in (part, other):
        os.chown(path, USER, USER)
        os.chmod(path, 0o600)

    def own_disk():
        libc = ctypes.CDLL(None)
        assert libc.unshare(0x20000) == libc.mount(None, b"/", None, 0x44000, None) == 0
        assert (
            libc.mount(
                os.path.dirname(other).encode(),
                os.path.dirname(part).encode(),
                None,
                0x1000,
                None,
            )
            == 0
        )

    c.kill(3)
    c.start(3, preexec_fn=own_disk)
    direct = over_tcp(
        "PUT",
        "/v1/coflows/" + new_id(),
        {"flows": [{"from": 3, "to": 1, "path": part}]},
    )
    assert direct[1].get("code") == "source_forbidden", direct
    url = "/v1/coflows/" + new_id()
    assert as_user(USER, 1, "PUT", url, {"open": True})[0] == 200
    assert (
        as_user(
            USER,
            1,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 0, "to": 1, "path": part}]},
        )[0]
        == 200
    )
    moves = {"senders": [{"from": 0, "to": 3}]}
    if "--control" in sys.argv:
        status, body = as_user(OTHER, 1, "PUT", url + "/reroutes/0", moves, token=TOKEN)
    else:
        status, body = over_tcp("PUT", url + "/reroutes/0", moves)
    time.sleep(1)
    _, data = over_tcp("GET", url + "/flows/0/0")
finish(
    data != SECRET,
    "the reroute got HTTP %d %s, and the token then read %r"
    % (status, body.get("code", ""), data),
)
