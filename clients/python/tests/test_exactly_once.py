"""Jobs with a random step, under faults that a seed chooses. Each row must come exactly once."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from tagflow import Client, Exchange
from tagflow.arrow import split
from test_dask import client, events  # noqa: F401
from test_exchange import without
from test_hold import until

MAPS, ROWS = 12, 500


@contextmanager
def outage(cluster, draw, has_begun=lambda: True):
    """One daemon is killed within 1.5 s or once the job has begun, and is away for a moment or for longer than any task waits."""
    host, delay = draw.randint(1, 3), draw.uniform(0.2, 1.5)
    seconds = draw.choice([1, 7, 7])

    def fault():
        time.sleep(delay)
        until(has_begun)
        with without(cluster, host):
            time.sleep(seconds)

    until(lambda: len(Client().hosts(available=True)) == 4)
    with ThreadPoolExecutor() as thread:
        ended = thread.submit(fault)
        yield
        ended.result()


@pytest.mark.parametrize("seed", range(4))
def test_an_exchange_gives_each_row_once(cluster, seed):
    draw = random.Random(seed)

    def task(number):
        time.sleep(0.3)
        rows = pa.table({"id": np.arange(ROWS) + ROWS * number})
        return split(rows, np.random.default_rng().integers(0, 6, ROWS), 6)

    class Workers(ThreadPoolExecutor):
        def submit(self, attempt, shuffle, *rest):
            there = shuffle.via(Client(host=draw.randint(0, 3)))
            return super().submit(attempt, there, *rest)

    with outage(cluster, draw), Exchange(MAPS, 6) as shuffle, Workers(3) as workers:
        shuffle.run(task, workers, attempts=1, timeout=120)
        got = pa.concat_tables(map(shuffle.read_table, range(6)))
    assert sorted(got["id"].to_pylist()) == list(range(MAPS * ROWS))


@pytest.mark.parametrize(
    "seed, is_early", [*((seed, False) for seed in range(4)), (2, True), (5, True)]
)
def test_a_dask_query_gives_each_row_once(cluster, client, events, seed, is_early):  # noqa: F811
    """An early kill does not wait for a coflow, so the query may never use Tagflow."""

    def salt(frame):
        time.sleep(0.2)
        return frame.assign(salt=np.random.default_rng().integers(0, 100, len(frame)))

    rows = pd.DataFrame({"id": range(MAPS * ROWS), "salt": seed})
    drawn = dd.from_pandas(rows, MAPS).map_partitions(salt, meta=rows)
    dealt = drawn[drawn.salt < 80].shuffle("salt").map_partitions(salt, meta=rows)
    query = dd.concat([dealt.shuffle("salt"), drawn[drawn.salt >= 80]])

    def is_time():
        return is_early or any("coflow" in event for event in events())

    with outage(cluster, random.Random(seed), is_time):
        got = client.compute(query).result(120)
    assert sorted(got.id) == list(rows.id)
