"""Four processes exchange Arrow tables that they hold in memory, by Arrow Flight and by each way of using Tagflow.

The time runs from split tables until every reducer has summed its partition. The ways take turns, and
each sum is checked. This file stands alone, so that it can time an older release's package and program.
"""

import argparse
import functools
import itertools
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from multiprocessing import Pipe, get_context
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
import psutil  # type: ignore[import-untyped]
import pyarrow as pa  # type: ignore[import-untyped]
import pyarrow.compute as pc  # type: ignore[import-untyped]
import tagflow
from pyarrow import flight
from tagflow import Client, Exchange, Extent, Flow

HOSTS = THREADS = 4
ROW_BYTES = 16
WAYS = ["flight", "exchange", "streaming", "files", "keep_bytes"]


def _total(tables: Iterable[pa.Table]) -> int:
    return sum(pc.sum(table["value"]).as_py() or 0 for table in tables)


class Worker(flight.FlightServerBase):  # type: ignore[misc]
    """One host's maps, which all give the same pieces, and the reducer of its partition."""

    def __init__(self, host: int, folder: Path) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self._host, self._folder, self._client = host, folder, Client(host=host)
        self._threads = ThreadPoolExecutor(THREADS)
        self._peers: list[flight.FlightClient] = []
        self._pieces: list[pa.Table] = []
        self._maps = range(0)

    def address(self) -> str:
        return f"grpc://127.0.0.1:{self.port}"

    def connect(self, addresses: list[str]) -> None:
        self._peers = list(map(flight.connect, addresses))

    def load(self, maps: int, rows: list[int], seed: int) -> list[int]:
        """Gives what its maps add to each partition's sum."""
        random = np.random.default_rng([seed, self._host])
        self._maps = range(self._host, maps, HOSTS)
        self._pieces = [
            pa.table(
                {
                    "key": random.integers(2**62, size=n),
                    "value": random.integers(1000, size=n),
                }
            )
            for n in rows
        ]
        return [_total([piece]) * len(self._maps) for piece in self._pieces]

    def do_get(self, _: object, ticket: flight.Ticket) -> flight.RecordBatchStream:
        pieces = [self._pieces[int(ticket.ticket)]] * len(self._maps)
        return flight.RecordBatchStream(pa.concat_tables(pieces))

    def fetch(self) -> int:
        def get(peer: flight.FlightClient) -> int:
            ticket = flight.Ticket(str(self._host))
            return _total(chunk.data for chunk in peer.do_get(ticket))

        return sum(self._threads.map(get, self._peers))

    def _writes(self, shuffle: Exchange) -> Iterator[tagflow.Written]:
        own = shuffle.via(self._client)
        return self._threads.map(lambda it: own.write(it, self._pieces), self._maps)

    def write(self, shuffle: Exchange) -> list[tagflow.Written]:
        return list(self._writes(shuffle))

    def read(self, shuffle: Exchange) -> int:
        return _total([shuffle.via(self._client).read_table(self._host)])

    def stream(self, shuffle: Exchange) -> int:
        writes = self._writes(shuffle)
        total = _total(shuffle.via(self._client).stream_tables(self._host))
        list(writes)
        return total

    def by_hand(self, coflow: str, in_files: bool) -> int:
        """Each map is an independent batch, and the reducer takes each as soon as it is saved."""
        client, maps = self._client, self._maps.stop
        puts = self._threads.map(
            functools.partial(self._put, coflow, in_files), self._maps
        )
        saved = (it.batch for it in client.follow(coflow) if it.batch < maps)
        total = _total(
            pa.ipc.open_stream(client.read(coflow, self._host, batch=batch)).read_all()
            for batch in itertools.islice(saved, maps)
        )
        list(puts)
        return total

    def _put(self, coflow: str, in_files: bool, number: int) -> None:
        path, ends = f"{self._folder}/{coflow}.{number}", [0]
        with pa.OSFile(path, "wb") if in_files else pa.BufferOutputStream() as sink:
            for piece in self._pieces:
                with pa.ipc.new_stream(sink, piece.schema) as stream:
                    stream.write_table(piece)
                ends.append(sink.tell())
            if in_files:
                os.fsync(sink.fileno())
            else:
                batch = self._maps.stop + number
                path = self._client.keep_bytes(coflow, batch, sink.getvalue())
        flows = [
            Flow(self._host, to, extents=[Extent(path, start, end - start)])
            for to, (start, end) in enumerate(itertools.pairwise(ends))
        ]
        self._client.add(coflow, number, flows)


def _serve(pipe: Connection, host: int, folder: Path) -> None:
    """An executor's own threads would count in every way's time, and most in Flight's."""
    worker = Worker(host, folder)
    while True:
        method, *args = pipe.recv()
        pipe.send(method(worker, *args))


