"""A real local cluster, run by the binary that TAGFLOW names or that is on PATH."""

import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from tagflow import Client

PROGRAM = os.environ.get("TAGFLOW", "tagflow")


@dataclass
class Cluster:
    name: str
    root: Path

    def command(self, *words: object) -> list[str]:
        return [PROGRAM, "cluster", "--name", self.name, *map(str, words)]

    def run(self, *words: object) -> str:
        return subprocess.check_output(self.command(*words), text=True).strip()

    def client(self, host: int, key: str | None = None) -> Client:
        return Client(self.run("socket", host), key=key)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(f"pytest-{os.getpid()}", tmp_path_factory.mktemp("sources"))
    start = cluster.command("start", "--foreground", "--root", cluster.root)
    with subprocess.Popen(start, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.readline(), "the cluster did not start"
        yield cluster
        cluster.run("stop")
