#!/usr/bin/env python3
"""A receiver leaves an open exchange in good order. Then a host that mapped and receives dies, and its map is run again."""

import os
import sys

from addressed import Site
from rig import finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Exchange, MapsLostError, TagflowError


def write(number, host):
    """Each attempt gives other rows."""
    return shuffle.via(Client(c.home(host) + "/api.sock")).write(
        number, [os.urandom(99)] * 2
    )


with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 12000"
        )
    )
    for host in 3, 4:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    shuffle = Exchange(2, 2, hosts=[3, 4], client=Client(c.home(0) + "/api.sock"))
    written = {0: write(0, 3)}
    assert c.command(4, "leave", seconds=30)
    c.kill(4)
    c.kill(3)
    written[1] = write(1, 1)
    try:
        while True:
            try:
                print(shuffle.finish(written.values(), timeout=60).state)
                break
            except MapsLostError as lost:
                written |= {number: write(number, 1) for number in lost.maps}
        got = shuffle.read(0) == shuffle.read(1)
    except TagflowError as error:
        got = repr(error)
finish(got is True, f"the shuffle gives {got}")
