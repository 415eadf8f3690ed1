"""Real Dask, with a worker process on each of three hosts."""

import asyncio
import errno
import importlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from decimal import Decimal

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import tagflow.dask
from tagflow import Client
from test_client import PACKAGE
from test_exact_frames import COLUMNS, check_frame, rows_of
from test_exchange import files, without
from test_hold import until

ROWS = 6000
draw = np.random.default_rng(1)
FRAME = pd.DataFrame(
    {
        "id": draw.permutation(ROWS),
        "key": draw.zipf(1.5, ROWS) % 50,
        "text": pd.array(
            [None if n % 7 == 0 else f"ü{n}" for n in range(ROWS)], "string[pyarrow]"
        ),
        "kind": pd.Categorical(draw.choice(["a", "b"], ROWS)),
        "when": pd.date_range("2020", periods=ROWS, freq="s", tz="Asia/Tokyo"),
        "maybe": pd.array([None if n < 2000 else n for n in range(ROWS)], "Int32"),
    }
)
KEYS = pd.DataFrame({"key": range(5, 60), "share": np.linspace(0, 1, 55)})


@pytest.fixture(scope="module")
def client(cluster):
    preload = {
        "preload": ["tagflow.dask"],
        "host": "127.0.0.1",
        "dashboard_address": "127.0.0.1:0",
    }
    workers = {
        host: {
            "cls": distributed.Nanny,
            "options": preload
            | {"nthreads": 2, "env": {"TAGFLOW_SOCKET": cluster.run("socket", host)}},
        }
        for host in (1, 2, 3)
    }
    scheduler = {"cls": distributed.Scheduler, "options": preload}
    with (
        # Otherwise Dask closes a worker for good that is down again 15 s after it was killed.
        dask.config.set({"distributed.deploy.lost-worker-timeout": "1h"}),
        distributed.SpecCluster(workers, scheduler) as dasks,
        distributed.Client(dasks) as client,
    ):
        yield client


def hosts(client):
    workers = list(client.cluster.scheduler.workers.values())
    return {worker.metrics["tagflow_host"] for worker in workers}


@pytest.fixture
def events(client):
    """What the plug-in has chosen since the test began."""
    until(lambda: hosts(client) == {1, 2, 3})
    before = len(client.get_events("tagflow"))
    return lambda: [event for _, event in client.get_events("tagflow")[before:]]


def join(frame):
    return frame.merge(dd.from_pandas(KEYS, 3), how="outer", broadcast=False)


QUERIES = {
    "join": join,
    "sort": lambda frame: frame.sort_values("id"),
    "index": lambda frame: frame.set_index("id"),
    "empty partitions": lambda frame: frame[frame.maybe > 2500].shuffle(
        "kind", npartitions=9
    ),
    "some partitions": lambda frame: frame.shuffle("key").partitions[[4, 1]],
}


def partitions(client, query):
    futures = distributed.futures_of(client.persist(query))
    return client.gather(sorted(futures, key=lambda future: future.key))


@pytest.mark.parametrize("name", QUERIES)
def test_each_partition_is_what_dasks_own_shuffle_gives(
    client, events, monkeypatch, name
):
    ours = partitions(client, QUERIES[name](dd.from_pandas(FRAME, 6)))
    coflows = [event["coflow"] for event in events()]
    assert coflows and all(
        Client().status(coflow).state == "complete" for coflow in coflows
    )
    until(lambda: all(Client().status(coflow).released for coflow in coflows))
    until(lambda: not any(map(files, coflows)) and not client.cluster.scheduler.tasks)
    monkeypatch.setattr("tagflow.dask._scheduler._MOST_FLOWS", 0)
    dasks = partitions(client, QUERIES[name](dd.from_pandas(FRAME, 6)))
    assert "over 0 pieces" in events()[-1]["fallback"]
    for our, their in zip(ours, dasks, strict=True):
        pd.testing.assert_frame_equal(our, their)


@pytest.mark.parametrize("falls_back", [False, True])
def test_categories_survive_and_go_once_to_each_host(client, events, falls_back):
    names = pd.Index([f"shop number {n}" for n in draw.permutation(5000)])
    kinds = {
        "shop": pd.CategoricalDtype(names),
        "rank": pd.CategoricalDtype(names, True),
    }
    given = pd.DataFrame(
        {"id": range(3000), "shop": names[:3000], "rank": names[2000:]}
    )
    given = given.astype(kinds).set_index(given.shop.astype(kinds["shop"]).rename("at"))
    go = distributed.Event()

    def hold(frame, partition_info=None):
        if falls_back and partition_info["number"] == 1:
            go.wait()
        return frame

    maps = dd.from_pandas(given, 2, sort=False).map_partitions(hold, meta=given[:0])
    query = client.persist(maps.shuffle("id", npartitions=30))
    until(events)
    coflow = events()[0]["coflow"]
    if falls_back:
        until(lambda: files(coflow))
        Client().cancel(coflow)
    go.set()
    got = partitions(client, query)
    for part in got:
        pd.testing.assert_frame_equal(part, given.iloc[part.id])
    assert sum(map(len, got)) == len(given)
    assert any("fallback" in event for event in events()) == falls_back
    if not falls_back:
        # Two maps each send two lists of categories to three hosts.
        assert Client().status(coflow).bytes < 14 * pa.array(names).nbytes + 300_000


