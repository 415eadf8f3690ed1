"""Six hosts that are started by hand, for the checks that change their release."""

import argparse
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from . import judge, sources
from .client import Client
from .record import Recorder, read_record

HOSTS = list(range(6))
LINK_GBPS = 1


class Daemons:
    """Hosts on loopback, set up as docs/operating.md says."""

    def __init__(self, binary: str, data: Path, root: Path) -> None:
        with ExitStack() as stack, (data / "addresses").open("w") as addresses:
            for _ in HOSTS:
                probe = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                probe.bind(("127.0.0.1", 0))
                print(f"127.0.0.1:{probe.getsockname()[1]}", file=addresses)
        flags = [f"--dir={data}", f"--root={root}", f"--gbps={LINK_GBPS}", "--in-place"]
        command = [binary, "init", addresses.name, *flags]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.homes = [data / f"host-{host}" for host in HOSTS]
        self.running: list[subprocess.Popen[bytes]] = []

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
            for file in (self.homes[host] / "data").iterdir():
                file.unlink()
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
