"""Finding a daemon, kept connections, timeouts, buffers, refusals and asyncio."""

import asyncio
import http.client
import inspect
import itertools
import json
import os
import pickle
import random
import socket
import threading
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest
import tagflow
from tagflow import (
    AsyncClient,
    Client,
    Extent,
    Flow,
    FlowRange,
    Move,
    _find,
    _http,
    _retry,
    new_id,
)
from tagflow._deadline import Deadline
from test_client import source
from test_hold import until


def saved(cluster, size, flows=1):
    (path, data), coflow = source(cluster, size), new_id()
    cluster.client(0).submit(coflow, [Flow(0, 1, path)] * flows)
    cluster.client(0).wait(coflow)
    return coflow, data


@pytest.fixture
def connects(monkeypatch):
    made, connect = [], _http.Daemon._connect
    monkeypatch.setattr(
        _http.Daemon, "_connect", lambda *args: made.append(1) or connect(*args)
    )
    return made


@pytest.fixture
def paused(tmp_path):
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "s"))
        server.listen()
        yield Client(tmp_path / "s")


def test_the_local_cluster_is_found_and_so_is_each_receiver(cluster):
    (path, data), client = source(cluster, 999), Client()
    coflow = client.new_id()
    client.submit(coflow, [Flow(0, host, path) for host in (2, 3, 0)], wait=30)
    assert client.read(coflow, 1) == data
    assert list(client.read_many(coflow, FlowRange(0, 3))) == [data] * 3
    assert Client(host=2).host()["host"] == 2
    with pytest.raises(tagflow.WrongHostError):
        Client(host=2).read(coflow, 1)
    with pytest.raises(tagflow.NoDaemonError, match="no host 9"):
        Client(host=9).host()


def test_only_an_installed_daemon_is_waited_for(tmp_path, monkeypatch):
    monkeypatch.delenv("TAGFLOW_CLUSTER")
    monkeypatch.setattr(_find, "INSTALLED", tmp_path / "run" / "api.sock")
    monkeypatch.setattr(_find, "_local_sockets", lambda name: {})
    with pytest.raises(tagflow.NoDaemonError, match="tagflow cluster start"):
        Client().host(timeout=20)
    (tmp_path / "run").mkdir()
    with pytest.raises(TimeoutError):
        Client().host(timeout=0.1)


def test_a_connection_is_kept_but_not_shared_with_another_process(cluster, connects):
    (coflow, data), client = saved(cluster, 3_000_000, 2), cluster.client(1)
    connects.clear()
    for _ in range(3):
        assert client.status(coflow).state == "complete"
        assert client.read(coflow, 0) == data
        assert (
            client.read_many_into(coflow, FlowRange(0, 2), allocate=bytearray)
            == [data] * 2
        )
    assert len(connects) == 1
    if not (child := os.fork()):
        try:
            os._exit(len(connects) if client.read(coflow, 0) == data else 9)
        finally:
            os._exit(9)
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 2
    assert client.read(coflow, 0) == data and len(connects) == 1
    assert pickle.loads(pickle.dumps(client)).read(coflow, 0) == data


def test_threads_that_drop_reads_never_get_each_others_bytes(cluster):
    (path, data), coflow, client = (
        source(cluster, 1_500_000),
        new_id(),
        cluster.client(1),
    )
    client.submit(coflow, [Flow(1, 1, extents=[Extent(path, n)]) for n in range(8)])

    def work(n):
        draw = random.Random(n)
        for _ in range(20):
            if draw.random() < 0.3:
                assert data[n:].startswith(next(client.stream(coflow, n)))
            try:
                assert client.read(coflow, n, timeout=draw.random() / 100) == data[n:]
            except TimeoutError:
                assert client.read(coflow, n) == data[n:]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(8)))


CALLS = sorted(
    name
    for name in vars(Client)
    if name[0] != "_" and name not in ("close", "endpoint")
)


def test_every_call_has_a_timeout_and_an_awaited_form(paused, monkeypatch):
    monkeypatch.setattr(tagflow._client, "_GRACE_SECONDS", 0)
    values = {
        "coflow": new_id(),
        "batch": 0,
        "index": 0,
        "buffer": bytearray(1),
        "allocate": bytearray,
        "data": b"",
        "paths": [],
        "first": 0,
    }
    for name in CALLS:
        assert hasattr(AsyncClient, name)
        wanted = inspect.signature(getattr(paused, name)).parameters
        named = {key: value for key, value in values.items() if key in wanted}
        args = [named.pop("coflow"), FlowRange(0)] if "ranges" in wanted else []
        with pytest.raises(TimeoutError):
            list(getattr(paused, name)(*args, **named, timeout=0.01))


def test_a_streams_timeout_leaves_out_the_consumers_time(cluster):
    coflow, data = saved(cluster, 3_000_000)
    chunks = cluster.client(1).stream(coflow, 0, timeout=60)
    first, now = next(chunks), time.monotonic
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: now() + 100)
        assert first + b"".join(chunks) == data


