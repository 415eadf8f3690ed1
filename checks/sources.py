"""Source files whose bytes follow from their names, so that any machine can make or check them.

Some follow the clock, which lets a client use them without reaching the sender's machine:

late-T    appears at second T.
brief-T   appears at second T, and is emptied BRIEF_S later, so that no refetch can hide a loss.
changing  is replaced every second by the next of its versions.

A client that does reach it also makes `reused-N`, and gives that other bytes straight after its call's 200.
"""

import argparse
import hashlib
import multiprocessing
import os
import random
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path

from .record import Json

POOL_BYTES = 16 << 20
MAP_BYTES = 600_000
SMALL_BYTES = 777
TIMED_BYTES = {"late": 20_000, "brief": 400_000}
BRIEF_S = 4
VERSIONS = 5
MOST_RECEIVERS = 12
WIDE_RECEIVERS = 600
# A machine that starts in mid-run makes the timed files of this many past seconds.
HISTORY_S = 600


@lru_cache(maxsize=1024)
def content(host: int, name: str, version: int = 0) -> bytes:
    rng = random.Random(f"{host}/{name}/{version}")
    kind, _, number = name.partition("-")
    if kind == "index":
        cuts = [
            rng.choice([0, rng.randrange(MAP_BYTES)]) for _ in range(int(number) - 1)
        ]
        return struct.pack(f">{int(number) + 1}Q", 0, *sorted(cuts), MAP_BYTES)
    sizes = {
        "pool": POOL_BYTES,
        "map": MAP_BYTES,
        "changing": 3_000_000,
        "reused": 1_000_000,
        "small": SMALL_BYTES,
        "empty": 0,
    }
    return rng.randbytes((sizes | TIMED_BYTES)[kind])


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def flows_of(batch: Json) -> list[Json]:
    """A batch's flows in the documented numbering. A shuffle's keep their `partition`."""
    flows = list(batch.get("flows", []))
    for shuffle in batch.get("shuffles", []):
        for sender in shuffle["senders"]:
            for r, receiver in enumerate(shuffle["receivers"]):
                flows.append(
                    sender
                    | {"from": sender["host"], "to": receiver["host"], "partition": r}
                )
    return flows


def expected(flow: Json, version: int = 0) -> bytes:
    """The bytes that docs/api.md says this flow carries."""

    def file(path: str) -> bytes:
        name = path.rpartition("/")[2]
        return content(flow["from"], name, version if name == "changing" else 0)

    def between(data: str, index: str, first: int, end: int) -> bytes:
        low, high = (
            struct.unpack_from(">Q", file(index), 8 * n)[0] for n in (first, end)
        )
        return file(data)[low:high]

    if "index" in flow:
        return between(
            flow["path"], flow["index"], flow["partition"], flow["partition"] + 1
        )
    if "slices" in flow:
        first, end = flow["slices"]["first"], flow["slices"]["end"]
        return b"".join(
            file(index)[8 * first : 8 * end + 8] + between(data, index, first, end)
            for data, index in flow["slices"]["files"]
        )
    parts = []
    for extent in flow.get("extents") or [{"path": flow["path"]}]:
        data, offset = file(extent["path"]), extent.get("offset", 0)
        parts.append(data[offset : offset + extent.get("length", len(data))])
    return b"".join(parts)


def place(path: Path, data: bytes) -> None:
    draft = path.with_name("draft")
    draft.write_bytes(data)
    draft.rename(path)


def publish(root: Path, host: int, seconds: range) -> None:
    """Brings a host's timed files up to the last of `seconds`."""
    folder, now = root / f"h{host}", seconds[-1]
    for second in seconds:
        late, brief = folder / f"late-{second}", folder / f"brief-{second}"
        if not late.exists():
            place(late, content(host, late.name))
            place(brief, content(host, brief.name) if second + BRIEF_S > now else b"")
        expired = folder / f"brief-{second - BRIEF_S}"
        if expired.exists() and expired.stat().st_size:
            os.truncate(expired, 0)
    place(folder / "changing", content(host, "changing", now % VERSIONS))


def prepare(root: Path, hosts: list[int]) -> None:
    """Makes what is missing, and leaves alone what is there."""
    now = int(time.time())
    indexes = [f"index-{n}" for n in [*range(1, MOST_RECEIVERS + 1), WIDE_RECEIVERS]]
    for host in hosts:
        folder = root / f"h{host}"
        folder.mkdir(parents=True, exist_ok=True)
        for name in ["pool", "map", "small", "empty", *indexes]:
            if not (folder / name).exists():
                place(folder / name, content(host, name))
                # Manifests call these `final`.
                with (folder / name).open("rb") as file:
                    os.fsync(file)
        publish(root, host, range(now - HISTORY_S, now + 1))
    root.with_name(root.name + ".outside").write_text("not under the root")


def follow(root: Path, hosts: list[int]) -> None:
    done = int(time.time()) - HISTORY_S
    while True:
        now = int(time.time())
        if now > done:
            for host in hosts:
                publish(root, host, range(done + 1, now + 1))
            done = now
        time.sleep(1 - time.time() % 1)


@contextmanager
def published(root: Path, hosts: list[int]) -> Iterator[Path]:
    """Makes the files, and keeps up the timed ones meanwhile."""
    prepare(root, hosts)
    publisher = multiprocessing.Process(target=follow, args=(root, hosts), daemon=True)
    publisher.start()
    try:
        yield root
    finally:
        publisher.kill()
        publisher.join()


def main() -> None:
    parser = argparse.ArgumentParser(description="Make the source files of some hosts.")
    parser.add_argument("root", type=Path)
    parser.add_argument("hosts", type=int, nargs="+")
    parser.add_argument(
        "--follow", action="store_true", help="stay, and keep up the timed files"
    )
    args = parser.parse_args()
    prepare(args.root, args.hosts)
    if args.follow:
        follow(args.root, args.hosts)


if __name__ == "__main__":
    main()
