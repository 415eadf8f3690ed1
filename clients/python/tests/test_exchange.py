"""The shuffle class, on real daemons."""

import io
import os
import pickle
import random
import re
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from conftest import PROGRAM
from tagflow import Client, Exchange, MapsLostError, Move, ReleasedError, _ipc, _spool
from tagflow.arrow import split
from test_client import PACKAGE
from test_hold import until


def pieces(number, attempt=0):
    return [
        random.Random(f"{number} {p} {attempt}").randbytes(3000 * p) for p in range(4)
    ]


def check(shuffle, *outputs):
    for partition in range(4):
        assert shuffle.read(partition, timeout=90) == [
            out[partition] for out in outputs
        ]


def files(coflow):
    return list(Path(Client().host()["roots"][0]).glob(f"tagflow.{coflow}.*/*"))


@contextmanager
def without(cluster, host):
    cluster.run("kill", host)
    try:
        yield
    finally:
        cluster.run("restart", host)
        until(lambda: host in Client().hosts(available=True))


def test_the_pages_programs_run_as_written(cluster):
    example = (PACKAGE / "examples/shuffle.py").read_text()
    page, second = re.findall(
        "```python\n(.*?)```", (PACKAGE / "README.md").read_text(), re.DOTALL
    )
    assert re.sub("  # type:.*", "", example).endswith(page)
    env = os.environ | {"PYTHONPATH": str(PACKAGE / "src")}
    said = subprocess.check_output([sys.executable, "-c", page], env=env, text=True)
    assert said.count("200000 sales to 250 customers") == 4
    assert (
        subprocess.check_output([sys.executable, "-c", second], env=env) == b"b'rows'\n"
    )


def test_processes_write_and_the_release_leaves_nothing(cluster):
    with Exchange(5, 4) as shuffle:
        with ProcessPoolExecutor(2, get_context("spawn")) as pool:
            shuffle.run(pieces, pool)
        check(pickle.loads(pickle.dumps(shuffle)), *map(pieces, range(5)))
        assert len(files(shuffle.coflow)) == 10
    assert not files(shuffle.coflow)
    with pytest.raises(ReleasedError):
        until(lambda: not shuffle.read(1))


def test_tables_keep_their_rows_and_order(cluster):
    table = pa.table(
        {"n": np.arange(1000), "text": [str(n) if n % 3 else None for n in range(1000)]}
    )
    keys = np.random.default_rng(1).integers(0, 3, 1000)
    with Exchange(np.int64(3), 4) as shuffle:
        shuffle.write(2, {})
        shuffle.write(1, split(table[600:], keys[600:], 4))
        shuffle.write(0, split(table[:600], keys[:600], 4))
        shuffle.finish()
        for partition in np.arange(4):
            assert shuffle.read_table(partition) == table.filter(keys == partition)


def test_rows_with_no_columns_are_counted(cluster):
    rows = pa.table({"n": np.arange(7)}).select([])
    with Exchange(2, 2) as shuffle:
        shuffle.run(lambda _: [rows, rows])
        assert len(shuffle.read_table(1)) == 14


def test_small_and_large_pieces_of_any_type_are_joined(cluster):
    def table(number, rows):
        words = pa.array([f"{number}-{n % 3}" for n in range(rows)], pa.string())
        coded = words.dictionary_encode()
        nested = pa.ListArray.from_arrays(np.arange(rows + 1), coded)
        return [
            pa.concat_tables([pa.table({"x": it})] * 2)[1:]
            for it in (words, coded, nested)
        ]

    outputs = [
        table(n, rows) for n, rows in enumerate([5, 7, 0, 3, 30_000, 4, 5000, 2])
    ]
    with Exchange(len(outputs), 3) as shuffle:
        shuffle.run(outputs.__getitem__)
        for partition, sent in enumerate(zip(*outputs)):
            assert (
                shuffle.read_table(partition).to_pydict()
                == pa.concat_tables(sent).to_pydict()
            )


