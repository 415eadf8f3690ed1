"""Hosts in three racks, each at an address of its own, which further machines can join."""

import re
import subprocess
from pathlib import Path

from ..daemons import Daemons, free_address
from .history import RACKS

# A silent holder is replaced after a quarter of this.
HOST_TIMEOUT_S = 8
SETTINGS = {
    "host_timeout_ms": HOST_TIMEOUT_S * 1000,
    "evict_after_ms": 5000,
    "realtime": "false",
}


class Fleet(Daemons):
    def __init__(self, binary: str, data: Path, root: Path) -> None:
        super().__init__(binary, data, root, RACKS)
        self.binary = binary
        for home in self.homes:
            text = (path := home / "tagflow.toml").read_text()
            for key, value in SETTINGS.items():
                text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
                assert count == 1, f"{path} has no line for {key}"
            path.write_text(text)
        self.template = re.sub(r"(?m)^(host|hosts_file) = .*\n", "", text)

    def ip(self, host: int) -> str:
        return f"127.0.{1 + host // 250}.{1 + host % 250}"

    def api(self, host: int) -> str:
        return f"{self.homes[host]}/api.sock"

    def command(self, host: int, *words: str) -> subprocess.Popen[str]:
        line = [self.binary, *words, f"--socket={self.api(host)}"]
        return subprocess.Popen(
            line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def prepare(self, seeds: list[int], is_transient: bool) -> int:
        """Writes the next machine's files, and returns the number that it will get."""
        host = len(self.homes)
        token, _ = self.command(seeds[0], "token", "create", "--stable").communicate()
        self.addresses.append(free_address(self.ip(host)))
        self.homes.append(home := self.data / f"host-{host}")
        home.mkdir()
        (home / "tagflow.toml").write_text(
            f"{self.template}[join]\n"
            f"seeds = {[self.addresses[seed].split()[0] for seed in seeds]}\n"
            f"token = '{max(token.split(), key=len)}'\n"
            f"address = '{self.addresses[host]}'\n"
            f"transient = {str(is_transient).lower()}\n"
            f"rack = 'r{host % RACKS}'\n"
        )
        return host
