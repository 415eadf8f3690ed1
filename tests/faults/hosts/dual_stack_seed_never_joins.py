#!/usr/bin/env python3
"""docs/configuration.md: `seeds` are "names or addresses of the cluster's hosts ... A name may stand for many".

The hosts' name has an IPv4 and an IPv6 address, as on any dual-stack network. `tagflow init` is given that name, and chooses IPv4. A machine then has the same
name as its seed. It must join. It takes an IPv6 address for itself, since the resolver puts those first, and exits blaming the token or the firewall.
`--control` gives the name no IPv6 address. It needs root, and a network namespace of its own.
"""

import re
import sys

from pool import limits
from rig import finish
from rigs.field import Field, run, write

run("ip", "address", "add", "192.0.2.1/32", "dev", "lo")
run("ip", "address", "add", "192.0.2.2/32", "dev", "lo")
run("ip", "address", "add", "2001:db8::1/128", "dev", "lo", "nodad")
# The machine's own IPv4 address is the one on its route to the seed.
run(
    *[
        "ip",
        "route",
        "replace",
        "table",
        "local",
        "local",
        "192.0.2.1",
        "dev",
        "lo",
        "src",
        "192.0.2.2",
    ]
)
with Field(1) as c:
    six = [] if "--control" in sys.argv else ["2001:db8::1 seed.test"]
    c.names(["192.0.2.1 seed.test", *six])
    write(c.dir + "/addresses", "seed.test\n")
    c.init()
    c.edit(
        0,
        lambda it: limits(call_timeout_ms=5000)(
            0, it.replace("realtime = true", "realtime = false")
        ),
    )
    c.template = re.sub(
        r"(?m)^(host|hosts_file) = .*\n", "", open(c.home(0) + "/tagflow.toml").read()
    )
    c.start(0)
    c.joiner(
        1, f"seeds = ['seed.test']\ntoken = '{c.token()['token']}'\ntransient = true"
    )
    good = c.serves(1)
    finish(
        good, "the machine joins" if good else "the machine exits: " + c.last_words(1)
    )
