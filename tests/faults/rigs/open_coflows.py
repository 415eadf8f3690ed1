"""Open coflows with one saved flow, among transient hosts."""

import os
import sys

from rig import new_id

CONTROL = "--control" in sys.argv


def found(c, transient, timeout_ms=60_000):
    """Founds a Site, and has these transient hosts join it."""
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", f"host_timeout_ms = {timeout_ms}"
        )
    )
    for host in transient:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    assert c.settled()


def open_with_flow(c, at, sender, receiver, size=200_000):
    """An open coflow with one saved flow. Returns its URL, and the flow's bytes and source."""
    data = os.urandom(size)
    path = c.file(new_id(), data)
    url = "/v1/coflows/" + c.call(at, "POST", "/v1/ids")[1]["id"]
    assert c.call(at, "PUT", url, {"open": True})[0] == 200
    flows = [{"from": sender, "to": receiver, "path": path}]
    assert c.call(at, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert c.check(receiver, url, data) == "ok"
    return url, data, path


def holders(c, at, url):
    """The state of each holder of a coflow."""
    body = c.call(at, "GET", url + "/flows")[1]
    return {
        it["host"]: it["state"]
        for host in body.get("receivers", [])
        for lot in host.get("lots", [host])
        for it in lot.get("holders", [])
    }


def read(c, host, url, data, query="", batch=0, timeout=10):
    """`ok`, `wrong bytes`, or an error's code."""
    body = c.call(host, "GET", f"{url}/flows/{batch}/0{query}", timeout=timeout)[1]
    if isinstance(body, dict):
        return body["code"]
    return "ok" if body == data else "wrong bytes"


def flip(c, host, data):
    """Flips one bit of this flow in the host's store."""
    for path in c.segments("data", host):
        with open(path, "r+b") as segment:
            if (at := segment.read().find(data[5000:5016])) >= 0:
                os.pwrite(segment.fileno(), bytes([data[5000] ^ 1]), at)
                return os.fsync(segment)
    raise AssertionError("the flow is not in the store")
