"""A client's way round a daemon that is away or stalls."""

import socket
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Cluster
from tagflow import Client, Flow, FlowRange, Moved, UnreachableError, new_id
from test_exchange import without
from test_hold import until


@pytest.fixture
def paused(tmp_path: Path) -> Iterator[Path]:
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "s"))
        server.listen()
        yield tmp_path / "s"


def test_calls_and_reads_go_on_past_a_paused_daemon_and_an_absent_one(
    cluster: Cluster, paused: Path
) -> None:
    others = [str(paused.with_name("absent")), cluster.run("socket", 3)]
    source = cluster.root / new_id()
    source.write_bytes(b"rows")
    with Client(paused, others=others) as client:
        coflow = client.new_id(timeout=20)
        client.submit(coflow, [Flow(0, 1, source)], timeout=20)
        assert client.wait(coflow, timeout=20).state == "complete"
        assert client.read(coflow, 0, timeout=20) == b"rows"
        assert list(client.read_many(coflow, FlowRange(0), timeout=20)) == [b"rows"]
        assert client.release(coflow, timeout=20).released


def test_a_call_about_one_host_is_not_made_at_another(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TAGFLOW_OTHERS", cluster.run("socket", 3))
    client = Client(tmp_path / "absent", patience=0.1)
    assert len(client.hosts()) == 4
    for call in client.host, lambda: client.keep_bytes(new_id(), 0, b"rows"):
        with pytest.raises(UnreachableError):
            call()


def test_the_patience_ends_a_call_that_no_daemon_answers(paused: Path) -> None:
    client = Client(paused, others=[paused.with_name("absent")], patience=1)
    with pytest.raises(UnreachableError):
        client.new_id(timeout=60)


def test_each_available_host_has_room(cluster: Cluster) -> None:
    until(lambda: [bool(it) for it in Client().room().values()] == [True] * 4)


def test_a_spare_takes_a_dead_receivers_flow_and_the_reader_follows(
    cluster: Cluster,
) -> None:
    source = cluster.root / new_id()
    source.write_bytes(b"rows")
    client = Client(cluster.run("socket", 3), others=[cluster.run("socket", 1)])
    with client, without(cluster, 3):
        coflow = client.new_id()
        client.submit(coflow, [Flow(0, 3, source)], spares=[2])
        assert client.wait(coflow, timeout=40).moved == [Moved(3, 2, "silent", 1)]
        assert client.read(coflow, 0, timeout=40) == b"rows"
        client.release(coflow)


def test_a_read_of_an_open_coflow_comes_home_after_a_pause(cluster: Cluster) -> None:
    source = cluster.root / new_id()
    source.write_bytes(b"rows")
    with Client(cluster.run("socket", 1), others=[cluster.run("socket", 2)]) as client:
        coflow = client.new_id()
        client.open(coflow)
        client.add(coflow, 0, [Flow(0, 1, source)])
        assert client.read(coflow, 0) == b"rows"
        cluster.run("pause", 1)
        resume = threading.Timer(1.5, cluster.run, ["resume", 1])
        resume.start()
        try:
            assert client.read(coflow, 0, timeout=20) == b"rows"
        finally:
            resume.join()
        client.release(coflow)
