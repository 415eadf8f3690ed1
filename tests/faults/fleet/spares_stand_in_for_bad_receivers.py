#!/usr/bin/env python3
"""Clients only wait while receivers die, pause, drain or have no room, and while the steward dies too. Each stage must
complete, say what has moved, and give its bytes to a plain read at the host that it named."""

import os
import random
import signal
import struct

from tagflow import Client, Receiver, Sender, Shuffle

from pool import until
from rig import Cluster, finish, new_id

SENDERS, SIZE = (0, 1), 300_000
FULL, DRAINED, PAUSED, KILLED, STEWARD, SPARES = 2, 3, 4, 5, 6, [7, 8]


def edit(host: int, text: str) -> str:
    limit = "[storage]\nmax_bytes = 40000000\n" if host == FULL else "[storage]\n"
    return text.replace("[storage]\n", limit)


def client(host: int) -> Client:
    return Client(c.home(host) + "/api.sock")


class Stage:
    """A shuffle to these hosts. With `is_late`, its last source comes only at `end`."""

    def __init__(
        self, front: int, receivers: list[int], size: int = SIZE, is_late: bool = False
    ) -> None:
        self.receivers, self.is_late, self.size = receivers, is_late, size
        self.data = [random.randbytes(size * len(receivers)) for _ in SENDERS]
        self.names = [new_id() for _ in SENDERS]
        senders = [
            Sender(
                host,
                c.file(name, data),
                index=f"{c.root}/{name}.i",
                late=is_late and host == SENDERS[-1],
            )
            for host, name, data in zip(SENDERS, self.names, self.data, strict=True)
        ]
        for name in self.names[: -1 if is_late else None]:
            self.index(name)
        hosts = [Receiver(host, size * len(SENDERS)) for host in receivers]
        self.id = client(front).new_id()
        client(front).submit(self.id, shuffles=[Shuffle(senders, hosts)], spares=SPARES)

    def index(self, name: str) -> None:
        ends = range(0, len(self.data[0]) + 1, self.size)
        os.rename(
            c.file(name + ".new", struct.pack(f">{len(ends)}Q", *ends)),
            f"{c.root}/{name}.i",
        )

    def end(self) -> set[tuple[int, str]]:
        """The hosts that have been left, and why."""
        if self.is_late:
            self.index(self.names[-1])
        moved = client(0).wait(self.id, timeout=30).moved
        assert all(it.new in SPARES for it in moved), moved
        return {(it.old, it.why) for it in moved}

    def is_read_at(self, host: int, column: int = 0) -> bool:
        for row, data in enumerate(self.data):
            path = f"/v1/coflows/{self.id}/flows/0/{row * len(self.receivers) + column}"
            if c.call(host, "GET", path)[1] != data[column * self.size :][: self.size]:
                return False
        return True

    def has_left(self, host: int) -> bool:
        status = c.call(0, "GET", f"/v1/coflows/{self.id}")[1]
        return any(it["from"] == host for it in status.get("moved", []))


with Cluster(9) as c:
    c.boot(edit)
    steps = {}

    stage = Stage(0, [FULL] * 6, size=4_000_000)
    steps["full"] = (FULL, "full") in stage.end()
    steps["read where it is full"] = all(stage.is_read_at(FULL, it) for it in range(6))

    c.call(DRAINED, "PUT", "/v1/host/drain")
    stage = Stage(0, [DRAINED, 1])
    steps["drained"] = (DRAINED, "refused") in stage.end() and stage.is_read_at(DRAINED)

    stage = Stage(0, [PAUSED, 1], is_late=True)
    c.daemons[PAUSED].send_signal(signal.SIGSTOP)
    steps["paused"] = until(lambda: stage.has_left(PAUSED), 20)
    c.daemons[PAUSED].send_signal(signal.SIGCONT)
    steps["read where it paused"] = bool(stage.end()) and stage.is_read_at(PAUSED)

    stage = Stage(STEWARD, [KILLED, 1], is_late=True)
    c.kill(KILLED)
    c.kill(STEWARD)
    steps["killed"] = (KILLED, "silent") in stage.end() and stage.is_read_at(0)

    stage = Stage(0, [KILLED, STEWARD])
    steps["long dead"] = stage.end() >= {(KILLED, "silent"), (STEWARD, "silent")}
    steps["read elsewhere"] = stage.is_read_at(1, 0) and stage.is_read_at(1, 1)
finish(all(steps.values()), str(steps))
