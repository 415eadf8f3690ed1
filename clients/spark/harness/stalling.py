"""Stands in for a daemon's socket, and holds back calls or their answers."""

import socket
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingUnixStreamServer


class Relay(BaseRequestHandler):
    """Passes one connection's calls to the daemon."""

    def handle(self) -> None:
        real = Path(self.request.getsockname()).with_name("real.sock")
        with socket.socket(socket.AF_UNIX) as daemon, suppress(OSError):
            daemon.connect(str(real))
            threading.Thread(target=self.answer, args=[daemon], daemon=True).start()
            while data := self.request.recv(1 << 16):
                self.before_passing(data)
                daemon.sendall(data)
            daemon.shutdown(socket.SHUT_RDWR)

    def before_passing(self, data: bytes) -> None:
        raise NotImplementedError

    def answer(self, daemon: socket.socket) -> None:
        raise NotImplementedError


class Server(ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = 128


@contextmanager
def relayed(path: Path, relay: type[Relay]) -> Iterator[None]:
    real = path.rename(path.with_name("real.sock"))
    with Server(str(path), relay) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
            real.replace(path)


def reads_stalled(path: Path, after_bytes: int) -> AbstractContextManager[None]:
    """A connection that reads flows gets only so many more bytes. Other calls are answered."""

    class Stalling(Relay):
        reads = False

        def before_passing(self, data: bytes) -> None:
            self.reads |= b"/read " in data or b"/flows/" in data

        def answer(self, daemon: socket.socket) -> None:
            left = after_bytes
            with suppress(OSError):
                while left and (data := daemon.recv(left)):
                    left -= len(data) if self.reads else 0
                    self.request.sendall(data)
                if left:
                    self.request.shutdown(socket.SHUT_WR)

    return relayed(path, Stalling)


def batches_overtaken(
    path: Path, refused: threading.Event
) -> AbstractContextManager[None]:
    """No batch reaches the daemon until a read has been refused for want of one."""

    class Overtaking(Relay):
        def before_passing(self, data: bytes) -> None:
            if b"/batches/" in data:
                refused.wait()

        def answer(self, daemon: socket.socket) -> None:
            with suppress(OSError):
                while data := daemon.recv(1 << 16):
                    if b"the coflow has no flow" in data:
                        refused.set()
                    self.request.sendall(data)
                self.request.shutdown(socket.SHUT_WR)

    return relayed(path, Overtaking)
