"""One machine's daemons, and calls to them."""

import asyncio
import json
import shutil
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .workload import pool

FIRST_PORT = 7400
STARTS = 6


@dataclass
class Place:
    """Where a host runs."""

    machine: int
    address: str
    is_stable: bool


def read_places(path: Path) -> list[Place]:
    """Each line has a machine's address, its receivers and its senders. Receivers come first in the list."""
    places = []
    for machine, line in enumerate(path.read_text().splitlines()):
        address, receivers, senders = line.split()
        places += [
            Place(machine, f"{address}:{FIRST_PORT + slot}", slot < int(receivers))
            for slot in range(int(receivers) + int(senders))
        ]
    return sorted(places, key=lambda place: not place.is_stable)


class Refused(Exception):
    """An answer that is no success."""


@dataclass
class Daemon:
    home: Path
    idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = field(
        default_factory=list
    )

    async def call(self, method: str, route: str, body: bytes = b"") -> bytes:
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        reader, writer = (
            self.idle.pop()
            if self.idle
            else await asyncio.open_unix_connection(self.home / "api.sock")
        )
        start = f"{method} {route} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}"
        writer.write(f"{start}\r\n\r\n".encode() + body)
        head, parts = (await reader.readuntil(b"\r\n\r\n")).lower(), []
        if b"content-length:" in head:
            length = int(head.split(b"content-length:")[1].split()[0])
            parts.append(await reader.readexactly(length))
        elif b"chunked" in head:
            while not parts or parts[-1]:
                length = int(await reader.readuntil(b"\r\n"), 16)
                parts.append((await reader.readexactly(length + 2))[:-2])
        self.idle.append((reader, writer))
        if int(head.split()[1]) >= 300:
            raise Refused(b"".join(parts).decode())
        return b"".join(parts)

    async def get(self, route: str) -> Any:
        return json.loads(await self.call("GET", route))

    async def run(self, command: list[str]) -> None:
        """Starts it until it is healthy, as a supervisor would."""
        for _ in range(STARTS):
            with open(self.home / "log", "ab") as log:  # noqa: ASYNC230
                process = subprocess.Popen(  # noqa: ASYNC220
                    [*command, "--config", self.home / "tagflow.toml"],
                    stdout=log,
                    stderr=log,
                )
            while process.poll() is None:
                try:
                    await self.call("GET", "/healthz")
                    return
                except (OSError, EOFError, Refused):
                    await asyncio.sleep(0.2)
            print(f"{self.home} ended with {process.returncode}", flush=True)
            await asyncio.sleep(1)
        raise RuntimeError((self.home / "log").read_text()[-1000:])


@dataclass
class Machine:
    number: int
    places: list[Place]
    home: Path

    def __post_init__(self) -> None:
        self.root = self.home / "sources"
        self.daemons = {
            host: Daemon(self.home / f"host-{host}")
            for host, place in enumerate(self.places)
            if place.machine == self.number
        }

    def found(self, cluster: Path) -> list[Daemon]:
        """Sets up the receivers from what `tagflow init --in-place` wrote."""
        self.root.mkdir(parents=True, exist_ok=True)
        stable = [
            it for host, it in self.daemons.items() if self.places[host].is_stable
        ]
        shutil.copy(cluster / "hosts.txt", self.home)
        for daemon in stable:
            shutil.copytree(cluster / daemon.home.name, daemon.home)
            config = daemon.home / "tagflow.toml"
            text = config.read_text()
            config.write_text(text.replace("realtime = true", "realtime = false"))
        return stable

    def join(self, token: str, gbps: float, datagram_bytes: int) -> list[Daemon]:
        """Sets up the senders, and their sources."""
        stable = [place.address for place in self.places if place.is_stable]
        joining = [host for host in self.daemons if host >= len(stable)]
        if joining:
            (self.root / "pool").write_bytes(pool())
        for host in joining:
            self.daemons[host].home.mkdir()
            (self.daemons[host].home / "tagflow.toml").write_text(
                f'key_file = "host.key"\nroots = ["{self.root}"]\n'
                f'[join]\nseeds = {json.dumps(stable[:3])}\ntoken = "{token}"\n'
                f'transient = true\naddress = "{self.places[host].address}"\n'
                f"[link]\ngbps = {gbps}\nrealtime = false\ndatagram_bytes = {datagram_bytes}\n"
            )
        return [self.daemons[host] for host in joining]

    async def host_numbers(self) -> list[int]:
        """The cluster's number for each host of the workload."""
        membership = await next(iter(self.daemons.values())).get("/v1/membership")
        numbers = {it["address"]: it["host"] for it in membership["hosts"]}
        return [numbers[place.address] for place in self.places]


async def start(daemons: list[Daemon], tagflow: str) -> None:
    began = time.monotonic()
    command = [tagflow, "daemon", "--log-json"]
    await asyncio.gather(*(daemon.run(command) for daemon in daemons))
    print(f"{len(daemons)} healthy in {time.monotonic() - began:.1f} s")