def disturbed(client, phase, fault):
    """Runs the join, with the fault while a map or a reducer is held up."""
    reached, go = distributed.Event(), distributed.Event()

    def hold(frame, partition_info=None):
        if phase == "reduce" or partition_info["number"] == 3:
            reached.set()
            go.wait()
        return frame

    frame = dd.from_pandas(FRAME, 12)
    if phase == "map":
        query = join(frame.map_partitions(hold, meta=frame._meta))
    else:
        query = join(frame).map_partitions(hold, meta=join(frame)._meta)
    future = client.compute(query)
    assert reached.wait(60)
    with fault():
        go.set()
        got = future.result(120)
    got, wanted = (
        it.sort_values(["id", "key"], ignore_index=True)
        for it in (got, FRAME.merge(KEYS, how="outer"))
    )
    pd.testing.assert_frame_equal(got, wanted)


@pytest.mark.parametrize("phase", ["map", "reduce"])
def test_a_killed_worker_changes_no_row(client, events, phase):
    @contextmanager
    def kill():
        os.kill(client.cluster.workers[2].pid, signal.SIGKILL)
        yield

    disturbed(client, phase, kill)
    assert len([event for event in events() if "coflow" in event]) >= 2


def test_a_barrier_that_waits_for_a_dead_worker_ends_with_its_run(
    client, events, monkeypatch
):
    """Dask tries that worker for 30 s. The barrier's late error would then end the next run too."""
    scheduler = client.cluster.scheduler
    plugin, broadcast = scheduler.extensions["shuffle"], scheduler.broadcast

    async def stuck_once(*, msg, **_):
        scheduler.broadcast = broadcast
        plugin._restart_shuffle(msg["shuffle_id"], scheduler, stimulus_id="a test")
        await asyncio.sleep(5)
        raise RuntimeError("a worker left during the shuffle")

    def slow(frame):
        time.sleep(0.5)
        return frame

    monkeypatch.setattr(scheduler, "broadcast", stuck_once)
    maps = dd.from_pandas(FRAME, 1).map_partitions(slow, meta=FRAME[:0])
    worker = client.cluster.workers[1].worker_address
    future = client.compute(maps.shuffle("key", npartitions=3), workers=[worker])
    pd.testing.assert_frame_equal(future.result(60).sort_index(), FRAME)
    assert ["coflow" in event for event in events()] == [True, True]


def test_no_map_runs_again_for_a_daemon_that_is_away_from_readers(
    cluster, client, events
):
    @contextmanager
    def away():
        cluster.run("kill", 2)
        restart = threading.Timer(8, cluster.run, ["restart", 2])
        restart.start()
        try:
            yield
        finally:
            restart.join()

    disturbed(client, "reduce", away)
    assert len([event for event in events() if "coflow" in event]) == 2


def test_readers_go_on_without_a_daemon_that_stays_away(cluster, client, events):
    is_dead = distributed.Event()

    def hold_later_reads():
        """Otherwise the worker may have read all its partitions before the fault."""
        from tagflow.dask._worker import Run

        read, count = Run._read, itertools.count()

        def held(run, part):
            if next(count):
                is_dead.wait(120)
                Run._read = read
            return read(run, part)

        Run._read = held

    @contextmanager
    def away():
        with without(cluster, 2):
            is_dead.set()
            yield

    client.run(hold_later_reads, workers=[client.cluster.workers[2].worker_address])
    disturbed(client, "reduce", away)
    assert len([event for event in events() if "coflow" in event]) == 2
    assert any("fallback" in event for event in events())


def test_a_dead_daemon_changes_no_row(cluster, client, events):
    disturbed(client, "map", lambda: without(cluster, 2))
    assert any("fallback" in event for event in events())


def test_dask_shuffles_by_itself_while_a_worker_has_no_daemon(cluster, client, events):
    with without(cluster, 2):
        until(lambda: None in hosts(client))
        parts = partitions(client, dd.from_pandas(FRAME, 3).shuffle("key"))
    pd.testing.assert_frame_equal(pd.concat(parts).sort_index(), FRAME)
    [event] = events()
    assert "no daemon answers" in event["fallback"]


def test_a_daemon_that_is_cut_off_is_left_out_until_it_is_back(cluster, client, events):
    @contextmanager
    def cut():
        cluster.run("partition", 2)
        try:
            yield
            until(lambda: None in hosts(client))
        finally:
            cluster.run("heal")

    disturbed(client, "map", cut)
    assert any("fallback" in event for event in events())
    until(lambda: hosts(client) == {1, 2, 3})
    until(lambda: all(len(Client(host=n).hosts(available=True)) == 4 for n in range(4)))


