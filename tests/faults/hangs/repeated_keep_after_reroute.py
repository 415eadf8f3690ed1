#!/usr/bin/env python3
"""A `keep` that is repeated after its host has been rerouted gets the first call's answer.

Promise (batches.md): the call may be repeated at the same host. "It gives `conflict` if a file is still there, and has
other bytes than were kept."

Steps: host 1 keeps two files and some bytes. Its flows are rerouted to host 2. Both calls are repeated at host 1, before
and after the verdict. Then a file is changed, and its call is repeated again. No fault.

Expected: the same answers, and then `conflict`.
Came: `wrong_host`, which names a host where the call is a `conflict`.
"""

from rig import Cluster, finish
from streams import Stream

with Cluster(3) as c:
    c.boot()
    s, files = Stream(c), {"paths": [c.file("a", b"one"), c.file("b", b"two")]}
    calls = [("/batches/0/files", files), ("/batches/1/bytes", b"three")]
    keep = lambda: [s.call("PUT", path, body, host=1) for path, body in calls]
    first = keep()
    assert all(isinstance(it, dict) for it in first), first
    moved = s.call("PUT", "/reroutes/0", {"receivers": [{"from": 1, "to": 2}]})
    assert isinstance(moved, dict), moved
    assert s.read(2, 1) == b"three"
    repeats = [keep()]
    assert s.finish() == "complete"
    repeats.append(keep())
    c.file("b", b"TWO")
    changed = keep()[0]
finish(
    repeats == [first, first] and changed == "conflict",
    f"the repeats gave {repeats}, and one with a changed file {changed}",
)
