"""The clients. They record what they write into each source, and delete or rewrite it as soon as they may."""

import random
import threading
import time
from pathlib import Path

from ..client import Client
from ..record import Call, Json
from ..sources import digest

SIZES = 0, 1, 900, 4096, 9000, 65_537, 300_000, 1_200_000
SHELF = 24


class Job:
    """One coflow, as its owner knows it."""

    def __init__(self, client: Client, root: Path, rng: random.Random) -> None:
        self.client, self.root, self.rng = client, root, rng
        self.id = client.issue()
        self.copies = 1
        self.batches: dict[int, list[Json]] = {}
        self.kept: set[int] = set()

    def ask(
        self, op: str, batch: int = 0, body: Json | None = None, **query: int
    ) -> Call:
        host = self.rng.choice(self.client.hosts)
        call = Call(op, host, self.id, batch, body or {}, query=query)
        return self.client.settle(call)

    def note(self, op: str, batch: int, body: Json) -> None:
        now = time.time()
        entry = Call(op, -1, self.id, batch, body, start=now, end=now)
        self.client.recorder.write("call", entry)

    def write(self, batch: int, count: int) -> list[Json]:
        flows: list[Json] = []
        written = []
        hosts = self.rng.sample(self.client.hosts, self.rng.randint(1, 4))
        for index in range(count):
            data = self.rng.randbytes(self.rng.choice(SIZES))
            path = self.root / f"{self.id}-{batch}-{index}"
            path.write_bytes(data)
            sender, receiver = self.rng.choices(hosts, k=2)
            flows.append({"from": sender, "to": receiver, "path": str(path)})
            if self.rng.random() < 0.5:
                flows[-1]["bytes"] = len(data)
            written.append({"to": receiver, "content": [len(data), digest(data)]})
        self.batches[batch] = flows
        self.note("write", batch, {"flows": written})
        return flows

    def spoil(self, batch: int) -> None:
        """Deletes a batch's sources, or gives them other bytes of the same length."""
        self.note("spoil", batch, {})
        for flow in self.batches[batch]:
            path = Path(flow["path"])
            if self.rng.random() < 0.5:
                path.write_bytes(self.rng.randbytes(path.stat().st_size))
            else:
                path.unlink()

    def is_complete(self) -> bool:
        while (state := self.ask("wait").answer.get("state")) == "running":
            if time.time() > self.client.give_up:
                break
        return state == "complete"

    def run_whole(self, copies: int) -> bool:
        self.copies = copies
        flows = self.write(0, self.rng.randint(1, 12))
        self.ask("submit", 0, {"flows": flows, "copies": copies})
        if not self.is_complete():
            return False
        if copies == 2 or self.rng.random() < 0.6:
            self.spoil(0)
        self.kept.add(0)
        return True

    def run_independent(self) -> bool:
        if self.ask("submit", 0, {"open": True, "independent": True}).http != 200:
            return False
        news: Json = {"next": 0}
        for batch in range(self.rng.randint(2, 10)):
            flows = self.write(batch, self.rng.randint(1, 4))
            if self.rng.random() < 0.1:
                self.note("omit", batch, {})
                Path(flows[0]["path"]).unlink()
            self.ask("add", batch, {"flows": flows}, task=batch // 2)
            if self.rng.random() < 0.3:
                self.read_at_receiver(batch)
            if self.rng.random() < 0.15:
                self.ask("withdraw", self.rng.randint(0, batch + 1))
            if batch % 2 and self.rng.random() < 0.7:
                news = self.follow(news["next"])
        self.ask("seal")
        while not news.get("over") and time.time() < self.client.give_up:
            news = self.follow(news["next"])
        self.ask("follow", after=0)
        return self.is_complete()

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
            if batch in self.batches:
                self.read_at_receiver(batch)
        return news

    def read_at_receiver(self, batch: int) -> None:
        index = self.rng.randrange(len(self.batches[batch]))
        host = self.batches[batch][index]["to"]
        self.client.settle(self.reading(host, batch, index), roam=False)

    def reading(self, host: int, batch: int, index: int, **query: bool) -> Call:
        place, asked = {"index": index, "offset": 0}, [[batch, index]]
        return Call("read", host, self.id, batch, place, query=query, asked=asked)

    def read_one(self, host: int) -> None:
        """It may be of a dropped batch."""
        batch = self.rng.choice(list(self.batches))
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
        """A read with a tag stays at its host. A coflow that has lost a flow is given up."""
        if self.client.settle(call, roam=not call.tag).code == "data_lost":
            self.ask("release")

    def release(self) -> None:
        self.ask("release")
        for flows in self.batches.values():
            for flow in flows:
                Path(flow["path"]).unlink(missing_ok=True)


class Work:
    """Complete coflows go on a shelf, where they are read. Half of its places never change hands."""

    def __init__(self, client: Client, root: Path) -> None:
        self.client, self.root = client, root
        self.over, self.lock = threading.Event(), threading.Lock()
        self.shelf: list[Job] = []
        self.unreleased: set[Job] = set()

    def run(self, rng: random.Random) -> None:
        while not self.over.wait(rng.uniform(0, 0.1)):
            job = Job(self.client, self.root, random.Random(rng.random()))
            self.unreleased.add(job)
            copies = rng.choice([None, None, 1, 2, 2])
            is_complete = job.run_whole(copies) if copies else job.run_independent()
            if is_complete:
                job.read_all(rng.choice(self.client.hosts))
            if spare := self.shelve(job, rng) if is_complete else job:
                spare.release()
                self.unreleased.remove(spare)
            if self.shelf:
                read = rng.choice([Job.read_all, Job.read_one])
                read(rng.choice(self.shelf), rng.choice(self.client.hosts))

    def shelve(self, job: Job, rng: random.Random) -> Job | None:
        """Returns the job whose place it takes."""
        with self.lock:
            if len(self.shelf) < SHELF:
                self.shelf.append(job)
                return None
            place = rng.randrange(SHELF // 2, SHELF)
            self.shelf[place], job = job, self.shelf[place]
            return job
