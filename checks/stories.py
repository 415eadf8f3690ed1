"""What one application does with one coflow. It judges nothing, and only leaves a record."""

import contextlib
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from . import reroutes
from .client import Client, new_id
from .manifests import Manifests
from .record import RATIONED_UNDER_LOAD, Call, Json
from .sources import content, expected, flows_of

LONG_LEASE: Json = {"lease_ms": 3_600_000}
SHORT_LEASE_S = 3


def together(*steps: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(steps)) as pool:
        for future in [pool.submit(step) for step in steps]:
            future.result()


class Story:
    def __init__(self, client: Client, root: str, seed: str) -> None:
        self.client, self.id, self.rng = client, new_id(), random.Random(seed)
        self.make = Manifests(root, client.hosts, self.rng)
        self.flows: dict[int, list[Json]] = {}
        self.admitted = self.abandoned = False
        self.wait_ms = 0
        # Flows of batch 0 that a reroute took from these receivers.
        self.taken: dict[int, int] = {}
        self.terms = {"label": f"étape <{seed}>"} | self.rng.choice(
            [LONG_LEASE] * 2 + [{}]
        )

    def run(self, bulk: float, wide: float) -> None:
        """The weights are those of large and of wide coflows, against about 30 for the rest."""
        self.terms |= {"priority": self.rng.choice([0] * 8 + [-1, -3])}
        self.wait_ms = self.rng.choice([0, 0, 300])
        self.make.lasting = self.rng.choice([{}, {"final": True}])
        if self.rng.random() < 0.5:
            self.id = self.client.issue()
        plots = {
            self.bulk: bulk,
            self.wide: wide,
            self.overstated: 0.5,
            self.whole: 5,
            self.brief: 6,
            self.in_batches: 4,
            self.twice: 2,
            self.rerouted: 3,
            self.cancelled: 2,
            self.visited: 1,
            self.refused: 1,
            self.given_up: 1,
            self.changing: 1,
            self.reused: 4,
            self.leased: 0.3,
            self.rationed: 1.5 if self.client.rationed_token else 0,
        }
        self.rng.choices(list(plots), list(plots.values()))[0]()
        if self.admitted and not self.abandoned:
            together(self.wait, self.read if self.rng.random() < 0.3 else self.wait)
            self.ask_around(2)
            # Most flows are first read later, so that nothing but the verdict vouches for them.
            if self.rng.random() < 0.3:
                self.read()

    def finish(self) -> None:
        """Reads everything again, releases, and tries to bring the coflow back."""
        if self.abandoned:
            return
        self.read()
        for host, index in self.taken.items():
            request, tag = {"index": index, "offset": 0}, "former receiver"
            self.client.settle(
                Call("read", host, self.id, 0, request, tag=tag), roam=False
            )
        self.ask_around(1)
        together(lambda: self.client.ask("release", self.id), lambda: self.read(most=1))
        if self.admitted and self.rng.random() < 0.2:
            self.read(most=1)
            self.client.ask("submit", self.id, self.manifest)

    def whole(self) -> None:
        self.submit(self.make.batch())

    def bulk(self) -> None:
        self.submit(self.rng.choice([self.make.bulk, self.make.brief_bulk])())
        self.perhaps_drop()

    def wide(self) -> None:
        self.submit(self.make.wide())
        self.perhaps_drop()

    def perhaps_drop(self) -> None:
        """Ends some coflows while their flows are being queued, or their bytes wait for a disk."""
        if self.rng.random() < 0.2:
            self.drop()

    def overstated(self) -> None:
        self.submit(self.make.overstated())

    def rationed(self) -> None:
        self.client.rationed.add(self.id)
        self.terms = {"label": RATIONED_UNDER_LOAD} | LONG_LEASE
        self.submit(self.make.rationed())

    def brief(self) -> None:
        self.submit(self.make.brief())

    def changing(self) -> None:
        self.submit(self.make.changing())

    def reused(self) -> None:
        """Rewrites a source straight after the 200, if it can reach the sender's files."""
        batch = self.make.reused()
        host, path = batch["flows"][0]["from"], Path(batch["flows"][0]["path"])
        first, later = (content(host, path.name, version) for version in (0, 1))
        try:
            path.write_bytes(first)
        except FileNotFoundError:
            return self.whole()
        if is_open := self.rng.random() < 0.5:
            self.submit({"open": True})
            if self.admitted:
                self.add(0, batch)
        else:
            self.submit(batch)
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.write(later)
        if is_open and self.admitted:
            self.client.ask("seal", self.id)

    def twice(self) -> None:
        first = self.make.batch()
        second = self.rng.choice([first, self.make.batch()])
        together(lambda: self.submit(first), lambda: self.submit(second))

    def in_batches(self) -> None:
        self.submit(
            {
                "open": True,
                "estimate": {"total_bytes": 1 << 20, "bottleneck_bytes": 1 << 18},
            }
        )
        if not self.admitted:
            return
        for number in self.rng.sample(range(6), self.rng.randint(0, 3)):
            self.add(number)
        if self.rng.random() < 0.3:
            together(lambda: self.add(7), lambda: self.add(7))
        if self.rng.random() < 0.3:
            self.read()
            self.ask_around(1)
        together(lambda: self.add(8), lambda: self.client.ask("seal", self.id))
        if self.rng.random() < 0.3:
            self.add(9)

    def rerouted(self) -> None:
        """Goes on without hosts that are in trouble, and without some that are not."""
        batch, is_open = self.make.batch(), self.rng.random() < 0.5
        self.submit({"open": True} if is_open else batch)
        if is_open and self.admitted:
            added = self.client.ask("add", self.id, batch).http == 200
            self.flows[0] = flows_of(batch) * added
        flows, spares = self.flows.get(0, []), set(self.client.hosts)
        for number in range(self.rng.randint(1, 3) if flows else 0):
            status = self.client.ask(
                self.rng.choice(["watch", "status"]), self.id
            ).answer
            troubled = [trouble["host"] for trouble in status.get("troubles", [])]
            lost = self.rng.choice(
                troubled or [self.rng.choice(flows)[self.rng.choice(["from", "to"])]]
            )
            spares -= {lost}
            if not spares:
                break
            reroute = reroutes.draw(
                batch, flows, lost, self.rng.choice(sorted(spares)), self.rng
            )
            ask = partial(self.client.ask, "reroute", self.id, reroute, number)
            together(*[ask] * self.rng.choice([1, 1, 2]))
            if (answer := ask()).http != 200:
                # A failed coflow may have taken the reroute, or not.
                flows = flows if answer.code == "decided" else []
                break
            before, flows = flows, reroutes.rerouted(batch, flows, reroute)
            self.taken |= {
                a["to"]: n
                for n, (a, b) in enumerate(zip(before, flows))
                if a["to"] != b["to"]
            }
        if self.admitted:
            if flows:
                self.client.ask("flows", self.id)
            self.client.ask("seal", self.id)
            # Until the verdict, a flow may still be the one that a former sender sent.
            self.flows[0] = flows if self.wait() == "complete" else []

    def cancelled(self) -> None:
        self.whole()
        together(self.drop, self.wait, self.wait)

    def drop(self) -> None:
        time.sleep(self.rng.choice([0, 0.003, 0.01, 0.05]) * self.rng.random())
        self.client.ask(self.rng.choice(["cancel", "cancel", "release"]), self.id)

    def visited(self) -> None:
        """Another application tries each call on this one's coflow."""
        self.submit({"open": True})
        if not self.admitted:
            return
        self.add(0)
        self.visit(
            [
                "submit",
                "add",
                "seal",
                "cancel",
                "release",
                "status",
                "read",
                "read_many",
            ]
        )
        self.client.ask("seal", self.id)
        self.wait()
        self.visit(["wait", "read", "release"])

    def refused(self) -> None:
        self.submit(self.make.impossible())
        if self.admitted or self.client.ask("status", self.id).http == 200:
            self.client.ask("cancel", self.id)
        else:
            self.whole()

    def given_up(self) -> None:
        """Releases an ID while its submission is on its way, and never calls for that again."""
        host, manifest = random.choice(self.client.hosts), self.make.batch()
        submit = Call("submit", host, self.id, request=manifest, tag="given up")
        together(
            partial(self.client.once, submit, self.rng.choice([0.002, 0.3, 4.0])),
            partial(self.client.ask, "release", self.id),
        )
        self.abandoned = True

    def leased(self) -> None:
        self.submit(self.make.batch() | {"lease_ms": SHORT_LEASE_S * 1000})
        for _ in range(2):
            time.sleep(SHORT_LEASE_S * 0.7)
            self.client.ask("status", self.id)
        self.abandoned = True

    def submit(self, batch: Json) -> None:
        manifest = self.terms | batch
        host = random.choice(self.client.hosts)
        call = Call("submit", host, self.id, request=manifest, wait_ms=self.wait_ms)
        if self.client.settle(call).http == 200:
            self.admitted, self.manifest = True, manifest
            self.flows[0] = flows_of(manifest)

    def add(self, number: int, batch: Json | None = None) -> None:
        batch = batch or self.make.batch()
        if self.client.ask("add", self.id, batch, number).http == 200:
            self.flows[number] = flows_of(batch)

    def wait(self) -> str:
        while time.time() < self.client.give_up:
            call = self.client.ask("wait", self.id)
            if (state := str(call.answer.get("state"))) not in ("open", "running"):
                return state
            for holdup in call.answer.get("holdups", []):
                if holdup["cause"] == "late_source":
                    self.client.once(Call("ready", holdup["host"], self.id), 1.0)
        return "running"

    def ask_around(self, count: int) -> None:
        for host in self.rng.sample(
            self.client.hosts, min(count, len(self.client.hosts))
        ):
            self.client.settle(Call("status", host, self.id))

    def read(self, most: int | None = None) -> None:
        """Reads every flow at its receiver, or those of the first `most` receivers."""
        places: dict[int, list[list[int]]] = {}
        for number, flows in self.flows.items():
            for index, flow in enumerate(flows):
                places.setdefault(flow["to"], []).append([number, index])
        for host, asked in list(places.items())[:most]:
            if len(asked) == 1 or self.rng.random() < 0.3:
                self.read_one(host, *asked.pop(self.rng.randrange(len(asked))))
            self.rng.shuffle(asked)
            while asked:
                ranges = [{"batch": batch, "index": index} for batch, index in asked]
                request = {
                    "flows": ranges,
                    "any_order": self.rng.random() < 0.5,
                    "checksums": self.rng.random() < 0.5,
                }
                call = Call("read_many", host, self.id, request=request, asked=asked)
                # A flow that is lost ends the answer, and must not hide what became of the rest.
                read = self.fetch(call)
                if read.code != "data_lost" or "flow" not in read.answer:
                    break
                done = {(*read.answer["flow"],), *[(b, i) for b, i, _, _ in read.got]}
                asked = [place for place in asked if (*place,) not in done]

    def read_one(self, host: int, batch: int, index: int) -> None:
        flow, offset = self.flows[batch][index], 0
        if "extents" in flow and self.rng.random() < 0.3:
            offset = self.rng.randint(0, len(expected(flow)))
        request = {"index": index, "offset": offset}
        call = Call("read", host, self.id, batch, request, asked=[[batch, index]])
        first = self.fetch(call)
        if first.code == "source_changed" and offset:
            first = self.fetch(replace(call, request=request | {"digest": "any"}))
        if first.got and self.rng.random() < 0.3:
            offset += self.rng.randint(0, first.got[0][2])
            right: Json = {"crc32c": first.crcs[0]}
            wrong: Json = {"crc32c": first.crcs[0] ^ 1}
            if first.version and self.rng.random() < 0.7:
                right = {"digest": first.version}
                wrong = {"digest": f"{int(first.version, 16) ^ 1:032x}"}
            request = {"index": index, "offset": offset}
            self.fetch(replace(call, request=request | right))
            self.fetch(replace(call, request=request | wrong, tag="other version"))

    def fetch(self, read: Call) -> Call:
        """Repeats a read while a complete coflow's sender is away."""
        # A stalled reader holds the daemon's buffers while other reads and releases go on.
        if self.rng.random() < 0.03:
            read = replace(read, stall=self.rng.random())
        while (result := self.client.settle(read, roam=False)).code == "host_lost":
            state = self.client.ask("status", self.id).answer.get("state")
            if state != "complete" or time.time() > self.client.give_up:
                break
            time.sleep(0.5)
        return result

    def visit(self, ops: list[str]) -> None:
        if not self.flows.get(0):
            return
        requests: dict[str, Json] = {
            "submit": self.manifest,
            "add": self.make.batch(),
            "read": {"index": 0, "offset": 0},
            "read_many": {"flows": [{"index": 0}]},
        }
        for op in ops:
            reads = op.startswith("read")
            host = (
                self.flows[0][0]["to"] if reads else self.rng.choice(self.client.hosts)
            )
            call = Call(
                op, host, self.id, int(op == "add"), requests.get(op, {}), stranger=True
            )
            self.client.once(call, 2.0)
