"""Random manifests of every documented shape, with uneven sizes and a hot receiver."""

import random
import time

from .record import Json
from .sources import (
    MAP_BYTES,
    MOST_RECEIVERS,
    POOL_BYTES,
    SMALL_BYTES,
    TIMED_BYTES,
    WIDE_RECEIVERS,
)


class Manifests:
    def __init__(self, root: str, hosts: list[int], rng: random.Random) -> None:
        self.root, self.hosts, self.rng = root, hosts, rng
        # What is declared of the sources that stay as they are.
        self.lasting: Json = {}

    def path(self, host: int, name: str) -> str:
        return f"{self.root}/h{host}/{name}"

    def ends(self) -> Json:
        return {
            "from": self.rng.choice(self.hosts),
            "to": self.rng.choice([0, 0, *self.hosts]),
        }

    def extent(self, host: int, name: str, size: int, most: int) -> Json:
        length = int(most ** self.rng.random())
        offset = self.rng.randrange(size - length)
        return {"path": self.path(host, name), "offset": offset, "length": length}

    def flow(self, most: int) -> Json:
        rng, flow = self.rng, self.ends() | self.lasting
        host, pick = flow["from"], rng.random()
        if pick < 0.12:
            return flow | {
                "path": self.path(host, rng.choice(["empty", "empty", "small"]))
            }
        if pick < 0.17:
            tail = {
                "path": self.path(host, "pool"),
                "offset": POOL_BYTES - rng.randrange(most),
            }
            return flow | {"extents": [tail]}
        if pick < 0.22:
            first = rng.randrange(MOST_RECEIVERS)
            files = [["map", f"index-{MOST_RECEIVERS}"]] * rng.randint(1, 2)
            part = {
                "first": first,
                "end": min(first + rng.randint(1, 2), MOST_RECEIVERS),
            }
            return flow | {
                "slices": {"prefix": self.path(host, ""), "files": files} | part
            }
        count = rng.choice([1, 1, 3])
        return flow | {
            "extents": [
                self.extent(host, "pool", POOL_BYTES, most) for _ in range(count)
            ]
        }

    def timed(self, kind: str) -> Json:
        flow, size = self.ends(), TIMED_BYTES[kind]
        name = f"{kind}-{int(time.time()) + self.rng.choice([0, 0, 0, 1, 2])}"
        return flow | {
            "late": True,
            "extents": [self.extent(flow["from"], name, size, size - 1)],
        }

    def shuffle(self, width: int) -> Json:
        receivers = self.rng.choices(self.hosts, k=width)
        index = f"index-{len(receivers)}"
        senders = [
            {
                "host": host,
                "path": self.path(host, "map"),
                "index": self.path(host, index),
            }
            | self.lasting
            for host in self.rng.choices(self.hosts, k=self.rng.randint(1, 4))
        ]
        return {"senders": senders, "receivers": [{"host": host} for host in receivers]}

    def batch(self) -> Json:
        """Flows whose sources stay as they are."""
        shapes = [
            (1, 12 << 20),
            (3, 4 << 20),
            (8, 1 << 20),
            (20, 1 << 16),
            (150, 1 << 12),
        ]
        count, most = self.rng.choice(shapes)
        flows = [self.flow(most) for _ in range(self.rng.randint(1, count))]
        if self.rng.random() < 0.15:
            flows.insert(0, self.timed("late"))
        width = self.rng.randint(1, MOST_RECEIVERS)
        return {
            "flows": flows,
            "shuffles": [self.shuffle(width)] if self.rng.random() < 0.25 else [],
        }

    def wide(self) -> Json:
        """Thousands of tiny flows from each sender, which it cannot queue in one go."""
        shuffle = self.shuffle(WIDE_RECEIVERS)
        shuffle["senders"] *= 3
        return {"shuffles": [shuffle]}

    def bulk(self) -> Json:
        """A few flows of about 50 MB, which keep a fast link busy."""
        flows = [self.ends() for _ in range(self.rng.randint(1, 3))]
        for flow in flows:
            path = self.path(flow["from"], "pool")
            flow["extents"] = [
                {"path": path, "offset": self.rng.randrange(POOL_BYTES)}
                for _ in range(self.rng.randint(2, 10))
            ]
        return {"flows": flows}

    def brief_bulk(self) -> Json:
        """The same, but each flow ends in a brief source, so that none can be fetched again."""
        batch, size = self.bulk(), TIMED_BYTES["brief"]
        for flow in batch["flows"]:
            name = f"brief-{int(time.time()) + 1}"
            flow["extents"].append(self.extent(flow["from"], name, size, size - 1))
            flow["late"] = True
        return batch

    def overstated(self) -> Json:
        flow = self.ends()
        short = {"path": self.path(flow["from"], "small"), "bytes": SMALL_BYTES + 1}
        return {"flows": [self.flow(1 << 16), flow | short]}

    def rationed(self) -> Json:
        """Up to half of a tenant's quota on host 0, with sizes right, understated or left out."""
        declared = self.rng.choice([{"bytes": MAP_BYTES}] * 3 + [{"bytes": 1}, {}])
        senders = self.rng.choices(self.hosts, k=self.rng.randint(1, 4))
        flows = [{"from": h, "to": 0, "path": self.path(h, "map")} for h in senders]
        return {"flows": [flow | declared for flow in flows]}

    def brief(self) -> Json:
        return {"flows": [self.timed("brief") for _ in range(self.rng.randint(1, 6))]}

    def changing(self) -> Json:
        flow = self.ends()
        return {
            "flows": [
                flow | {"path": self.path(flow["from"], "changing")},
                self.flow(1 << 16),
            ]
        }

    def reused(self) -> Json:
        """Its first flow's file has yet to be made."""
        flow, name = self.ends(), f"reused-{self.rng.getrandbits(64)}"
        flow["path"] = self.path(flow["from"], name)
        return {"flows": [flow, self.flow(1 << 20)]}

    def impossible(self) -> Json:
        """A batch whose last flow has a missing or forbidden source, or cannot fit."""
        flow = self.ends()
        absent = self.path(flow["from"], "impossible")
        troubles: list[Json] = [
            {"path": absent},
            {"path": self.root + ".outside"},
            {"path": absent, "late": True, "bytes": 1 << 44},
        ]
        return {"flows": [self.flow(1 << 20), flow | self.rng.choice(troubles)]}
