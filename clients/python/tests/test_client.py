import os
import random
import select
import shutil
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import Cluster
from tagflow import (
    Client,
    CoflowFailedError,
    Extent,
    Flow,
    FlowRange,
    RefusedError,
    UnreachableError,
    new_id,
)

PACKAGE = Path(__file__).parent.parent


def source(cluster: Cluster, size: int) -> tuple[Path, bytes]:
    path, data = cluster.root / new_id(), random.Random(size).randbytes(size)
    path.write_bytes(data)
    return path, data


def test_open_add_seal_read_and_release(cluster: Cluster) -> None:
    (path, data), coflow = source(cluster, 100_000), cluster.client(2).new_id()
    sender, receiver = cluster.client(0), cluster.client(1)
    assert sender.open(coflow).state == "open"
    flows = [Flow(0, 1, path), Flow(2, 1, extents=[Extent(path, 7, 3)])]
    sender.add(coflow, 5, flows)
    with pytest.raises(TimeoutError):
        sender.wait(coflow, timeout=0.05)
    sender.seal(coflow)
    assert sender.wait(coflow).bytes_saved == 100_003
    assert receiver.read(coflow, 0, batch=5) == data
    both = receiver.read_many(coflow, FlowRange(0, 2, batch=5))
    assert list(both) == [data, data[7:10]]
    assert sender.release(coflow).released


def test_two_copies_are_listed_and_read_on_any_host(cluster: Cluster) -> None:
    (path, data), coflow = source(cluster, 100_000), new_id()
    client = cluster.client(0)
    status = client.submit(coflow, [Flow(0, 1, path)], copies=2, wait=30)
    assert (status.state, status.copies, status.at_risk) == ("complete", 2, [])
    [stock] = client.inventory(coflow)
    assert [holder.state for holder in stock.holders] == ["whole", "whole"]
    assert cluster.client(stock.holders[1].host).read(coflow, 0) == data
    outsider = cluster.client(min({0, 2} - {stock.holders[1].host}))
    with pytest.raises(RefusedError, match="wrong_host"):
        outsider.read(coflow, 0)
    assert outsider.read(coflow, 0, anywhere=True) == data
    assert list(outsider.read_many(coflow, FlowRange(0), anywhere=True)) == [data]


def test_a_submission_or_a_seal_can_wait_for_its_verdict(cluster: Cluster) -> None:
    client, coflow = cluster.client(0), new_id()
    flows = [Flow(0, 1, source(cluster, 300_000)[0])]
    assert client.submit(new_id(), flows, wait=float("inf")).state == "complete"
    client.open(coflow)
    client.add(coflow, 0, flows)
    assert client.seal(coflow, wait=60).state == "complete"


def test_refusals_and_failures_name_their_cause(cluster: Cluster) -> None:
    client, coflow = cluster.client(0), new_id()
    with pytest.raises(RefusedError, match="absent.*source_missing"):
        client.submit(coflow, [Flow(0, 1, cluster.root / "absent")])
    client.submit(coflow, [Flow(0, 1, cluster.root / "absent", late=True)])
    client.cancel(coflow)
    with pytest.raises(CoflowFailedError, match="cancelled"):
        client.wait(coflow)


def test_an_operator_finds_a_coflow_by_its_label(cluster: Cluster) -> None:
    client, coflow = cluster.client(1), new_id()
    client.submit(coflow, [Flow(0, 1, source(cluster, 500)[0])], label="nightly ü")
    assert client.wait(coflow).label == "nightly ü"
    [held] = [held for held in client.coflows() if held.label == "nightly ü"]
    assert (held.id, held.tenant, held.bytes) == (coflow, "default", 500)
    assert client.release(held.id).released


def test_a_priority_above_the_tenants_cap_is_refused(cluster: Cluster) -> None:
    client, flows = cluster.client(0), [Flow(0, 1, source(cluster, 500)[0])]
    assert client.submit(new_id(), flows, priority=-1, wait=60).state == "complete"
    with pytest.raises(RefusedError, match="priority of at most 0"):
        client.submit(new_id(), flows, priority=1)
    with pytest.raises(RefusedError, match="priority of at most 0"):
        client.open(new_id(), priority=1)


def test_another_key_is_refused(cluster: Cluster) -> None:
    coflow = new_id()
    cluster.client(0, key="a").open(coflow)
    with pytest.raises(RefusedError) as refused:
        cluster.client(1, key="b").cancel(coflow)
    assert refused.value.problem.code == "forbidden"


def test_reads_resume_after_the_daemon_is_killed(cluster: Cluster) -> None:
    (path, data), coflow = source(cluster, 12_000_000), new_id()
    client = cluster.client(1)
    client.submit(coflow, [Flow(0, 1, extents=[Extent(path, n)]) for n in range(3)])
    client.wait(coflow)
    chunks, flows = client.stream(coflow, 0), client.read_many(coflow, FlowRange(0, 3))
    first_chunk, first_flow = next(chunks), next(flows)
    cluster.run("restart", 1)
    assert first_chunk + b"".join(chunks) == data
    assert [first_flow, *flows] == [data, data[1:], data[2:]]


