#!/usr/bin/env python3
"""A sender survives the cancelling of a flow whose bundle has had only the first datagram of its acknowledgement.

Promise: P5, and testing.md: "no assertion may rest on what a peer or a client says".

Steps: at 25 Gbps, the default, host 0 sends 120 small flows to host 1 as one bundle. Host 1 is cut off from it just after the first
of the two datagrams with their digests. The owner reroutes host 1 to host 2, as lost-hosts.md says (or with `withdraw`, withdraws the batch).
Expected: the coflow completes. With --control nothing is cut.
"""

import os
import re
import subprocess
import sys
import time

from addressed import Site, heal
from rig import finish

with Site(4) as c:
    c.found(lambda h, t: re.sub(r"(?m)^gbps = .*", "gbps = 25", t))
    assert c.settled()
    c.save(0, 1, 1000)
    withdraw = "withdraw" in sys.argv
    data = os.urandom(12_000)
    path = c.file("a", data)
    flows = [
        {
            "from": 0,
            "to": 1,
            "extents": [{"path": path, "offset": 100 * i, "length": 100}],
        }
        for i in range(120)
    ]
    url = c.submit(3, {"open": True, "independent": withdraw})[0]
    if "--control" not in sys.argv:
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input="""table ip cut {
            set gone { type ipv4_addr; flags dynamic; }
            chain in { type filter hook input priority 0;
                ip saddr @gone drop
                ip saddr 127.0.1.2 ip daddr 127.0.1.1 udp length > 1000 add @gone { ip saddr }
            }
        }\n""",
        )
    assert c.call(3, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    time.sleep(1)
    if withdraw:
        c.call(3, "DELETE", url + "/batches/0")
    else:
        c.call(3, "PUT", url + "/reroutes/0", {"receivers": [{"from": 1, "to": 2}]})
    time.sleep(1)
    heal()
    c.call(3, "POST", url + "/seal")
    outcome = c.outcome(3, url, 5)
    status = c.daemons[0].poll()
    print(f"the coflow is {outcome}, and the sender's exit status is {status}")
finish(outcome == "complete" and status is None, f"the coflow is {outcome}")
