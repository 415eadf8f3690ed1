"""What ends a call that waits, and what does not."""

import http.server
import os
import signal
import socket
import ssl
import subprocess
import threading
from pathlib import Path

import pytest
from conftest import Cluster
from tagflow import Client, Flow, RefusedError, UnreachableError, _http, new_id


@pytest.fixture(autouse=True)
def short_silences(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_http, "_LEAST_SILENCE_SECONDS", 0.5)


def test_calls_at_a_paused_daemon_end_with_the_patience(tmp_path: Path) -> None:
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "s"))
        server.listen()
        client, large = Client(tmp_path / "s", patience=1), [Flow(0, 1, "a" * 10**7)]
        for call in (
            client.host,
            lambda: client.read(new_id(), 0),
            lambda: client.submit(new_id(), large),
        ):
            with pytest.raises(UnreachableError, match="paused"):
                call()


def test_a_read_waits_past_the_patience_at_a_daemon_that_answers(
    cluster: Cluster,
) -> None:
    client, coflow = Client(cluster.run("socket", 1), patience=1), new_id()
    early, late = cluster.root / new_id(), cluster.root / new_id()
    early.write_bytes(b"rows")
    client.submit(coflow, [Flow(0, 1, late, late=True)])
    threading.Timer(2, early.rename, [late]).start()
    assert client.read(coflow, 0) == b"rows"


def test_the_applications_timeout_ends_a_call_whatever_it_says(tmp_path: Path) -> None:
    def ring(*_: object) -> None:
        raise TimeoutError("timed out")

    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "s"))
        server.listen()
        before = signal.signal(signal.SIGUSR1, ring)
        threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGUSR1]).start()
        with pytest.raises(TimeoutError):
            Client(tmp_path / "s", patience=4).read(new_id(), 0)
        signal.signal(signal.SIGUSR1, before)


def test_a_proxy_with_tls_is_checked_and_waited_for(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    statuses = [502, 503, 504, 200, 200]

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(statuses.pop(0))
            self.send_header("Content-Length", "2")
            self.end_headers()
            self.wfile.write(b"{}")

    key, certificate = tmp_path / "key", tmp_path / "certificate"
    words = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=proxy -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*words.split(), "-keyout", key, "-out", certificate], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with http.server.HTTPServer(("127.0.0.1", 0), Proxy) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            url = f"https://127.0.0.1:{server.server_port}"
            with pytest.raises(UnreachableError, match="certificate"):
                Client(url, patience=0).host()
            monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
            _http._tls.cache_clear()
            assert Client(url).host() == {} and not statuses
        finally:
            server.shutdown()


def test_only_a_brief_overload_is_waited_out() -> None:
    hints = [200, 200, 1000, 200]

    class Daemon(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = b'{"code":"overloaded","message":"","retry_after_ms":%d}'
            body %= hints.pop(0)
            self.send_response(429)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Daemon) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(RefusedError):
            Client(f"http://127.0.0.1:{server.server_port}").host()
        server.shutdown()
    assert hints == [200]
