"""The same PyArrow operators over the shuffle class and over Arrow Flight."""

import functools
import json
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import dataclass, field
from multiprocessing import get_context
from typing import Any

import numpy as np
import pyarrow as pa  # type: ignore[import-untyped]
import pyarrow.parquet as pq  # type: ignore[import-untyped]
from pyarrow import flight
from tagflow import Client, Exchange, new_id
from tagflow.arrow import split

from .bed import THREADS, WORKERS
from .data import TIMES, Data, Sum, scramble, sum_of

PARTITIONS = 32
# The exchange of small pieces has so many maps, and so many partitions.
SIDE = 200
PIECE_ROWS = 1000

# In each worker: the pieces that its Flight server has, and its partitions of the answer.
_served: dict[tuple[str, int], list[pa.Table]] = {}
_answer: dict[int, pa.Table] = {}


class _Server(flight.FlightServerBase):  # type: ignore[misc]
    def do_get(
        self, _context: object, ticket: flight.Ticket
    ) -> flight.RecordBatchStream:
        name, maps, partition = json.loads(ticket.ticket)
        tables = [_served[name, number][partition] for number in maps]
        return flight.RecordBatchStream(pa.concat_tables(tables))


_server = functools.cache(lambda: _Server("grpc://127.0.0.1:0"))
_connection = functools.cache(flight.connect)


@dataclass
class Flight:
    """Pieces stay in their worker's memory. A reducer makes a call for each piece, or for each worker."""

    ports: list[int]
    by_piece: bool
    maps: int
    partitions: int
    name: str = field(default_factory=new_id)

    def write(self, number: int, pieces: list[pa.Table]) -> None:
        _served[self.name, number] = pieces

    def finish(self) -> None:
        pass

    def read_table(self, partition: int) -> pa.Table:
        tables = []
        for worker, port in enumerate(self.ports):
            maps = list(range(worker, self.maps, WORKERS))
            for asked in [[number] for number in maps] if self.by_piece else [maps]:
                ticket = flight.Ticket(json.dumps([self.name, asked, partition]))
                tables.append(
                    _connection(f"grpc://127.0.0.1:{port}").do_get(ticket).read_all()
                )
        return pa.concat_tables(tables)


Shuffle = Exchange | Flight
Opener = Callable[[int, int], AbstractContextManager[Shuffle]]


def _start(socket: str) -> int:
    os.environ["TAGFLOW_SOCKET"] = socket
    # Otherwise the join logs each of the unaligned buffers that Flight gives.
    os.environ["ACERO_ALIGNMENT_HANDLING"] = "ignore"
    pa.set_cpu_count(THREADS)
    return int(_server().port)


def _in_threads(task: Callable[[int], Any], numbers: range) -> list[Any]:
    with ThreadPoolExecutor(THREADS) as threads:
        return list(threads.map(task, numbers))


def _map(shuffle: Shuffle, query: str, paths: list[str], number: int) -> None:
    table = pq.read_table(paths[number], use_threads=False)
    if query == "join":
        keys = scramble(table["customer"].to_numpy().view(np.uint64)) % PARTITIONS
    else:
        keys = table["time"].to_numpy() // (TIMES // PARTITIONS)
    shuffle.write(number, split(table, keys, PARTITIONS))


def _reduce(shuffles: list[Shuffle], partition: int) -> None:
    orders, *customers = (shuffle.read_table(partition) for shuffle in shuffles)
    if customers:
        _answer[partition] = orders.join(customers[0], "customer", use_threads=False)
    else:
        _answer[partition] = orders.combine_chunks().sort_by("time")


def _sum(partition: int) -> Sum:
    _served.clear()
    return sum_of(_answer.pop(partition))


def _map_small(shuffle: Shuffle, number: int) -> None:
    rows = SIDE * PIECE_ROWS
    table = pa.table({"n": np.arange(number * rows, (number + 1) * rows)})
    shuffle.write(
        number, [table.slice(at, PIECE_ROWS) for at in range(0, rows, PIECE_ROWS)]
    )


def _reduce_small(shuffle: Shuffle, partition: int) -> None:
    _answer[partition] = shuffle.read_table(partition)


def _check_small(partition: int) -> None:
    _served.clear()
    starts = (np.arange(SIDE) * SIDE + partition) * PIECE_ROWS
    wanted = np.add.outer(starts, np.arange(PIECE_ROWS)).ravel()
    np.testing.assert_array_equal(np.sort(_answer.pop(partition)["n"]), wanted)


class Engine:
    """Task n runs on worker n modulo their number."""

    def __init__(self, workers: list[ProcessPoolExecutor], opener: Opener) -> None:
        self._workers, self._open = workers, opener

    def _stage(self, count: int, task: Callable[..., Any], *args: object) -> list[Any]:
        futures = [
            worker.submit(
                _in_threads,
                functools.partial(task, *args),
                range(first, count, WORKERS),
            )
            for first, worker in enumerate(self._workers)
        ]
        return [futures[n % WORKERS].result()[n // WORKERS] for n in range(count)]

    def query(self, query: str, data: Data) -> float:
        start, shuffles = time.monotonic(), []
        with ExitStack() as stack:
            for paths in (
                [data.orders, data.customers] if query == "join" else [data.orders]
            ):
                shuffles.append(stack.enter_context(self._open(len(paths), PARTITIONS)))
                self._stage(len(paths), _map, shuffles[-1], query, paths)
            for shuffle in shuffles:
                shuffle.finish()
            self._stage(PARTITIONS, _reduce, shuffles)
            took = time.monotonic() - start
        data.check(query, self._stage(PARTITIONS, _sum))
        return took

    def small_pieces(self) -> float:
        start = time.monotonic()
        with self._open(SIDE, SIDE) as shuffle:
            self._stage(SIDE, _map_small, shuffle)
            shuffle.finish()
            self._stage(SIDE, _reduce_small, shuffle)
            took = time.monotonic() - start
        self._stage(SIDE, _check_small)
        return took


def measure(
    sockets: list[str], large: Data, short: Data, order: int
) -> Iterator[tuple[str, float]]:
    with ExitStack() as stack:
        workers = [
            stack.enter_context(ProcessPoolExecutor(1, get_context("spawn")))
            for _ in sockets
        ]
        started = [
            worker.submit(_start, socket) for worker, socket in zip(workers, sockets)
        ]
        ports = [future.result() for future in started]
        engines = {
            "flight": Engine(
                workers, lambda *size: nullcontext(Flight(ports, False, *size))
            ),
            "tagflow": Engine(
                workers, functools.partial(Exchange, client=Client(sockets[0]))
            ),
        }
        for name, engine in list(engines.items())[::order]:
            engine.query("join", short)
            for query in "join", "sort":
                yield f"{query} {name}", engine.query(query, large)
            yield f"8kB {name}", engine.small_pieces()
        by_piece = Engine(
            workers, lambda *size: nullcontext(Flight(ports, True, *size))
        )
        yield "8kB flight-by-piece", by_piece.small_pieces()