def test_nothing_that_would_lose_rows_is_taken(cluster):
    table = pa.table({"n": [1, 2]})
    for keys in [0], [0, 4], [-1, 0], [0.5, 1], pa.array([0, None]):
        with pytest.raises(ValueError):
            split(table, keys, 4)
    with Exchange(2, 4) as shuffle:
        for number, given in (
            (0, [b""] * 3),
            (0, [b""] * 5),
            (0, {4: b"a"}),
            (2, {}),
            (0, ["a"] * 4),
        ):
            with pytest.raises((ValueError, IndexError, TypeError)):
                shuffle.write(number, given)
        assert not files(shuffle.coflow)
        shuffle.write(0, pieces(0))
        with pytest.raises(ValueError, match="1 of the shuffle's 2 maps"):
            shuffle.finish()
        with pytest.raises(TimeoutError):
            shuffle.read(1, timeout=0.05)


def test_the_first_attempt_stands(cluster):
    with Exchange(1, 4) as shuffle:
        other = shuffle.via(Client(host=2))
        assert shuffle.write(0, pieces(0)) == (0, 0)
        assert other.write(0, pieces(0, 1)) == (0, None)
        shuffle.finish()
        assert other.write(0, pieces(0, 2)) == (0, None)
        check(other, pieces(0))
        assert len(files(shuffle.coflow)) == 2


def test_a_task_is_tried_again_but_not_for_ever(cluster):
    tries = Counter()

    def task(number):
        tries[number] += 1
        yield from pieces(number)[:2]
        if tries[number] <= number:
            raise KeyError(number)
        yield from pieces(number)[2:]

    with Exchange(3, 4) as shuffle:
        shuffle.run(task)
        check(shuffle, *map(pieces, range(3)))
    with pytest.raises(KeyError), Exchange(4, 4) as shuffle:
        shuffle.run(task)
    assert tries[3] == 3


def test_finish_names_the_maps_of_a_lost_host(cluster):
    with Exchange(2, 4) as shuffle:
        written = [
            shuffle.via(Client(host=n + 2)).write(n, pieces(n)) for n in range(2)
        ]
        until(lambda: Client().status(shuffle.coflow).flows_saved == 8)
        with without(cluster, 3):
            until(lambda: Client().status(shuffle.coflow).troubles)
            with pytest.raises(MapsLostError) as lost:
                shuffle.finish(written)
            assert lost.value.maps == [1]
            shuffle.finish([*written, shuffle.write(1, pieces(1, 1))])
            check(shuffle, pieces(0), pieces(1, 1))


def test_so_it_does_if_the_host_has_only_just_died(cluster):
    with Exchange(1, 4, hosts=range(4)) as shuffle:
        written = [shuffle.via(Client(host=3)).write(0, pieces(0))]
        until(lambda: Client().status(shuffle.coflow).flows_saved == 4)
        with without(cluster, 3):
            with pytest.raises(MapsLostError):
                shuffle.finish(written)
            shuffle.finish([shuffle.write(0, pieces(0, 1))])
            check(shuffle, pieces(0, 1))


def test_run_goes_on_without_a_host_that_mapped_and_was_to_reduce(cluster):
    tries, is_dead = Counter(), threading.Event()

    def task(number):
        tries[number] += 1
        return pieces(number, tries[number])

    class Workers(ThreadPoolExecutor):
        def submit(self, attempt, shuffle, *rest):
            if is_dead.is_set():
                return super().submit(attempt, shuffle, *rest)
            first = super().submit(attempt, shuffle.via(Client(host=3)), *rest)
            first.result()
            outage.enter_context(without(cluster, 3))
            is_dead.set()
            return first

    with ExitStack() as outage, Exchange(2, 4) as shuffle, Workers() as workers:
        shuffle.run(task, workers)
        assert tries[0] > 1 and 3 not in shuffle.hosts
        check(shuffle, pieces(0, tries[0]), pieces(1, 1))


