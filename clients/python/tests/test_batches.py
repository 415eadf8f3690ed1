"""Coflows that stay open."""

import struct

import pytest
from tagflow import (
    ConflictError,
    Flow,
    Receiver,
    Sender,
    Shuffle,
    SourceMissingError,
    SupersededError,
    WithdrawnError,
)


def test_batches_are_saved_or_dropped_on_their_own(cluster):
    client, path = cluster.client(1), cluster.root / "attempt"
    path.write_bytes(b"first")
    coflow = client.new_id()
    client.open(coflow, independent=True)
    events = client.follow(coflow, timeout=30)
    client.add(coflow, 0, [Flow(0, 1, path)], task=5)
    saved = next(events)
    assert (saved.batch, saved.task, saved.state) == (0, 5, "saved")
    path.unlink()
    with pytest.raises(SupersededError):
        client.add(coflow, 1, [Flow(0, 1, path)], task=5)
    with pytest.raises(SourceMissingError):
        client.add(coflow, 2, [Flow(0, 1, path)])
        client.read(coflow, 0, batch=2)
    client.withdraw(coflow, 3)
    with pytest.raises(WithdrawnError):
        client.add(coflow, 3, [Flow(0, 1, path)])
    with pytest.raises(TimeoutError):
        list(client.follow(coflow, timeout=0.1))
    client.seal(coflow)
    assert [(it.batch, it.state, it.cause.code) for it in events] == [
        (1, "superseded", "superseded"),
        (2, "failed", "source_missing"),
        (3, "withdrawn", "withdrawn"),
    ]
    assert client.wait(coflow).flows == 1
    assert client.read(coflow, 0) == b"first"
    client.release(coflow)


def test_other_coflows_keep_all_their_batches(cluster):
    client = cluster.client(0)
    coflow = client.new_id()
    client.open(coflow)
    with pytest.raises(ConflictError):
        client.withdraw(coflow, 0)
    client.release(coflow)


def test_a_range_of_partitions_comes_from_every_sender(cluster):
    senders = []
    for host in range(2):
        data, index = cluster.root / f"map{host}", cluster.root / f"index{host}"
        data.write_bytes(b"abbcccd".upper() if host else b"abbcccd")
        index.write_bytes(struct.pack(">6Q", 0, 1, 3, 3, 6, 7))
        senders.append(Sender(host, data, index=index))
    client = cluster.client(2)
    coflow = client.new_id()
    shuffle = Shuffle(senders, [Receiver(2), Receiver(3)], partitions=[0, 4, 5])
    client.submit(coflow, shuffles=[shuffle])
    assert list(client.read_partitions(coflow, 1, 4)) == [b"bbccc", b"BBCCC"]
    assert list(client.read_partitions(coflow, 2, batches=[0])) == [b"", b""]
    found = client.read_partitions(coflow, 3, 5, anywhere=True)
    assert list(found) == [b"ccc", b"d", b"CCC", b"D"]
    client.release(coflow)


def test_what_a_host_has_taken_over_is_sent_like_a_file(cluster):
    client, data = cluster.client(0), cluster.root / "kept"
    data.write_bytes(b"abcde")
    kept, coflow = client.new_id(), client.new_id()
    client.open(kept, independent=True)
    [path] = client.keep_files(kept, 0, [data])
    data.unlink()
    index = client.keep_bytes(kept, 1, bytearray(struct.pack(">3Q", 0, 2, 5)))
    with pytest.raises(ConflictError):
        client.keep_bytes(kept, 1, b"")
    shuffle = Shuffle([Sender(0, path, index=index)], [Receiver(1), Receiver(2)])
    client.submit(coflow, shuffles=[shuffle])
    assert [cluster.client(n + 1).read(coflow, n) for n in (0, 1)] == [b"ab", b"cde"]
    client.release(coflow)
    client.release(kept)
