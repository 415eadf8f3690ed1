"""Coflows that stay open."""

import pytest
from tagflow import (
    ConflictError,
    Flow,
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
