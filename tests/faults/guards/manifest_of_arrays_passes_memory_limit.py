#!/usr/bin/env python3
"""One request must not take a daemon past its memory, however its JSON is written.

The parser takes `[0,1]` for a flow or a move, and the check of a body's memory counts only `{`.
With --control the same entries are objects.
"""

from rig import MIB, Cluster, finish, new_id
from rigs.stress import mib
from rigs.tenants import CONTROL, B, code, with_tenants

# docs/operating.md allows 1 GiB, and about 1.25 GiB at several limits at once.
ALLOWED_MIB = 1280
ENTRY = b'{"from":0,"to":1}' if CONTROL else b"[0,1]"

peaks = []
for path, field in [("", b"flows"), ("/reroutes/0", b"senders")]:
    with Cluster(1) as cluster:
        cluster.boot(with_tenants)
        entries = (ENTRY + b",") * (63 * MIB // (len(ENTRY) + 1)) + ENTRY
        body = b'{"%s":[%s]}' % (field, entries)
        url = "/v1/coflows/" + new_id() + path
        answer = cluster.call(0, "PUT", url, body, token=B)
        if cluster.daemons[0].poll() is not None:
            finish(False, f"one body of {field.decode()} ended the daemon")
        assert answer[0] in (400, 413), answer
        peaks.append(mib(cluster, 0, "VmHWM"))
        print(f"{field.decode()}: {code(answer)}, with a peak of {peaks[-1]} MiB")
finish(max(peaks) <= ALLOWED_MIB, f"one refused body took {max(peaks)} MiB")
