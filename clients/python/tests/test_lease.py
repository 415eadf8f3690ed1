"""The threads that hold leases, and their connections."""

import os
import socket
import threading
import time
from types import SimpleNamespace

from tagflow import _http, _lease


def test_finished_reads_keep_no_threads_and_slow_no_renewal(monkeypatch) -> None:
    pauses, go, renewed = [], threading.Event(), threading.Event()

    def sleep(seconds: float) -> None:
        pauses.append(seconds)
        go.wait()
        time.sleep(0.001)

    monkeypatch.setattr(_lease, "time", SimpleNamespace(sleep=sleep))
    before = set(threading.enumerate())
    # With time stopped, this is a burst of reads however slow the machine is.
    for key in range(100):
        hold = _lease.Hold(key, lambda: None)
        hold.keep(True)
        while len(pauses) <= key:
            time.sleep(0.001)
        hold.close()
    live = _lease.Hold("live", renewed.set)
    live.keep(True)
    threads = set(threading.enumerate()) - before
    go.set()
    assert renewed.wait(30)
    live.close()
    for thread in threads:
        thread.join(30)
        assert not thread.is_alive()
    assert max(pauses) < 0.05


def test_a_child_does_not_keep_a_renewals_connection_open() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        args = (f"http://127.0.0.1:{server.getsockname()[1]}", {}, "/", 30)
        threading.Thread(target=_http.touch, args=args).start()
        with server.accept()[0] as daemon:
            daemon.settimeout(30)
            daemon.recv(4096)
            end, ending = os.pipe()
            if not (child := os.fork()):
                os.close(ending)
                os.read(end, 1)
                os._exit(0)
            try:
                daemon.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
                assert daemon.recv(1) == b""
            finally:
                os.close(ending)
                os.close(end)
                os.waitpid(child, 0)
