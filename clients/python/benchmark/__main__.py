"""Measures each case once, and prints seconds, or MiB for `memory`. `congested` needs root."""

import argparse
import os
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from harness import network
from tagflow import Client, Flow

from . import data, with_arrow, with_dask
from .bed import WORKERS, daemons

IDLE_GBPS = 25
CONGESTED_GBPS = 1


def _peak_mib() -> float:
    return (
        int(re.findall(r"VmHWM:\s+(\d+)", Path("/proc/self/status").read_text())[0])
        / 1024
    )


def _memory(socket: str, folder: Path) -> Iterator[tuple[str, float]]:
    """How far a read of 500 MiB raises the process's resident memory."""
    client, sent = Client(socket), np.random.default_rng().bytes(500 << 20)
    with (folder / "flow").open("wb", buffering=0) as file:
        file.write(sent)
        os.fsync(file)
    coflow = client.new_id()
    client.submit(coflow, [Flow(1, 0, folder / "flow", final=True)])

    def read() -> bytes:
        return client.read(coflow, 0)

    def read_into() -> bytearray:
        client.read_into(coflow, 0, buffer := bytearray(len(sent)))
        return buffer

    for way in read, read_into:
        # This resets the peak.
        Path("/proc/self/clear_refs").write_text("5")
        before = _peak_mib()
        if way() != sent:
            raise AssertionError("the read has wrong bytes")
        yield way.__name__, _peak_mib() - before


def _measure(
    case: str, folder: Path, large: data.Data, short: data.Data, order: int
) -> Iterator[tuple[str, float]]:
    if case == "congested":
        with (
            network.capped(WORKERS + 1, CONGESTED_GBPS, 9000) as hosts,
            daemons(hosts, CONGESTED_GBPS, folder) as sockets,
        ):
            yield from with_dask.measure(case, hosts, sockets, large, short, order)
    elif case == "idle":
        hosts = network.loopback(WORKERS + 1)
        with daemons(hosts, IDLE_GBPS, folder) as sockets:
            yield from with_dask.measure(case, hosts, sockets, large, short, order)
    else:
        with daemons(network.loopback(WORKERS), IDLE_GBPS, folder) as sockets:
            if case == "arrow":
                yield from with_arrow.measure(sockets, large, short, order)
            else:
                yield from _memory(sockets[0], folder)


def main() -> None:
    cases = ["arrow", "idle", "congested", "memory"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--short-megabytes", type=int, default=40)
    parser.add_argument(
        "--seed", type=int, default=1, help="with an odd one, Tagflow goes first"
    )
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        os.environ["DASK_TEMPORARY_DIRECTORY"] = name
        large = data.generate(folder / "large", args.megabytes, 32, args.seed)
        short = data.generate(
            folder / "short", args.short_megabytes, WORKERS, args.seed
        )
        for case in args.cases:
            for what, figure in _measure(
                case, folder, large, short, -1 if args.seed % 2 else 1
            ):
                print(f"{case} {what} {figure:.2f}", flush=True)


if __name__ == "__main__":
    main()
