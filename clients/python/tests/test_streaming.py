"""Shuffles that are read while their maps run, on real daemons."""

import random
import subprocess
import time
import tracemalloc
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context

import pyarrow as pa
import pytest
from conftest import NAME, Cluster
from tagflow import Exchange, NoSpaceError, StreamingExchange, WithdrawnError
from test_exchange import files, pieces, without

MB = 1 << 20
ROOM = 40 * MB


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    """Four hosts with little room."""
    cluster = Cluster(NAME + "-small", tmp_path_factory.mktemp("small"))
    flags = f"--foreground --link-gbps 2 --no-fabric --set storage.max_bytes={ROOM}"
    start = cluster.command("start", "--root", cluster.root, *flags.split())
    with subprocess.Popen(start, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline(), "the cluster did not start"
        yield cluster
        cluster.run("stop")


def piece(number, partition, size):
    return random.Random(f"{number} {partition}").randbytes(64) * (size // 64)


def test_a_reader_has_a_piece_before_the_next_map_is_written(cluster):
    with StreamingExchange(3, 4) as shuffle:
        streams = [shuffle.stream(p, timeout=60) for p in range(4)]
        for number in 2, 0, 1:
            shuffle.via(cluster.client(number)).write(number, pieces(number))
            assert list(map(next, streams)) == [(number, it) for it in pieces(number)]
        assert [list(it) for it in streams] == [[]] * 4
        assert shuffle.finish().state == "complete"
        assert shuffle.read(3) == [pieces(number)[3] for number in range(3)]


def test_a_reader_does_not_wait_for_a_map_that_another_thread_has_just_heard_of(
    cluster, monkeypatch
):
    monkeypatch.setattr("tagflow._streaming._POLL_SECONDS", 600)
    with StreamingExchange(1, 4) as shuffle:

        def write_meanwhile(*_):
            del shuffle._withdraw
            shuffle.write(0, pieces(0))

        shuffle._withdraw = write_meanwhile
        assert list(shuffle.stream(1, timeout=30)) == [(0, pieces(0)[1])]


def test_a_plain_shuffle_streams_one_piece_at_a_time(cluster):
    with Exchange(32, 1) as shuffle:
        shuffle.run(lambda number: [piece(number, 0, MB)])
        tracemalloc.start()
        right = [it == piece(number, 0, MB) for number, it in shuffle.stream(0)]
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert right == [True] * 32 and peak < 8 * MB


def write_attempt(shuffle, number, attempt):
    written = shuffle.write(number, pieces(number, attempt), timeout=60)
    return written.host is not None


def read_all(shuffle, partition):
    return list(shuffle.stream(partition, timeout=60))


def test_all_readers_get_the_same_one_of_racing_attempts(cluster):
    pool = ProcessPoolExecutor(7, get_context("spawn"))
    with StreamingExchange(10, 4) as shuffle, pool:
        readers = [pool.submit(read_all, shuffle, p) for p in range(4)]
        attempts = {
            (number, attempt): pool.submit(write_attempt, shuffle, number, attempt)
            for number in range(10)
            for attempt in range(3)
        }
        winners = [key for key, has_won in attempts.items() if has_won.result()]
        assert [number for number, _ in winners] == list(range(10))
        for p, reader in enumerate(readers):
            assert sorted(reader.result()) == [
                (it[0], pieces(*it)[p]) for it in winners
            ]
        assert len(files(shuffle.coflow)) == 2 * 10


def test_tables_stream_and_an_empty_partition_has_their_columns(cluster):
    with StreamingExchange(3, 2) as shuffle:
        shuffle.run(lambda number: {0: pa.table({"n": [number]})})
        assert sorted(it["n"][0].as_py() for it in shuffle.stream_tables(0)) == [
            0,
            1,
            2,
        ]
        assert list(shuffle.stream_tables(1)) == []
        assert shuffle.read_table(0)["n"].to_pylist() == [0, 1, 2]
        assert shuffle.read_table(1).column_names == ["n"]


def test_an_unwritten_map_is_named_and_times_its_reader_out(cluster):
    with StreamingExchange(2, 4) as shuffle:
        shuffle.write(0, pieces(0))
        with pytest.raises(ValueError, match="1 of the shuffle's 2 maps"):
            shuffle.finish()
        with pytest.raises(TimeoutError):
            list(shuffle.stream(1, timeout=0.5))


def test_a_lost_receivers_pieces_are_still_read(cluster):
    with StreamingExchange(
        2, 4, hosts=[0, 1, 2, 3], client=cluster.client(0)
    ) as shuffle:
        shuffle.write(0, pieces(0))
        with without(cluster, 3):
            shuffle.write(1, pieces(1), timeout=30)
            assert shuffle.read(3, timeout=30) == [pieces(0)[3], pieces(1)[3]]


def run_with_readers(small, sizes, maps, pause=0.0):
    """Gives the shuffle, and the most bytes that its maps' files ever took."""
    clients, most = [small.client(host) for host in range(4)], [0]
    shuffle = StreamingExchange(maps, 4, hosts=range(4), client=clients[0])

    def reduce(p):
        seen = []
        for number, got in shuffle.via(clients[p]).stream(p, timeout=50):
            assert got == piece(number, p, sizes[p])
            seen.append(number)
            time.sleep(pause * (p == 1))
        return sorted(seen)

    def write(number):
        output = [piece(number, p, size) for p, size in enumerate(sizes)]
        shuffle.via(clients[number % 4]).write(number, output, timeout=50)
        most[0] = max(most[0], len(list(small.root.glob("*/*.index"))) * sum(sizes))

    with ThreadPoolExecutor(4) as readers, ThreadPoolExecutor(6) as writers:
        seen = readers.map(reduce, range(4))
        list(writers.map(write, range(maps)))
        assert list(seen) == [list(range(maps))] * 4
    assert shuffle.finish().state == "complete"
    return shuffle, most[0]


def test_a_slow_reader_holds_back_a_shuffle_that_does_not_fit(small):
    shuffle, most = run_with_readers(small, [2 * MB] * 4, 60, pause=0.05)
    with shuffle:
        assert most < 6 * ROOM
        # A late attempt at a map that was freed changes nothing.
        assert shuffle.write(0, [b"late"] * 4).host is None
        with pytest.raises(WithdrawnError, match="has been read before"):
            shuffle.read(2)


def test_a_hot_partition_spreads_over_hosts_with_room(small):
    shuffle, _ = run_with_readers(small, [4 * MB, 6400, 6400, 6400], 20)
    with shuffle:
        assert len(shuffle.read(0, timeout=50)) == 20


def test_so_it_does_in_a_plain_shuffle_with_spares(small):
    with Exchange(20, 4, spares="stable", client=small.client(0)) as shuffle:
        shuffle.run(lambda number: {0: piece(number, 0, 4 * MB)}, timeout=50)
        assert shuffle.read(0, timeout=50) == [piece(n, 0, 4 * MB) for n in range(20)]


def test_a_map_that_can_never_fit_is_refused(small):
    with StreamingExchange(1, 1, client=small.client(0)) as shuffle:
        with pytest.raises(NoSpaceError):
            shuffle.write(0, [bytes(2 * ROOM)], timeout=150)
        assert not list(small.root.glob(f"*{shuffle.coflow}*/*"))
