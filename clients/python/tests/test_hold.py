"""A read holds its coflow's lease from its first piece to its last, and no longer."""

import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Cluster
from tagflow import Flow, FlowRange, RefusedError, _hold, new_id
from tagflow._types import Problem

LEASE_SECONDS = 1
DATA = b"rows"


def leased(cluster: Cluster) -> str:
    """A complete coflow of three flows to host 1."""
    (path := cluster.root / new_id()).write_bytes(DATA)
    client, coflow = cluster.client(1), new_id()
    client.submit(
        coflow, [Flow(0, 1, path)] * 3, lease_ms=1000 * LEASE_SECONDS, wait=30
    )
    return coflow


def held(cluster: Cluster) -> set[str]:
    return {coflow.id for coflow in cluster.client(1).coflows()}


def until(is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 30
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_hold_outlasts_a_restart_and_ends_with_its_read_or_process(
    cluster: Cluster,
) -> None:
    client, threads = cluster.client(1), threading.active_count()
    program = (
        "import sys, tagflow; print(flush=True)\n"
        "flows = tagflow.Client(sys.argv[1]).read_many(input(), tagflow.FlowRange(0, 3))\n"
        "print(next(flows), flush=True); input()"
    )
    coflows, reads = [], []
    for _ in range(2):
        coflows.append(leased(cluster))
        reads.append(client.read_many(coflows[-1], FlowRange(0, 3)))
        assert next(reads[-1]) == DATA
    twin = client.read_many(coflows[0], FlowRange(0, 3))
    assert next(twin) == DATA
    words = [sys.executable, "-c", program, cluster.run("socket", 1)]
    env = {**os.environ, "PYTHONPATH": str(Path(__file__).parent.parent / "src")}
    with subprocess.Popen(
        words, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as other:
        # Python can take longer to start than the lease lasts.
        assert other.stdin and other.stdout and other.stdout.readline()
        coflows.append(leased(cluster))
        os.write(other.stdin.fileno(), f"{coflows[-1]}\n".encode())
        assert other.stdout.readline()
        cluster.run("restart", 1)
        assert list(twin) == [DATA] * 2
        time.sleep(3 * LEASE_SECONDS)
        assert held(cluster) >= set(coflows) and threading.active_count() <= threads
        other.kill()
    assert list(reads[0]) == [DATA] * 2
    del reads[1]
    until(lambda: not held(cluster) & set(coflows))
    until(lambda: not os.listdir(cluster.run("socket", 1) + ".holds"))


def test_only_its_owner_holds_a_lease(cluster: Cluster) -> None:
    coflow = leased(cluster)
    with ExitStack() as hold:
        cluster.client(1, key="another")._hold(coflow, hold)
        until(lambda: coflow not in held(cluster))


def test_a_reader_that_the_daemon_cannot_see_holds_by_a_connection(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, coflow, threads = (
        cluster.client(1),
        leased(cluster),
        set(threading.enumerate()),
    )
    # That is how a client behind a proxy looks.
    monkeypatch.setattr(os, "getpid", lambda: 1)
    flows = client.read_many(coflow, FlowRange(0, 3))
    assert next(flows) == DATA
    [renewer] = set(threading.enumerate()) - threads
    cluster.run("restart", 1)
    time.sleep(3 * LEASE_SECONDS)
    assert coflow in held(cluster)
    assert list(flows) == [DATA] * 2
    until(lambda: coflow not in held(cluster) and not renewer.is_alive())


def test_a_child_neither_ends_a_hold_nor_keeps_it() -> None:
    near, far = socket.socketpair()
    hold, (closed, closing) = _hold.ConnectedHold(lambda: near), os.pipe()
    inherited = near.dup()
    if not (child := os.fork()):
        hold.close()
        os.write(closing, b"x")
        os._exit(0)
    with far, inherited:
        os.read(closed, 1)
        os.waitpid(child, 0)
        far.settimeout(0.1)
        with pytest.raises(TimeoutError):
            far.recv(1)
        hold.close()
        assert far.recv(1) == b""


def test_an_error_comes_after_the_pieces_that_were_drained_before_it() -> None:
    def pieces():
        yield _hold.Piece(DATA, False, "deletes")
        raise RefusedError(Problem("data_lost", ""))

    with ExitStack() as files:
        rest = _hold.drained(pieces(), files)
        assert next(rest).data == DATA
        with pytest.raises(RefusedError):
            next(rest)
