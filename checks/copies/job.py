"""One coflow as its owner knows it. It records what it writes into each source, so the judge needs no file."""

import os
import random
import struct
import time
from itertools import accumulate, combinations, pairwise
from pathlib import Path

from ..client import Client
from ..record import Call, Json
from ..sources import digest

SIZES = 0, 1, 900, 4096, 9000, 65_537, 300_000, 1_200_000
SMALL_SIZES = SIZES[:6]
PARTITIONS = 6


def content(data: bytes) -> list[int | str]:
    return [len(data), digest(data)]


class Job:
    def __init__(self, client: Client, root: Path, rng: random.Random) -> None:
        self.client, self.root, self.rng = client, root, rng
        self.id = client.issue()
        self.copies = 1
        # By batch, each flow's hosts and content, and the files that they are in.
        self.batches: dict[int, list[Json]] = {}
        self.files: dict[int, list[Path]] = {}
        self.kept: set[int] = set()
        # The flows that were read before the coflow was cancelled.
        self.salvage: list[tuple[int, int]] = []
        self.held_at: int | None = None

    def ask(
        self, op: str, batch: int = 0, body: Json | None = None, **query: int
    ) -> Call:
        call = Call(op, self.any_host(), self.id, batch, body or {}, query=query)
        return self.client.settle(call)

    def any_host(self) -> int:
        return self.rng.choice(self.client.hosts)

    def note(self, op: str, batch: int, body: Json) -> None:
        now = time.time()
        entry = Call(op, -1, self.id, batch, body, start=now, end=now)
        self.client.recorder.write("call", entry)

    def declare(self, batch: int, flows: list[Json]) -> None:
        self.batches[batch] = flows
        self.note("write", batch, {"flows": flows})

    def file(self, batch: int, data: bytes) -> str:
        files = self.files.setdefault(batch, [])
        files.append(self.root / f"{self.id}-{batch}-{len(files)}")
        files[-1].write_bytes(data)
        return str(files[-1])

    def routes(self, count: int) -> list[Json]:
        hosts = self.rng.sample(self.client.hosts, self.rng.randint(1, 4))
        return [
            {"from": self.rng.choice(hosts), "to": self.rng.choice(hosts)}
            for _ in range(count)
        ]

    def write(self, batch: int, routes: list[Json]) -> Json:
        """A manifest with a file for each flow."""
        flows, written = [], []
        for route in routes:
            data = self.rng.randbytes(self.rng.choice(SIZES))
            flows.append(route | {"path": self.file(batch, data)})
            if self.rng.random() < 0.5:
                flows[-1]["bytes"] = len(data)
            written.append(route | {"content": content(data)})
        self.declare(batch, written)
        return {"flows": flows}

    def pieces(self, count: int) -> tuple[list[bytes], list[int]]:
        """Small pieces of a file, and the offsets around them."""
        sizes = self.rng.choices(SMALL_SIZES, k=count)
        return list(map(self.rng.randbytes, sizes)), [0, *accumulate(sizes)]

    def write_extents(self, batch: int) -> Json:
        """A manifest of many small flows from one file."""
        routes = self.routes(self.rng.randint(2, 60))
        pieces, offsets = self.pieces(len(routes))
        path = self.file(batch, b"".join(pieces))
        flows, written = [], []
        for route, piece, offset in zip(routes, pieces, offsets, strict=False):
            extent = {"path": path, "offset": offset, "length": len(piece)}
            flows.append(route | {"extents": [extent]})
            written.append(route | {"content": content(piece)})
        self.declare(batch, written)
        return {"flows": flows}

    def write_shuffle(self, batch: int) -> Json:
        """A manifest whose receivers each get a range of every sender's partitions."""
        receivers = [self.any_host() for _ in range(self.rng.randint(1, 3))]
        cuts = self.rng.choices(range(PARTITIONS), k=len(receivers) - 1)
        bounds = [0, *sorted(cuts), PARTITIONS]
        senders, written = [], []
        for host in self.rng.choices(self.client.hosts, k=self.rng.randint(1, 4)):
            pieces, offsets = self.pieces(PARTITIONS)
            index = struct.pack(f">{len(offsets)}Q", *offsets)
            paths = self.file(batch, b"".join(pieces)), self.file(batch, index)
            senders.append({"host": host, "path": paths[0], "index": paths[1]})
            for to, (first, end) in zip(receivers, pairwise(bounds), strict=True):
                whole = index[8 * first : 8 * end + 8] + b"".join(pieces[first:end])
                ranges = {
                    f"{a}-{b}": content(b"".join(pieces[a:b]))
                    for a, b in combinations(range(first, end + 1), 2)
                }
                flow: Json = {"from": host, "to": to, "content": content(whole)}
                written.append(flow | {"partitions": [first, end], "ranges": ranges})
        self.declare(batch, written)
        hosts = [{"host": host} for host in receivers]
        shuffle = {"senders": senders, "receivers": hosts, "partitions": bounds}
        return {"shuffles": [shuffle]}

    def spoil(self, batch: int) -> None:
        """Deletes a batch's sources, or gives them other bytes of the same length."""
        self.note("spoil", batch, {})
        for path in self.files.get(batch, []):
            if self.rng.random() < 0.5 and path.exists():
                path.write_bytes(self.rng.randbytes(path.stat().st_size))
            else:
                path.unlink(missing_ok=True)

    def reroute(self, side: str) -> None:
        """Gives all that one host sends, or receives, to another."""
        end = "from" if side == "senders" else "to"
        flows = [flow for flows in self.batches.values() for flow in flows]
        old = self.rng.choice(flows)[end]
        new = self.rng.choice([host for host in self.client.hosts if host != old])
        moves = {side: [{"from": old, "to": new}]}
        if self.ask("reroute", self.rng.getrandbits(31), moves).http == 200:
            for flow in flows:
                flow[end] = new if flow[end] == old else flow[end]

    def is_complete(self) -> bool:
        while (state := self.ask("wait").answer.get("state")) == "running":
            if time.time() > self.client.give_up:
                break
        return state == "complete"

    def follow(self, after: int) -> Json:
        refused = {"events": [], "next": after, "over": True}
        news: Json = refused | self.ask("follow", after=after).answer
        for event in news["events"]:
            batch = event["batch"]
            if event["state"] == "saved":
                self.kept.add(batch)
                self.spoil(batch)
            elif event["state"] != "lost":
                self.kept.discard(batch)
            if batch in self.batches and self.rng.random() < 0.5:
                self.read_at_receiver(batch)
            elif batch in self.batches:
                read = self.reading(self.any_host(), batch, 0, anywhere=True)
                self.client.settle(read)
        return news

    def read_at_receiver(self, batch: int) -> Call:
        index = self.rng.randrange(len(self.batches[batch]))
        host = self.batches[batch][index]["to"]
        return self.client.settle(self.reading(host, batch, index), roam=False)

    def reading(self, host: int, batch: int, index: int, **query: bool) -> Call:
        place, asked = {"index": index, "offset": 0}, [[batch, index]]
        return Call("read", host, self.id, batch, place, query=query, asked=asked)

    def read_some(self, host: int) -> None:
        """Reads a range of partitions, or else one flow, which may be of a dropped batch."""
        batch = self.rng.choice(list(self.batches))
        if "partitions" in self.batches[batch][0] and batch in self.kept:
            first, end = sorted(self.rng.sample(range(PARTITIONS + 1), 2))
            body: Json = {"first": first, "end": end, "anywhere": True}
            body |= self.rng.choice([{}, {}, {"batches": [batch]}, {"skip": 1}])
            self.read(Call("partitions", host, self.id, request=body))
        else:
            index = self.rng.randrange(len(self.batches[batch]))
            self.read(self.reading(host, batch, index, anywhere=True))

    def read_all(self, host: int, tag: str = "") -> None:
        sizes = {batch: len(self.batches[batch]) for batch in sorted(self.kept)}
        asked = [[b, index] for b, count in sizes.items() for index in range(count)]
        body = {
            "flows": [{"batch": b, "index": 0, "count": n} for b, n in sizes.items()],
            "anywhere": True,
            "any_order": self.rng.random() < 0.5,
        }
        if asked:
            call = Call("read_many", host, self.id, request=body, asked=asked, tag=tag)
            self.read(call)

    def read(self, call: Call) -> None:
        """A read with a tag stays at its host. A lost flow is asked for once more, and its coflow is given up."""
        call = self.client.settle(call, roam=not call.tag)
        is_for_good = call.answer.get("host") in self.client.gone and call.settled
        if call.code == "data_lost" or is_for_good:
            for batch, index in (
                [call.answer["flow"]] if "flow" in call.answer else call.asked[:1]
            ):
                self.client.settle(
                    self.reading(self.any_host(), batch, index, anywhere=True)
                )
            self.ask("release")

    def search(self, hosts: list[int]) -> None:
        """Asks each host for what a cancelled coflow had saved."""
        for batch, index in self.salvage:
            self.note("search", batch, {"index": index})
            for host in hosts:
                read = self.reading(host, batch, index)
                read.tag = "search"
                self.client.settle(read, roam=False)

    def hold(self) -> None:
        """Holds the lease at one host, for as long as this process runs."""
        self.held_at = self.any_host()
        call = Call("hold", self.held_at, self.id, query={"pid": os.getpid()})
        self.client.settle(call, roam=False)

    def release(self) -> None:
        self.ask("release")
        if self.held_at is not None:
            self.client.settle(Call("unhold", self.held_at, self.id), roam=False)
        for files in self.files.values():
            for path in files:
                path.unlink(missing_ok=True)
