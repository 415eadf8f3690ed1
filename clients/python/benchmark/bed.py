"""A daemon on each host."""

import os
import secrets
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.network import Host

WORKERS = 4
THREADS = 4


@contextmanager
def daemons(hosts: list[Host], gbps: float, folder: Path) -> Iterator[list[str]]:
    """Gives their sockets."""

    def cluster(number: int, *words: object) -> str:
        program = os.environ.get("TAGFLOW", "tagflow")
        name = f"benchmark-{os.getpid()}-{number}"
        command = [
            *hosts[number].enter,
            program,
            "cluster",
            "--name",
            name,
            *map(str, words),
        ]
        return subprocess.check_output(command, text=True).strip()

    start = ["start", "--no-fabric", "--hosts", len(hosts), "--link-gbps", gbps]
    start += [
        "--root",
        folder,
        "--data-root",
        folder,
        "--secret",
        secrets.token_hex(16),
    ]
    start += ["--machines", ",".join(host.address for host in hosts)]
    with ExitStack() as stack:
        for number in range(len(hosts)):
            cluster(number, *start, "--machine", number)
            stack.callback(cluster, number, "stop")
        yield [cluster(number, "socket", number) for number in range(len(hosts))]