class Bed:
    def __init__(self, folder: Path, until: ExitStack) -> None:
        name = os.environ["TAGFLOW_CLUSTER"] = f"transfer-{os.getpid()}"
        cluster = [os.environ.get("TAGFLOW", "tagflow"), "cluster"]
        start = ["start", "--link-gbps", "25", "--no-fabric"]
        start += ["--root", str(folder), "--data-root", str(folder)]
        subprocess.check_output([*cluster, *start])
        until.callback(subprocess.check_output, [*cluster, "stop"])
        self._folder, self._client = folder, Client(host=0)
        #: The seconds that each step of an `Exchange` has taken.
        self.steps = defaultdict[str, list[float]](list)
        self._pipes = []
        for host in range(HOSTS):
            ours, theirs = Pipe()
            process = get_context("spawn").Process(
                target=_serve, args=(theirs, host, folder)
            )
            with theirs:
                process.start()
            until.callback(process.kill)
            self._pipes.append(ours)
        self.everyone(Worker.connect, self.everyone(Worker.address))
        self._processes = [psutil.Process(), *psutil.Process().children()] + [
            it
            for it in psutil.process_iter(["cmdline"])
            if "daemon" in (words := it.info["cmdline"] or ())
            and f"{name}/" in " ".join(words)
        ]

    def everyone(self, method: Callable[..., Any], *args: object) -> list[Any]:
        for pipe in self._pipes:
            pipe.send((method, *args))
        return [pipe.recv() for pipe in self._pipes]

    def cpu_seconds(self) -> float:
        # These are the processes' own clocks. /proc counts only in steps of 10 ms.
        return sum(time.clock_gettime(~it.pid << 3 | 2) for it in self._processes)

    @contextmanager
    def _step(self, name: str) -> Iterator[None]:
        start = time.perf_counter()
        yield
        self.steps[name].append(time.perf_counter() - start)

    @contextmanager
    def sums(self, way: str, maps: int) -> Iterator[list[int]]:
        """What follows the block is not timed."""
        client = self._client
        if way == "flight":
            yield self.everyone(Worker.fetch)
        elif way == "exchange":
            with self._step("open"):
                shuffle = Exchange(maps, HOSTS, hosts=range(HOSTS), client=client)
            with shuffle:
                with self._step("write"):
                    written = self.everyone(Worker.write, shuffle)
                with self._step("finish"):
                    shuffle.finish(itertools.chain(*written))
                with self._step("read"):
                    sums = self.everyone(Worker.read, shuffle)
                yield sums
        elif way == "streaming":
            with tagflow.StreamingExchange(
                maps, HOSTS, hosts=range(HOSTS), client=client
            ) as shuffle:
                yield self.everyone(Worker.stream, shuffle)
        else:
            coflow = client.open(client.new_id(), independent=True).id
            yield self.everyone(Worker.by_hand, coflow, way == "files")
            client.release(coflow)
            for path in self._folder.glob(f"{coflow}.*"):
                path.unlink()


def _measure(bed: Bed, megabytes: int, args: argparse.Namespace) -> None:
    maps = args.maps or (4 if megabytes < 50 else 16 if megabytes < 1000 else 32)
    runs = args.runs or (21 if megabytes < 50 else 7 if megabytes < 1000 else 3)
    shares = np.arange(1.0, HOSTS + 1) ** -args.skew
    rows = [int(it) for it in megabytes * 1e6 / ROW_BYTES / maps * shares / sum(shares)]
    wanted = list(np.sum(bed.everyone(Worker.load, maps, rows, args.seed), axis=0))
    seen = defaultdict[str, list[tuple[float, float]]](list)
    for _, way in itertools.product(range(1 + runs), args.ways):
        cpu, start = bed.cpu_seconds(), time.perf_counter()
        with bed.sums(way, maps) as sums:
            seen[way].append((time.perf_counter() - start, bed.cpu_seconds() - cpu))
        if sums != wanted:
            raise AssertionError(f"{way} has given the sums {sums}, and not {wanted}")
        # For the stores to free the bytes.
        time.sleep(0.05 + megabytes / 4000)
    for way, (_, *timed) in seen.items():
        times, cpus = 1000 * np.transpose(timed)
        print(
            f"{megabytes:5} MB {way:10} {statistics.median(times):7.1f} ms"
            f" ({min(times):.1f} to {max(times):.1f}), CPU {statistics.median(cpus):.1f} ms",
            flush=True,
        )
    if bed.steps:
        steps = (
            f"{name} {1000 * statistics.median(it[1:]):.1f}"
            for name, it in bed.steps.items()
        )
        print(f"{megabytes:5} MB exchange's steps, ms: {', '.join(steps)}")
        bed.steps.clear()


def main() -> None:
    ways = [
        it for it in WAYS if it != "streaming" or hasattr(tagflow, "StreamingExchange")
    ]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", nargs="+", type=int, default=[1, 100, 2000])
    parser.add_argument("--ways", nargs="+", choices=ways, default=ways)
    parser.add_argument("--maps", type=int, help="by default 4, 16 or 32, by size")
    parser.add_argument(
        "--runs", type=int, help="by default 21, 7 or 3, after one that is not counted"
    )
    parser.add_argument(
        "--skew",
        type=float,
        default=0,
        help="partition p's share goes with (p + 1) ** -SKEW",
    )
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        bed = Bed(Path(folder), stack)
        for megabytes in args.megabytes:
            _measure(bed, megabytes, args)


if __name__ == "__main__":
    main()
