#!/usr/bin/env python3
"""docs/configuration.md: a joining host's default `address` is "the address on the route to the first seed". docs/membership.md: if it starts at another address, "the cluster
follows ... If its peers have new addresses or keys too, it finds them through its seeds".

A machine joins on one subnet, and saves a flow. The cluster moves to another subnet, and the seeds' name follows. The machine must return with its flow. It exits at every start
with "there is no route to" the old address of a host in `host.contacts`, which is never written again. With `--management` it also has a default route on a second
network, and silently listens there. `--control` keeps a route to the old subnet. It needs root, and a network namespace of its own.
"""

import os
import re
import subprocess
import sys
import time

import rig
from pool import until
from rig import finish
from rigs.field import Field, run, write


def ip(line, far=False):
    run(*(["nsenter", net] if far else []), "ip", *line.split())


class Apart(Field):
    def spawn(self, h):
        command = [
            "nsenter",
            net,
            rig.BINARY,
            "daemon",
            "--config",
            self.home(h) + "/tagflow.toml",
        ]
        log, env = (
            open(self.home(h) + "/log", "a"),
            dict(os.environ, TAGFLOW_LOG="warn"),
        )
        self.daemons[h] = subprocess.Popen(command, stdout=log, stderr=log, env=env)


def number(subnet):
    for end, far in ((1, False), (2, True)):
        ip(f"address flush dev end{end}", far)
        ip(f"address add {subnet}.{end}/24 dev end{end}", far)
        ip(f"link set end{end} mtu 9000 up", far)
    c.names([f"{subnet}.1 seed.test"])


with Apart(1) as c:
    c.daemons["network"] = subprocess.Popen(["unshare", "--net", "sleep", "300"])
    path = f"/proc/{c.daemons['network'].pid}/ns/net"
    assert until(lambda: os.readlink(path) != os.readlink("/proc/self/ns/net"), 5)
    net = "--net=" + path
    ip(f"link add end1 type veth peer name end2 netns {c.daemons['network'].pid}")
    ip("link set lo up", True)
    if "--management" in sys.argv:
        for line in (
            "link add admin type veth peer name switch",
            "link set admin up",
            "link set switch up",
            "address add 203.0.113.2/24 dev admin",
            "route add default via 203.0.113.1",
        ):
            ip(line, True)
    number("192.0.2")
    write(c.dir + "/addresses", "192.0.2.1\n")
    c.init()
    c.edit(0, lambda it: it.replace("realtime = true", "realtime = false"))
    c.template = re.sub(
        r"(?m)^(host|hosts_file) = .*\n", "", open(c.home(0) + "/tagflow.toml").read()
    )
    c.start(0)
    c.joiner(
        1, f"seeds = ['seed.test']\ntoken = '{c.token()['token']}'\ntransient = true"
    )
    assert c.serves(1), c.last_words(1)
    url, data = c.save(0, 1, 1000)
    c.stop(1)
    c.stop(0)
    number("198.51.100")
    if "--control" in sys.argv:
        ip("route add 192.0.2.0/24 dev end2", True)
    listed = c.dir + "/c/hosts.txt"
    write(listed, open(listed).read().replace("192.0.2.1", "198.51.100.1"))
    c.start(0)
    time.sleep(1)
    if not c.serves(1):
        finish(False, "the machine exits: " + c.last_words(1))
    at = lambda: [
        it["address"] for it in c.call(0, "GET", "/v1/hosts")[1] if it["host"] == 1
    ]
    good = (
        until(lambda: at() == ["198.51.100.2:7400"], 30)
        and c.check(1, url, data) == "ok"
    )
    listens = re.findall(
        r"\S+:7400", subprocess.check_output(["nsenter", net, "ss", "-Hlun"], text=True)
    )
    finish(
        good,
        f"the cluster has the machine at {at()}, and it listens at {set(listens)}, with the warnings {c.info(1).get('warnings')}",
    )