def test_a_read_takes_no_more_memory_than_its_buffer_and_a_tenth(cluster):
    (coflow, data), client = saved(cluster, 40_000_000), cluster.client(1)

    def into():
        array = np.empty((1000, 5000))
        assert client.read_into(coflow, 0, array) == len(data)
        return array

    for read in (
        into,
        lambda: client.read(coflow, 0),
        lambda: next(client.read_many(coflow, FlowRange(0))),
        lambda: client.read_many_into(coflow, FlowRange(0), allocate=bytearray)[0],
    ):
        tracemalloc.start()
        got = read()
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert bytes(got) == data and peak < 1.1 * len(data)
    with pytest.raises(ValueError, match="40000000 bytes"):
        client.read_into(coflow, 0, bytearray(5))
    with pytest.raises(TypeError):
        client.read_into(coflow, 0, data)


def test_numpy_integers_stand_for_numbers(cluster):
    (path, data), coflow, client = source(cluster, 400), new_id(), cluster.client(1)
    zero, one, hundred = np.array([0, 1, 100], np.int8)
    client.open(coflow, priority=zero)
    flows = [Flow(zero, one, extents=[Extent(path, n, one)]) for n in np.arange(400)]
    client.add(coflow, one, flows)
    client.seal(coflow, wait=hundred)
    assert client.read(coflow, hundred, batch=one) == data[100:101]
    hundredths = FlowRange(hundred, np.int8(3), hundred, one)
    assert b"".join(client.read_many(coflow, hundredths)) == data[100::100]


def test_each_code_of_the_daemon_has_a_class(cluster):
    client = cluster.client(0)
    spec = json.loads(_retry.call(client._daemon, "GET", "/openapi.json", Deadline()))
    classes = {
        getattr(getattr(tagflow, name), "code", "unknown") for name in tagflow.__all__
    }
    assert classes == {*spec["components"]["schemas"]["Code"]["enum"], "unknown"}
    with pytest.raises(tagflow.SourceMissingError) as refused:
        client.submit(new_id(), [Flow(0, 1, cluster.root / "absent")])
    assert type(pickle.loads(pickle.dumps(refused.value))) is tagflow.SourceMissingError


def test_a_host_that_takes_over_has_two_lots(cluster):
    client, coflow, (path, _) = cluster.client(0), new_id(), source(cluster, 10)
    client.submit(coflow, [Flow(0, 1, path), Flow(0, 2, path)], wait=30)
    client.reroute(coflow, receivers=[Move(2, 1)])
    until(lambda: len(client.inventory(coflow)) == 1)
    [stock] = client.inventory(coflow)
    assert [(lot.flows, lot.holders[0].host) for lot in stock.lots] == [(1, 1)] * 2


def test_awaited_calls_that_wait_do_not_keep_out_the_one_that_ends_them(cluster):
    path, data = source(cluster, 2_500_000)

    async def main():
        async with AsyncClient(cluster.client(1)) as client:
            coflow = await client.new_id()
            await client.open(coflow)
            waits = asyncio.gather(*(client.wait(coflow) for _ in range(50)))
            await client.add(coflow, 0, [Flow(0, 1, path)])
            await client.seal(coflow)
            assert {status.state for status in await waits} == {"complete"}
            assert b"".join([chunk async for chunk in client.stream(coflow, 0)]) == data
            with pytest.raises(tagflow.NotFoundError):
                await client.read(coflow, 1)

    asyncio.run(main())


def test_a_cancelled_task_ends_its_call(paused):
    async def main():
        client = AsyncClient(paused)
        for call in (
            client.host(),
            anext(client.stream(new_id(), 0)),
            client.wait(new_id()),
        ):
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(call, 0.05)

    paused._daemon.patience = float("inf")
    before = set(threading.enumerate())
    asyncio.run(main())
    until(lambda: set(threading.enumerate()) <= before)


def test_a_unix_socket_is_checked_on_request(cluster, monkeypatch):
    (coflow, data), client = saved(cluster, 1000), Client(host=1, always_check=True)
    assert client.read(coflow, 0) == data
    monkeypatch.setattr(_http, "fill", lambda response, view: response.read(len(view)))
    with pytest.raises(tagflow.DamagedError):
        client.read_into(coflow, 0, bytearray(1000))
    with pytest.raises(tagflow.DamagedError):
        client.read_many_into(coflow, FlowRange(0), allocate=bytearray)


@pytest.mark.parametrize(
    "error", [ConnectionResetError(), http.client.IncompleteRead(b"")]
)
def test_a_read_resumes_at_its_place_in_the_buffer(cluster, monkeypatch, error):
    (coflow, data), fill, turns = (
        saved(cluster, 5_000_000),
        _http.fill,
        itertools.count(1),
    )

    def breaking(response, view):
        if next(turns) % 2:
            return fill(response, view)
        view[:] = bytes(len(view))
        # From the standard library, as a socket would raise it.
        Mock(side_effect=error)()

    monkeypatch.setattr(_http, "fill", breaking)
    assert cluster.client(1).read_many_into(
        coflow, FlowRange(0), allocate=bytearray
    ) == [data]
