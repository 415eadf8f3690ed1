#!/usr/bin/env python3
"""Keeps a cluster busy while an operator changes it, and prints one JSON line for each stage.

Run it on every machine of a cluster made with `tagflow init --in-place`. A stage goes from any three
hosts to two on this machine. It is read back, held, then checked and read again, so that its record
must outlast the change. The load ends when the file of hosts is empty.
"""

import argparse
import json
import random
import threading
import time
from pathlib import Path

from tagflow import Client, Extent, Flow, TagflowError, new_id

POOL = random.Random(0).randbytes(4_000_000)
MOST_FLOW_BYTES = 400_000
PATIENCE_S = 300
PRINTING = threading.Lock()


def socket_of(cluster: Path, host: int) -> Path:
    return cluster / f"host-{host}" / "api.sock"


class Stage:
    def __init__(self, plan: argparse.Namespace, hosts: list[int], local: list[int]):
        self.plan = plan
        self.id = new_id()
        self.senders = random.sample(hosts, 3)
        self.receivers = random.sample(local, 2)
        self.flows = [
            (sender, receiver, self.draw_extent())
            for sender in self.senders
            for receiver in self.receivers
        ]

    @staticmethod
    def draw_extent() -> slice:
        start = random.randrange(len(POOL) - MOST_FLOW_BYTES)
        return slice(start, start + random.randint(1, MOST_FLOW_BYTES))

    def client(self, host: int) -> Client:
        return Client(socket_of(self.plan.cluster, host), patience=PATIENCE_S)

    def manifest(self) -> list[Flow]:
        return [
            Flow(a, b, extents=[Extent(self.plan.pool, at.start, at.stop - at.start)])
            for a, b, at in self.flows
        ]

    def is_right(self) -> bool:
        return all(
            self.client(receiver).read(self.id, index) == POOL[at]
            for index, (_, receiver, at) in enumerate(self.flows)
        )

    def run(self) -> None:
        start = time.time()
        row = {"start": start, "senders": self.senders, "receivers": self.receivers}
        owner, other = map(self.client, self.receivers)
        try:
            row["step"] = "submit"
            owner.submit(self.id, self.manifest())
            row["step"] = "wait"
            owner.wait(self.id, timeout=PATIENCE_S)
            row |= {"step": "read", "seconds": time.time() - start}
            row["right"] = self.is_right()
            time.sleep(self.plan.hold)
            row["step"] = "read again"
            stands = other.status(self.id).state == "complete"
            row["right"] = self.is_right() and stands and row["right"]
            row["step"] = "release"
            owner.release(self.id)
            row["step"] = "done"
        except (TagflowError, TimeoutError) as error:
            row |= {"error": str(error), "error_at": time.time()}
        with PRINTING:
            print(json.dumps(row), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="has this machine's host-N/")
    parser.add_argument("pool", type=Path, help="the source to write, under a root")
    parser.add_argument("hosts", type=Path, help="the hosts to place work on, for now")
    parser.add_argument("--rate", type=float, default=10, help="stages a second (10)")
    parser.add_argument("--hold", type=float, default=30, help="in seconds (30)")
    plan = parser.parse_args()
    plan.pool.write_bytes(POOL)
    # Other machines' stages name this one's pool.
    time.sleep(5)
    while hosts := [int(word) for word in plan.hosts.read_text().split()]:
        local = [host for host in hosts if socket_of(plan.cluster, host).exists()]
        if len(local) >= 2:
            threading.Thread(target=Stage(plan, hosts, local).run).start()
        time.sleep(random.expovariate(plan.rate))


if __name__ == "__main__":
    main()
