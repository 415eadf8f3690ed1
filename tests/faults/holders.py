"""Shuffles whose flows are read wherever they are held."""

import os
import random
import struct

from rig import Cluster, new_id


class Stage:
    """A complete shuffle of uneven flows, whose sources have been deleted."""

    def __init__(
        self, c, senders, receivers, copies, sizes=(0, 900, 64_000, 2_000_000)
    ):
        self.c, self.width = c, len(receivers)
        self.parts = [
            [random.randbytes(random.choice(sizes)) for _ in receivers] for _ in senders
        ]
        entries = []
        for host, parts in zip(senders, self.parts, strict=True):
            ends = [sum(map(len, parts[:n])) for n in range(len(parts) + 1)]
            index = c.file(new_id(), struct.pack(">%dQ" % len(ends), *ends))
            path = c.file(new_id(), b"".join(parts))
            entries.append({"host": host, "path": path, "index": index})
        shuffle = {"senders": entries, "receivers": [{"host": it} for it in receivers]}
        self.url = "/v1/coflows/" + c.call(senders[0], "POST", "/v1/ids")[1]["id"]
        manifest = {"shuffles": [shuffle], "copies": copies}
        status = c.call(senders[0], "PUT", self.url + "?wait_ms=50000", manifest)[1]
        assert status.get("state") == "complete", status
        for entry in entries:
            os.unlink(entry["path"])

    def holders(self):
        """For each receiver, the hosts that have all its flows."""
        body = self.c.call(min(self.c.daemons), "GET", self.url + "/flows")[1]
        return [
            [it["host"] for it in lot["holders"] if it["state"] == "whole"]
            for lot in body.get("receivers", [{"holders": []}])
        ]

    def at_risk(self):
        return self.c.call(min(self.c.daemons), "GET", self.url)[1].get("at_risk", [])

    def read(self, host, column):
        """One receiver's flows at this host: `ok`, `wrong bytes`, or an error's code."""
        for row, parts in enumerate(self.parts):
            path = "%s/flows/0/%d" % (self.url, row * self.width + column)
            body = self.c.call(host, "GET", path)[1]
            if body != parts[column]:
                return body["code"] if isinstance(body, dict) else "wrong bytes"
        return "ok"

    def read_all(self, host):
        """All the flows in one call, wherever they are held."""
        flows = [part for parts in self.parts for part in parts]
        request = {"flows": [{"index": 0, "count": len(flows)}]}
        body = self.c.call(host, "POST", self.url + "/read?anywhere=true", request)[1]
        framed = (
            struct.pack(">IIQ", 0, at, len(it)) + it for at, it in enumerate(flows)
        )
        return "ok" if body == b"".join(framed) else str(body)[-200:]

    def readable(self):
        """For each receiver, the running hosts that serve its flows. Any other must say `wrong_host`."""
        found = []
        for column in range(self.width):
            reads = {host: self.read(host, column) for host in sorted(self.c.daemons)}
            assert set(reads.values()) <= {"ok", "wrong_host"}, reads
            found.append([host for host, it in reads.items() if it == "ok"])
        return found


def racked(hosts, racks):
    """Host h is in rack h % racks. A silent holder is replaced after 2 s."""
    c = Cluster(hosts)
    c.boot(
        edit=lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        ),
        label=lambda host: " rack=r%d" % (host % racks),
    )
    return c
