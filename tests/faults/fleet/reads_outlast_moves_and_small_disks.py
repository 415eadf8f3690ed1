#!/usr/bin/env python3
"""Plain reads that are under way when their flows are moved off the host must end with the right bytes. So must reads at a host whose
quota is a quarter of their flows."""

import struct

from holders import Stage
from pool import until
from rig import MIB, Cluster, finish

SENDERS = 24


def start_reading(host, query, any_order):
    request = {"flows": [{"index": 0, "count": SENDERS}], "any_order": any_order}
    return c.request(host, "POST", many.url + "/read" + query, request)


def is_right(body):
    flows, at = {}, 0
    while at < len(body):
        _, index, length = struct.unpack_from(">IIQ", body, at)
        flows[index], at = [body[at + 16 : at + 16 + length]], at + 16 + length
    return flows == dict(enumerate(many.parts))


with Cluster(4) as c:
    quota = '\n[[tenants]]\nname = "default"\nmax_bytes = %d\n' % (16 * MIB)
    c.boot(lambda host, text: text + quota * (host == 3))
    many = Stage(c, [0, 1] * (SENDERS // 2), [2], 1, sizes=[2 * MIB, 3 * MIB])
    one = Stage(c, [0], [2], 1, sizes=[48 * MIB])
    answers = [start_reading(2, "", it) for it in (False, True)]
    single = c.request(2, "GET", one.url + "/flows/0/0")
    c.call(2, "PUT", "/v1/host/drain?move=true")
    assert until(lambda: c.call(2, "GET", "/v1/host")[1]["unmoved_coflows"] == 0, 60)
    steps = {"many, moved": all(is_right(it.read()) for it in answers)}
    steps["one, moved"] = single.read() == one.parts[0][0]
    steps["a new read is sent on"] = many.read(2, 0) == "wrong_host"
    for any_order in False, True:
        body = start_reading(3, "?anywhere=true", any_order).read()
        steps[f"little room, any_order={any_order}"] = is_right(body)
finish(all(steps.values()), str(steps))