@pytest.mark.parametrize("copies", [1, 2])
def test_a_partition_is_read_after_its_host_is_lost(cluster, copies):
    with Exchange(2, 4, copies=copies) as shuffle:
        # With two copies, the sources go with the host.
        shuffle.via(Client(host=copies + 1)).run(pieces)
        with without(cluster, 3):
            until(lambda: copies == 2 or Client().status(shuffle.coflow).at_risk)
            check(shuffle, pieces(0), pieces(1))


def test_files_go_after_a_release_elsewhere_and_not_before(cluster):
    with Exchange(1, 4) as dead, Exchange(1, 4) as live:
        with ProcessPoolExecutor(1, get_context("spawn")) as pool:
            dead.run(pieces, pool)
        live.run(pieces)
        Client().release(dead.coflow)
        until(lambda: not files(dead.coflow))
        directory = files(live.coflow)[0].parent
        asked = directory.stat().st_mtime
        until(lambda: directory.stat().st_mtime > asked)
        assert len(files(live.coflow)) == 2
        Client().release(live.coflow)
        until(lambda: not files(live.coflow))


def test_sweepers_leave_gaps_that_a_lease_runs_out_in(tmp_path):
    def is_due(age):
        born = int((time.time() - age) * 1000)
        os.utime(tmp_path, (time.time() - 60,) * 2)
        return _spool._is_due(tmp_path, str(uuid.UUID(int=born << 80)))

    minutes = "".join("x" if is_due(60 * minute) else "." for minute in range(1, 90))
    assert minutes.startswith("xxx") and "." * 13 in minutes


def test_each_piece_is_a_whole_stream_of_its_own_rows():
    draw = random.Random(1)
    wholes = [
        pa.table(
            {
                "n": np.arange(30_000),
                "text": [str(n) if n % 5 else None for n in range(30_000)],
            }
        ),
        pa.table(
            {"list": [[n] * (n % 3) for n in range(30_000)], "none": pa.nulls(30_000)}
        ),
    ]
    for _ in range(20):
        file, tables = io.BytesIO(), []
        for _ in range(40):
            whole = wholes[draw.random() < 0.1]
            cuts = (
                whole.slice(draw.randrange(20_000), draw.choice([0, 0, 1, 7, 4200]))
                for _ in range(draw.randint(1, 3))
            )
            tables.append(pa.concat_tables(cuts))
        sizes = list(_ipc.write(file, tables))
        file.seek(0)
        assert [
            pa.ipc.open_stream(file.read(size)).read_all() for size in sizes
        ] == tables
        assert not file.read()


def test_a_generator_may_use_its_memory_again(cluster):
    def task(_):
        numbers = np.zeros(1, int)
        for number in range(3):
            numbers[0] = number
            yield pa.record_batch({"n": numbers})

    with Exchange(1, 3) as shuffle:
        shuffle.run(task)
        assert [shuffle.read_table(p)["n"].to_pylist() for p in range(3)] == [
            [0],
            [1],
            [2],
        ]


def test_a_draining_host_gets_no_partition(cluster):
    drain = [PROGRAM, "drain", "--socket", cluster.run("socket", 3)]
    try:
        subprocess.run(drain, check=True)
        with Exchange(2, 4) as shuffle:
            shuffle.run(pieces)
            assert shuffle.hosts == [0, 1, 2, 0]
            check(shuffle, pieces(0), pieces(1))
    finally:
        subprocess.run([*drain, "--cancel"], check=True)


def test_a_stand_in_is_found_though_the_idlest_host_has_had_the_flows(cluster):
    with Exchange(2, 4, hosts=[1, 3, 2, 2]) as shuffle:
        written = [shuffle.write(0, pieces(0))]
        Client().reroute(shuffle.coflow, receivers=[Move(1, 3)])
        with without(cluster, 3):
            shuffle.finish([*written, shuffle.write(1, pieces(1))], timeout=40)
            check(shuffle, pieces(0), pieces(1))


def test_a_host_that_is_not_in_the_cluster_loses_its_partitions(cluster):
    with Exchange(1, 4, hosts=[1, 77]) as shuffle:
        shuffle.finish([shuffle.write(0, pieces(0))])
        assert shuffle.hosts == [1] * 4
        check(shuffle, pieces(0))
