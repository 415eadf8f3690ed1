#!/usr/bin/env python3
"""`tagflow check` fails if this host cannot work, and a reload refuses a change to a key that it does not apply.

Before a first start, the host's UDP port is taken, or its `api.listen`, or `storage.dir` names one directory twice. With none of those the
check must pass. A running host is then reloaded with another `key_file`, and with another `hosts_file`."""

import os
import socket
import subprocess

from rig import BINARY, Cluster, bind_below_ephemeral, finish

TENANT = '\n[[tenants]]\nname = "t"\ntoken = "0123456789abcdef0123"\n'


def configure(text):
    with open(path, "w") as out:
        out.write(text)


def check(text):
    configure(text)
    return subprocess.run(
        [BINARY, "check", "--config", path], capture_output=True, check=False
    ).returncode


def reload(text):
    configure(text)
    return c.call(0, "POST", "/v1/host/reload")[0]


with Cluster(1) as c:
    c.boot()
    path = c.home(0) + "/tagflow.toml"
    used = open(path).read()
    reloads = [
        reload(used.replace(*edit))
        for edit in [
            ("", ""),
            ('"host.key"', '"../host-0/host.key"'),
            ("../hosts.txt", "../../c/hosts.txt"),
        ]
    ]
    c.kill(0)
    new = used.replace('dir = "data"', 'dir = "new"')
    os.symlink("new", c.home(0) + "/link")
    checks = [check(new), check(new.replace('"new"', '["new", "link"]'))]
    with socket.socket() as other:
        bind_below_ephemeral(other)
        other.listen()
        checks.append(
            check(
                new.replace("[api]", '[api]\nlisten = "%s:%d"' % other.getsockname())
                + TENANT
            )
        )
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.1", int(open(c.dir + "/addresses").read().split(":")[1])))
        checks.append(check(new))
finish(
    (checks, reloads) == ([0, 1, 1, 1], [204, 400, 400]),
    "the checks exit with %s, and the reloads give %s" % (checks, reloads),
)
