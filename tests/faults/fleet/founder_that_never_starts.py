#!/usr/bin/env python3
"""One of a new cluster's six machines is dead on arrival. Coflows must run once it is declared destroyed.

With --undeclared nobody declares that."""

import sys

from pool import Pool, limits
from rig import finish

with Pool(6) as c:
    start, c.start = c.start, lambda host: host < 5 and start(host)
    c.boot(limits(call_timeout_ms=10000))
    if "--undeclared" not in sys.argv:
        assert c.command(0, "hosts", "destroyed", 5, "--wait")
    flows = [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]
    answer = c.call(0, "POST", "/v1/ids")[1]
    if "id" in answer:
        url = "/v1/coflows/%s?wait_ms=5000" % answer["id"]
        answer = c.call(0, "PUT", url, {"flows": flows})[1]
finish(answer.get("state") == "complete", "a first coflow gets %s" % answer)