def test_a_map_on_a_full_disk_has_another_shuffles_copies_freed(client, events):
    go = distributed.Event()

    def hold(frame, partition_info=None):
        if partition_info["number"] == 1:
            go.wait()
        return frame

    def fill_disk(coflow):
        """It has room again only once that coflow is released."""
        from tagflow import _files

        synced = _files._synced

        def on_full_disk(path):
            if not Client().status(coflow).released:
                raise OSError(errno.ENOSPC, "No space left on device")
            _files._synced = synced
            return synced(path)

        _files._synced = on_full_disk

    frame = dd.from_pandas(FRAME, 2)
    first = client.compute(frame.map_partitions(hold, meta=frame._meta).shuffle("key"))
    try:
        until(events)
        coflow = events()[0]["coflow"]
        until(lambda: files(coflow) and Client().status(coflow).flows_saved)
        client.run(fill_disk, coflow)
        second = client.compute(frame.shuffle("id")).result(60)
        assert Client().status(coflow).released
    finally:
        go.set()
    for got in first.result(60), second:
        pd.testing.assert_frame_equal(got.sort_index(), FRAME)


def test_an_untested_version_is_refused(monkeypatch):
    monkeypatch.setattr(distributed, "__version__", "2031.1.0")
    with pytest.raises(ImportError, match="2027.1.0, and this is 2031.1.0"):
        importlib.reload(tagflow.dask)


def test_the_example_joins_through_tagflow(cluster):
    said = subprocess.check_output(
        [sys.executable, PACKAGE / "examples/dask_join.py"],
        env=os.environ | {"PYTHONPATH": str(PACKAGE / "src")},
        text=True,
    )
    assert (
        said.count("25000") == 4
        and said.count("'coflow'") == 2
        and "fallback" not in said
    )


@pytest.mark.parametrize(
    "plain, nullable",
    [("int64", "Int64"), ("uint64", "UInt64"), ("int64", "int64[pyarrow]")],
)
def test_large_integers_keep_their_digits_beside_nulls(client, events, plain, nullable):
    def part(number):
        values = [2**60 + number, None if number else 2**60 + 9]
        return pd.DataFrame(
            {"key": 0, "n": pd.array(values, nullable if number else plain)}
        )

    parts = dd.from_map(part, range(4), meta=part(1), enforce_metadata=False)
    got = client.compute(parts.shuffle("key")).result(120)
    assert ["coflow" in event for event in events()] == [True]
    pd.testing.assert_frame_equal(got, pd.concat(map(part, range(4))))


@pytest.mark.parametrize("objects", [[None, None], [4, None]])
def test_nulls_from_objects_become_nan(client, events, objects):
    """As on stock Dask. A filter would drop the row of an <NA>."""

    def part(number):
        values = pd.Series(objects, dtype=object) if number == 2 else [3, number]
        return pd.DataFrame({"key": 0, "n": values})

    with dask.config.set({"dataframe.convert-string": False}):
        parts = dd.from_map(part, range(4), meta=part(0), enforce_metadata=False)
        got = client.compute(parts.shuffle("key")).result(120)
    assert ["coflow" in event for event in events()] == [True]
    wanted = pd.concat(part(number).astype({"n": float}) for number in range(4))
    pd.testing.assert_frame_equal(got, wanted)


@pytest.mark.parametrize("later", [2**60 + 1, Decimal("12345678901234567.89")])
def test_a_column_that_floats_would_round_is_of_objects(client, events, later):
    def part(number):
        return pd.DataFrame({"key": [0], "amount": later if number else 0.5})

    with dask.config.set({"dataframe.convert-string": False}):
        parts = dd.from_map(part, range(2), meta=part(0), enforce_metadata=False)
        [got] = filter(len, partitions(client, parts.shuffle("key")))
    assert list(got.amount) == [0.5, later]
    assert ["coflow" in event for event in events()] == [True]


def test_orders_that_contradict_fail_their_query_and_blame_no_transport(client, events):
    def part(number):
        sizes = pd.Categorical(["s"], ["s", "m"][:: 1 - 2 * number], ordered=True)
        return pd.DataFrame({"key": [0], "size": sizes})

    parts = dd.from_map(part, range(2), meta=part(0), enforce_metadata=False)
    with pytest.raises(RuntimeError) as failure:
        client.compute(parts.shuffle("key")).result(120)
    assert "column 'size' in orders that contradict" in str(failure.value.__cause__)
    assert ["coflow" in event for event in events()] == [True]


def test_columns_of_every_type_come_back_as_they_were(client, events):
    # Dask refuses these two before any shuffle.
    taken = (
        it for it in COLUMNS if not str(it.dtype).startswith(("complex", "Sparse"))
    )
    columns = {f"c{n}": rows_of(random.Random(n), it, 60) for n, it in enumerate(taken)}
    given = pd.DataFrame(columns).assign(id=range(60))
    with dask.config.set({"dataframe.convert-string": False}):
        slices = [given[first : first + 20] for first in (0, 20, 40)]
        maps = dd.from_delayed(client.scatter(slices, hash=False), meta=given[:0])
        got = partitions(client, maps.shuffle("id"))
    assert sum(map(len, got)) == len(given)
    for part in got:
        check_frame(part, given.iloc[part.id])
    assert ["coflow" in event for event in events()] == [True]
