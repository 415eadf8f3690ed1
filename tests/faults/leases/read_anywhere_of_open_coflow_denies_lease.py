#!/usr/bin/env python3
"""docs/leases.md: `Tagflow-Lease` "says what the lease's end would do".

A saved batch of an open coflow with the default lease is read at a third host. The header must be `fails`. With `none`,
a client takes no hold and a stalled read does not renew.
"""

from rig import Cluster, finish

with Cluster(3) as c:
    c.boot()
    url = c.submit(0, {"open": True, "independent": True})[0]
    assert c.call(0, "PUT", url + "/batches/0/bytes", b"saved")[0] == 200
    read = c.request(2, "GET", url + "/flows/0/0?anywhere=true")
    assert read.read() == b"saved"
lease = read.getheader("Tagflow-Lease")
finish(lease == "fails", f"the read's header is {lease}")
