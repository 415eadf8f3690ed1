"""The same Dask queries with the plug-in and without."""

# mypy: allow-untyped-calls

import os
import pickle
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any

import dask.dataframe as dd
import distributed
import pyarrow as pa  # type: ignore[import-untyped]
from harness.network import Host

from .bed import THREADS
from .data import Data, Sum, sum_of

# Under Python 3.11, two threads that plan queries can deadlock in Dask's cached properties.
_PLANNING = threading.Lock()


@contextmanager
def _cluster(
    hosts: list[Host], sockets: list[str], name: str
) -> Iterator[distributed.Client]:
    """The first host has this process and the scheduler. Each other host has a worker."""
    preload = ["--preload", "tagflow.dask"] if name == "tagflow" else []
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        found = f"{folder}/scheduler.json"
        for host, socket in zip(hosts, sockets, strict=True):
            worker = f"worker --nthreads {THREADS} --no-nanny --memory-limit 0"
            words = "scheduler --port 0" if host == hosts[0] else worker
            words += f" --host {host.address} --no-dashboard --dashboard-address {host.address}:0"
            dask = [*host.enter, sys.executable, "-m", "dask", *words.split()]
            process = subprocess.Popen(
                [*dask, *preload, "--scheduler-file", found],
                env=os.environ | {"TAGFLOW_SOCKET": socket},
                stderr=subprocess.DEVNULL,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
        client = distributed.Client(scheduler_file=found, set_as_default=False)
        stack.callback(client.close)
        client.wait_for_workers(len(hosts) - 1, timeout=120)
        yield client
        events = [event for _, event in client.get_events("tagflow")]
        if bool(events) != bool(preload) or any(
            "fallback" in event for event in events
        ):
            raise AssertionError(f"{name} did not carry every shuffle: {events}")


def _sum(frame: Any) -> Sum:
    return sum_of(pa.Table.from_pandas(frame, preserve_index=False))


def _query(client: distributed.Client, query: str, data: Data) -> tuple[float, float]:
    """When it began, and when its answer was in the workers' memory."""
    with _PLANNING, client.as_current():
        start = time.monotonic()
        # The token keeps Dask from using anything of an earlier query.
        orders, customers = (
            dd.read_parquet(paths).map_partitions(
                lambda frame, _: frame, uuid.uuid4().hex
            )
            for paths in (data.orders, data.customers)
        )
        if query == "join":
            frame = orders.merge(
                customers, on="customer", broadcast=False, shuffle_method="p2p"
            )
        else:
            frame = orders.sort_values("time", shuffle_method="p2p")
        parts = sorted(
            distributed.futures_of(client.persist(frame)), key=lambda part: part.key
        )
    with client.as_current():
        distributed.wait(parts)
        end = time.monotonic()
        data.check(query, client.gather(client.map(_sum, parts)))
    return start, end


def _idle(
    hosts: list[Host], sockets: list[str], name: str, large: Data, short: Data
) -> Iterator[tuple[str, float]]:
    with _cluster(hosts, sockets, name) as client:
        _query(client, "join", short)
        for query in "join", "sort":
            start, end = _query(client, query, large)
            yield f"{query} {name}", end - start


def _congested(
    hosts: list[Host], sockets: list[str], name: str, large: Data, short: Data
) -> Iterator[tuple[str, float]]:
    """Short joins follow each other beside a large one, in its Dask cluster or in another on the same hosts."""
    with (
        _cluster(hosts, sockets, name) as first,
        _cluster(hosts, sockets, name) as second,
    ):
        for client in first, second, second:
            start, end = _query(client, "join", short)
        yield f"alone short {name}", end - start
        for where, client in ("apart", second), ("together", first):
            with ThreadPoolExecutor(1) as thread:
                future, spans = thread.submit(_query, first, "join", large), []
                while not future.done():
                    spans.append(_query(client, "join", short))
            began, ended = future.result()
            yield (
                f"{where} short {name}",
                statistics.fmean(end - start for start, end in spans if start < ended),
            )
            yield f"{where} large {name}", ended - began


def measure(
    case: str,
    hosts: list[Host],
    sockets: list[str],
    large: Data,
    short: Data,
    order: int,
) -> Iterator[tuple[str, float]]:
    for name in ["p2p", "tagflow"][::order]:
        command = [*hosts[0].enter, sys.executable, "-m", __name__]
        given = pickle.dumps((case, hosts, sockets, name, large, short))
        yield from pickle.loads(subprocess.check_output(command, input=given))


if __name__ == "__main__":
    case, *arguments = pickle.load(sys.stdin.buffer)
    pickle.dump(
        list({"idle": _idle, "congested": _congested}[case](*arguments)),
        sys.stdout.buffer,
    )
