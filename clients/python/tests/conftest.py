"""A real local cluster, run by the binary that TAGFLOW names or that is on PATH."""

import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from tagflow import Client

PROGRAM = os.environ.get("TAGFLOW", "tagflow")
NAME = f"pytest-{os.getpid()}"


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
    cluster = Cluster(NAME, tmp_path_factory.mktemp("sources"))
    start = cluster.command("start", "--foreground", "--root", cluster.root)
    with subprocess.Popen(start, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.readline(), "the cluster did not start"
        yield cluster
        cluster.run("stop")


@pytest.fixture(scope="session", autouse=True)
def only_our_cluster() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TAGFLOW_CLUSTER", NAME)
        patch.delenv("TAGFLOW_SOCKET", raising=False)
        yield