@pytest.mark.parametrize(
    "body",
    [b"", struct.pack(">IIQ", 0, 0, 9)[:7], struct.pack(">IIQ", 0, 0, 9) + b"abc"],
)
def test_a_short_answer_is_never_a_success(tmp_path: Path, body: bytes) -> None:
    def answer() -> None:
        for _ in range(2):
            with server.accept()[0] as connection:
                connection.recv(1)
                connection.sendall(
                    b"HTTP/1.1 200 OK\r\nContent-Length: 25\r\n\r\n" + body
                )
                connection.shutdown(socket.SHUT_WR)
                while connection.recv(4096):
                    pass

    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "s"))
        server.listen()
        threading.Thread(target=answer, daemon=True).start()
        client = Client(tmp_path / "s", patience=0)
        with pytest.raises(UnreachableError, match="IncompleteRead"):
            client.read(new_id(), 0)
        with pytest.raises(UnreachableError, match="IncompleteRead"):
            list(client.read_many(new_id(), FlowRange(0)))


def test_the_example_counts_words(cluster: Cluster) -> None:
    files = sorted(PACKAGE.glob("src/tagflow/*.py"))
    sockets = [f"--socket={cluster.run('socket', host)}" for host in range(3)]
    output = subprocess.check_output(
        [sys.executable, PACKAGE / "examples/word_count.py", *sockets, *files],
        env=os.environ | {"PYTHONPATH": str(PACKAGE / "src")},
        text=True,
    )
    words = Counter(word for f in files for word in f.read_text().lower().split())
    top = sorted(words.items(), key=lambda item: (-item[1], item[0]))[:10]
    assert [line.split() for line in output.splitlines()] == [
        [str(n), w] for w, n in top
    ]


def test_the_example_goes_on_without_a_mapper_and_reducer(cluster: Cluster) -> None:
    files = sorted(PACKAGE.glob("src/tagflow/*.py"))
    sockets = [f"--socket={cluster.run('socket', host)}" for host in range(4)]
    cluster.run("pause", 1)
    try:
        first, *output = subprocess.check_output(
            [sys.executable, PACKAGE / "examples/lost_hosts.py", *sockets, *files],
            env=os.environ | {"PYTHONPATH": str(PACKAGE / "src")},
            text=True,
        ).splitlines()
    finally:
        cluster.run("resume", 1)
    assert first == "host 1 is silent, so host 3 stands in"
    words = Counter(word for f in files for word in f.read_text().lower().split())
    assert len(output) == 10
    assert all(words[word] == int(n) for n, word in map(str.split, output))


def test_the_inventory_gives_ranges_that_can_be_read(cluster: Cluster) -> None:
    (path, data), coflow, client = source(cluster, 1_000), new_id(), cluster.client(1)
    client.submit(coflow, [Flow(0, 1, path), Flow(0, 2, path), Flow(2, 1, path)])
    assert client.watch(coflow).state == "complete"
    stock, _ = client.inventory(coflow)
    assert (stock.host, stock.missing) == (1, [])
    assert list(client.read_many(coflow, *stock.saved)) == [data, data]


def test_a_read_does_not_resume_into_another_version(cluster: Cluster) -> None:
    (path, data), coflow = source(cluster, 24_000_000), new_id()
    cluster.client(0).open(coflow)
    cluster.client(0).add(coflow, 0, [Flow(1, 1, path)])
    chunks = cluster.client(1).stream(coflow, 0)
    next(chunks)
    cluster.run("kill", 1)
    path.write_bytes(data[::-1])
    home = Path(cluster.run("socket", 1)).parent.parent
    shutil.rmtree(home / "data" / "disk-1")
    cluster.run("restart", 1)
    with pytest.raises(RefusedError, match="source_changed"):
        list(chunks)


def test_a_wait_times_out_on_a_daemon_that_does_not_answer(tmp_path: Path) -> None:
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "s"))
        server.listen()
        with pytest.raises(TimeoutError):
            Client(tmp_path / "s").wait(new_id(), timeout=0.05)


def test_patience_starts_afresh_after_a_wait_at_a_working_daemon(
    tmp_path: Path,
) -> None:
    with socket.socket(socket.AF_UNIX) as server, ThreadPoolExecutor(1) as thread:
        server.bind(str(tmp_path / "s"))
        server.listen()
        server.settimeout(10)
        call = thread.submit(Client(tmp_path / "s", patience=1).host)
        answer = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"
        # Each broken call is followed by a probe.
        for seconds, sent in [
            (0, b""),
            (0, answer),
            (1.5, b""),
            (0, answer),
            (0, answer),
        ]:
            with server.accept()[0] as connection:
                connection.recv(4096)
                time.sleep(seconds)
                connection.sendall(sent)
        assert call.result() == {}


def test_read_many_gets_past_a_flow_that_no_connection_lasts_for(
    cluster: Cluster, tmp_path: Path
) -> None:
    (path, data), coflow = source(cluster, 8_000_000), new_id()
    cluster.client(0).submit(coflow, [Flow(0, 1, path)] * 2)
    daemon = str(cluster.run("socket", 1))

    class Proxy(socketserver.BaseRequestHandler):
        """It passes on the first 3 MB of each answer."""

        def handle(self) -> None:
            with socket.socket(socket.AF_UNIX) as far, suppress(OSError):
                far.connect(daemon)
                left, ends = 3_000_000, {far: self.request, self.request: far}
                while left > 0:
                    end = select.select(list(ends), [], [])[0][0]
                    if not (chunk := end.recv(65_536)):
                        return
                    ends[end].sendall(chunk)
                    left -= len(chunk)

    with socketserver.UnixStreamServer(str(tmp_path / "s"), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            flows = Client(tmp_path / "s").read_many(coflow, FlowRange(0, 2))
            assert list(flows) == [data, data]
        finally:
            proxy.shutdown()
