"""Runs many stories at once, then audits what is left and waits for the hosts to empty."""

import argparse
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .client import Client
from .record import Call, Recorder
from .stories import Story, together

# After the last fault is mended, everything has this long to end.
DRAIN_S = 180
HOLD_S = 10
HELD_TO_THE_END = 0.15


class Load:
    def __init__(self, client: Client, root: str, args: argparse.Namespace) -> None:
        self.client, self.root, self.args = client, root, args
        self.stories: list[Story] = []
        self.held: list[tuple[float, Story]] = []
        self.lock = threading.Lock()

    def run(self, faults: Callable[[float], None]) -> None:
        """`faults` runs beside the load, and has mended everything when it returns."""
        clients, end = self.args.clients, time.time() + self.args.seconds
        self.client.give_up = end + DRAIN_S
        together(
            partial(faults, end),
            *[partial(self.work, n, end) for n in range(clients)],
            *[partial(self.watch, host, end) for host in self.client.hosts],
        )
        self.client.give_up = time.time() + DRAIN_S
        with ThreadPoolExecutor(clients) as pool:
            list(pool.map(Story.finish, [story for _, story in self.held]))
            await_empty_hosts(self.client)
            list(pool.map(lambda story: story.ask_around(2), self.stories))

    def watch(self, host: int, end: float) -> None:
        while time.time() < end:
            self.client.once(Call("host", host, tag="queues"), 1.0)
            time.sleep(0.5)

    def work(self, number: int, end: float) -> None:
        count = 0
        while time.time() < end:
            count += 1
            story = Story(self.client, self.root, f"{self.args.seed}/{number}/{count}")
            self.stories.append(story)
            story.run(self.args.bulk, self.args.wide)
            forever = story.rng.random() < HELD_TO_THE_END
            forever &= story.id not in self.client.rationed
            with self.lock:
                until = (
                    float("inf")
                    if forever
                    else time.time() + story.rng.uniform(0, HOLD_S)
                )
                self.held.append((until, story))
            while due := self.take_due():
                due.finish()

    def take_due(self) -> Story | None:
        with self.lock:
            now = time.time()
            for place, (until, _) in enumerate(self.held):
                if until < now:
                    return self.held.pop(place)[1]
        return None


def await_empty_hosts(client: Client) -> None:
    deadline = time.time() + 90
    for host in client.hosts:
        while True:
            answer = client.once(Call("host", host, tag="end")).answer
            if answer.get("live_coflows") == answer.get("stored_bytes") == 0:
                break
            if time.time() > deadline:
                break
            time.sleep(1)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--bulk",
        type=float,
        default=0,
        help="coflows of about 100 MB, for each 30 others",
    )
    parser.add_argument(
        "--wide", type=float, default=0, help="the same, of up to 7,200 flows"
    )
    parser.add_argument(
        "--lease", type=float, default=10, help="the hosts' limits.lease_ms, in seconds"
    )
    parser.add_argument(
        "--retention", type=float, default=3600, help="and their limits.retention_ms"
    )


def note_limits(recorder: Recorder, args: argparse.Namespace) -> dict[str, int]:
    """Tells the judge the hosts' times, and returns them as keys of `limits`."""
    times = {"lease": args.lease, "retention": args.retention}
    for name, seconds in times.items():
        recorder.write(name, seconds)
    return {f"{name}_ms": int(seconds * 1000) for name, seconds in times.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description="Load a running cluster, and record every call."
    )
    parser.add_argument(
        "apis", nargs="+", help="each host's socket path or HOST:PORT, in order"
    )
    parser.add_argument(
        "--root", required=True, help="where checks.sources runs on every host"
    )
    parser.add_argument("--record", type=Path, required=True)
    add_arguments(parser)
    args = parser.parse_args()
    client = Client(
        args.apis, Recorder(args.record), os.environ.get("TAGFLOW_TOKEN", "")
    )
    note_limits(client.recorder, args)
    Load(client, args.root, args).run(lambda _: None)


if __name__ == "__main__":
    main()
