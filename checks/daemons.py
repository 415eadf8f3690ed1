"""Six hosts that are started by hand, for the checks that change their release."""

import argparse
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from pathlib import Path

from . import judge, sources
from .client import Client
from .record import Recorder, read_record

HOSTS = list(range(6))
LINK_GBPS = 1
# Below those that the kernel chooses, which a daemon's own sockets could take first.
PORTS = count(random.randrange(10_000, 30_000))


def free_address(ip: str = "127.0.0.1") -> str:
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
            probe.bind((ip, port := next(PORTS)))
            return f"{ip}:{port}"


class Daemons:
    """Hosts on loopback, set up as docs/operating.md says."""

    def __init__(self, binary: str, data: Path, root: Path, racks: int = 0) -> None:
        self.data, self.root = data, root
        self.addresses = [
            free_address(self.ip(host)) + (f" rack=r{host % racks}" if racks else "")
            for host in HOSTS
        ]
        self.init(binary)
        self.homes = [data / f"host-{host}" for host in HOSTS]
        self.running: list[subprocess.Popen[bytes]] = []

    def ip(self, host: int) -> str:
        return "127.0.0.1"

    def init(self, binary: str, *flags: str) -> None:
        path = self.data / "addresses"
        path.write_text("".join(f"{address}\n" for address in self.addresses))
        flags += f"--dir={self.data}", f"--root={self.root}", f"--gbps={LINK_GBPS}"
        command = [binary, "init", str(path), "--in-place", *flags]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start(self, binary: str) -> None:
        self.kill()
        self.running = [self.launch(home, binary) for home in self.homes]

    def launch(self, home: Path, binary: str) -> subprocess.Popen[bytes]:
        with (home / "log").open("a") as log:
            command = [binary, "daemon", f"--config={home}/tagflow.toml"]
            return subprocess.Popen(command, stderr=log)

    def restart(self, host: int, binary: str, keep_disk: bool = True) -> None:
        """Returns once the host listens again."""
        self.running[host].terminate()
        self.running[host].wait()
        if not keep_disk:
            shutil.rmtree(self.homes[host] / "data", ignore_errors=True)
        self.running[host] = self.launch(self.homes[host], binary)
        while self.running[host].poll() is None:
            with socket.socket(socket.AF_UNIX) as probe:
                if probe.connect_ex(f"{self.homes[host]}/api.sock") == 0:
                    return
            time.sleep(0.02)
        raise RuntimeError(f"host {host} did not start under {binary}")

    def keep_logs(self, recorder: Recorder, path: Path) -> None:
        logs = [(home / "log").read_text() for home in self.homes]
        path.write_text("\n".join(logs))
        for host, log in enumerate(logs):
            recorder.note_damage(host, log)

    def kill(self) -> None:
        for daemon in self.running:
            daemon.kill()
        while self.running:
            self.running.pop().wait()


def check(
    parser: argparse.ArgumentParser,
    run: Callable[[argparse.Namespace, Daemons, Client, str], None],
) -> None:
    """Sets the hosts up under the old release, lets `run` start and use them, and judges its record."""
    parser.add_argument("old", type=shutil.which)
    parser.add_argument("new", type=shutil.which)
    parser.add_argument("--record", type=Path, required=True)
    args = parser.parse_args()
    if args.old is None or args.new is None:
        parser.error("the check needs both tagflow binaries")
    with (
        tempfile.TemporaryDirectory(prefix="check-") as data,
        sources.published(Path(data) / "sources", HOSTS) as root,
    ):
        daemons = Daemons(args.old, Path(data), root)
        apis = [f"{home}/api.sock" for home in daemons.homes]
        client = Client(apis, Recorder(args.record))
        try:
            run(args, daemons, client, str(root))
        finally:
            daemons.kill()
            daemons.keep_logs(client.recorder, args.record.with_suffix(".log"))
    sys.exit(judge.report(read_record([args.record])))
