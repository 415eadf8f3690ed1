"""Calls whose sender is paused or dead, from this client and from the command."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from conftest import PROGRAM
from tagflow import Client, Exchange, Flow, Move, Source, Trouble, _binding
from test_exchange import without
from test_hold import until

SILENT = "waits for host 3, which is not answering"


@pytest.fixture
def source(cluster):
    until(lambda: len(Client().hosts(available=True)) == 4)
    path = cluster.root / Client().new_id()
    path.write_bytes(b"the call's bytes")
    return path


@contextmanager
def paused(cluster, host):
    cluster.run("pause", host)
    try:
        yield
    finally:
        cluster.run("resume", host)


def names_host_3(call, client, coflow, path, final=False, **options):
    """Makes that kind of call, so that host 3 is the sender of flow 0."""
    flows = [Flow(3, 1, path, final=final)]
    if call == "submit":
        return client.submit(coflow, flows, **options)
    if call == "add":
        client.open(coflow)
        return client.add(coflow, 0, flows, **options)
    client.submit(coflow, [Flow(2, 1, path.with_suffix(".never"), late=True)])
    move = Move(2, 3, flow=0, source=Source(path, final=final))
    return client.reroute(coflow, senders=[move], **options)


@pytest.mark.parametrize("away", [paused, without])
@pytest.mark.parametrize("call", ["submit", "add", "reroute"])
def test_a_call_waits_for_its_sender_and_says_so(cluster, source, caplog, call, away):
    client = Client(patience=0)
    coflow = client.new_id()
    with ThreadPoolExecutor() as threads:
        with away(cluster, 3):
            answer = threads.submit(names_host_3, call, client, coflow, source)
            until(lambda: f"{coflow} has taken the call, and {SILENT}" in caplog.text)
            assert not answer.done()
        assert answer.result(60).state != "failed"
    assert caplog.text.count(SILENT) == 1
    client.seal(coflow)
    assert client.read(coflow, 0, timeout=60) == b"the call's bytes"


@pytest.mark.parametrize("wait", [0, 0.1])
def test_a_call_is_repeated_past_its_patience_until_its_timeout(
    cluster, source, monkeypatch, wait
):
    call, attempts = _binding._retry.call, []
    client = Client(patience=0)
    coflow = client.new_id()
    monkeypatch.setattr(
        _binding._retry, "call", lambda *it: attempts.append(it[2]) or call(*it)
    )
    with without(cluster, 3), pytest.raises(TimeoutError, match=SILENT):
        client.submit(coflow, [Flow(3, 1, source)], wait=wait, timeout=14)
    assert 2 <= sum(coflow in path for path in attempts) <= 4
    client.release(coflow)


def test_a_reroute_ends_another_threads_wait(cluster, source, caplog):
    client = Client()
    coflow = client.new_id()
    with without(cluster, 3), ThreadPoolExecutor() as threads:
        answer = threads.submit(client.submit, coflow, [Flow(3, 1, source)], timeout=40)
        until(lambda: SILENT in caplog.text)
        client.reroute(coflow, senders=[Move(3, 2)])
        assert answer.result().state != "failed"
        assert client.read(coflow, 0, timeout=60) == b"the call's bytes"


@pytest.mark.parametrize("call", ["submit", "add", "reroute"])
def test_final_sources_and_callers_that_allow_unbound_ones_do_not_wait(
    cluster, source, call
):
    client = Client()
    coflows = client.new_id(), client.new_id()
    with without(cluster, 3):
        final = names_host_3(call, client, coflows[0], source, final=True, timeout=9)
        assert not final.unbound
        plain = names_host_3(
            call, client, coflows[1], source, allow_unbound=True, timeout=9
        )
        assert list(plain.unbound) == [3]
        assert client.watch(coflows[0]).troubles == [Trouble(3, "silent")]
    for coflow in coflows:
        client.seal(coflow)
        assert client.read(coflow, 0, timeout=60) == b"the call's bytes"


def test_an_exchange_calls_its_maps_final(cluster, monkeypatch):
    add, senders = Client.add, []

    def noting(client, *rest, shuffles, **options):
        senders.extend(shuffles[0].senders)
        return add(client, *rest, shuffles=shuffles, **options)

    monkeypatch.setattr(Client, "add", noting)
    with Exchange(2, 1) as shuffle:
        shuffle.run(lambda _: [b"rows"])
    assert [sender.final for sender in senders] == [True, True]


def command(call, coflow, path, *options):
    """As `names_host_3`."""
    flow = ["--flow", f"3:1:{path}"]
    if call == "submit":
        words = ["--id", coflow, *flow]
    elif call == "add":
        Client().open(coflow)
        words = [coflow, "0", *flow]
    else:
        Client().submit(coflow, [Flow(2, 1, path.with_suffix(".never"), late=True)])
        words = [coflow, "2:3", "--only", "sender", "--flow", "0", "--path", path]
    return subprocess.Popen(
        [PROGRAM, call, *words, *options], stderr=subprocess.PIPE, text=True
    )


@pytest.mark.parametrize("call", ["submit", "add", "reroute"])
def test_the_command_waits_for_its_sender_unless_told_not_to(cluster, source, call):
    client = Client()
    coflows = [client.new_id() for _ in range(3)]
    with paused(cluster, 3):
        plain = command(call, coflows[0], source)
        final = command(call, coflows[1], source, "--final")
        unbound = command(call, coflows[2], source, "--allow-unbound")
        assert final.communicate(timeout=9)[1] == ""
        assert "on host 3 are not bound" in unbound.communicate(timeout=9)[1]
        assert (
            f"{coflows[0]} has taken the call, and {SILENT}" in plain.stderr.readline()
        )
        assert plain.poll() is None
    assert [it.wait(60) for it in (plain, final, unbound)] == [0, 0, 0]
    for coflow in coflows:
        client.seal(coflow)
        assert client.read(coflow, 0, timeout=60) == b"the call's bytes"
