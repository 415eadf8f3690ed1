#!/usr/bin/env python3
"""On a fast link a pair's small listed flows move as one long bundle, and the verdict lists their sums in pages.

Several such stages run at once while a receiver or a sender is killed or paused. Each must complete with its own bytes.
Then the receiver loses its disk, and those sums must prove every flow that it fetches again.
"""

import random
import re
import shutil
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish, new_id

STEWARD, RECEIVER, SENDERS = 0, 1, (2, 3)
FLOWS, AT_ONCE = 700, 3
rng = random.Random(1)
DATA = rng.randbytes(4 << 20)

Places = list[tuple[int, int]]


def run(url: str, places: Places) -> str:
    flows = [
        {
            "from": SENDERS[n // 100 % 2],
            "to": RECEIVER,
            "extents": [{"path": path, "offset": offset, "length": length}],
        }
        for n, (offset, length) in enumerate(places)
    ]
    until = time.time() + 60
    while time.time() < until:
        body = c.call(STEWARD, "PUT", url + "?wait_ms=20000", {"flows": flows})[1]
        if body.get("code") != "unavailable" and body.get("state") != "running":
            return str((body.get("failure") or body).get("code") or body["state"])
    return "running"


def is_right(url: str, places: Places) -> bool:
    request = {"flows": [{"index": 0, "count": FLOWS}]}
    frames = (
        struct.pack(">IIQ", 0, n, length) + DATA[offset : offset + length]
        for n, (offset, length) in enumerate(places)
    )
    return bool(c.call(RECEIVER, "POST", url + "/read", request)[1] == b"".join(frames))


def received() -> float:
    page = c.call(RECEIVER, "GET", "/metrics")[1].decode()
    return float(re.findall(r"(?m)^tagflow_flow_received_bytes_total (\S+)$", page)[0])


with Cluster(5) as c, ThreadPoolExecutor(AT_ONCE) as pool:
    c.boot(lambda _, text: re.sub(r"(?m)^gbps = .*", "gbps = 25.0", text))
    path, stages, ends = c.file("data", DATA), dict[str, Places](), list[str]()
    for victim in (RECEIVER, *SENDERS):
        for is_killed in (True, False):
            before, calls = received(), []
            for _ in range(AT_ONCE):
                lengths = rng.choices([0, 1, 9_000, 36_000], k=FLOWS)
                places = [(rng.randrange(len(DATA) - it), it) for it in lengths]
                stages[url := "/v1/coflows/" + new_id()] = places
                calls.append(pool.submit(run, url, places))
            while received() == before and not all(it.done() for it in calls):
                pass
            if is_killed:
                c.kill(victim)
                c.start(victim)
            else:
                c.daemons[victim].send_signal(signal.SIGSTOP)
                time.sleep(0.3)
                c.daemons[victim].send_signal(signal.SIGCONT)
            ends += [it.result() for it in calls]
    right = [sum(is_right(*stage) for stage in stages.items())]
    c.kill(RECEIVER)
    shutil.rmtree(c.home(RECEIVER) + "/data")
    c.start(RECEIVER)
    right.append(sum(is_right(*stage) for stage in stages.items()))
finish(
    set(ends) == {"complete"} and right == [len(stages)] * 2,
    f"{sorted(set(ends))}; of {len(stages)} stages, {right[0]} were right, and {right[1]} after the lost disk",
)
