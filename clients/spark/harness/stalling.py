"""Stands in for a daemon's socket, and stops its answers in mid-flow."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingUnixStreamServer


@contextmanager
def reads_stalled(path: Path, after_bytes: int) -> Iterator[None]:
    """A connection that reads flows gets only so many more bytes. Other calls are answered."""
    real = path.rename(path.with_name("real.sock"))

    class Relay(BaseRequestHandler):
        reads = False

        def handle(self) -> None:
            with socket.socket(socket.AF_UNIX) as daemon, suppress(OSError):
                daemon.connect(str(real))
                threading.Thread(target=self.answer, args=[daemon], daemon=True).start()
                while data := self.request.recv(1 << 16):
                    self.reads |= b"/read " in data or b"/flows/" in data
                    daemon.sendall(data)
                daemon.shutdown(socket.SHUT_RDWR)

        def answer(self, daemon: socket.socket) -> None:
            left = after_bytes
            with suppress(OSError):
                while left and (data := daemon.recv(left)):
                    left -= len(data) if self.reads else 0
                    self.request.sendall(data)
                if left:
                    self.request.shutdown(socket.SHUT_WR)

    class Server(ThreadingUnixStreamServer):
        daemon_threads = True
        request_queue_size = 128

    with Server(str(path), Relay) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
            real.replace(path)
