"""The procedures of docs/operating.md, under load. Each is said to be safe, so only its restarts excuse anything."""

import random
import subprocess
import time
from functools import partial

from .client import Client
from .daemons import HOSTS, Daemons, free_address
from .record import Fault
from .stories import together

# These only keep records, since the load never names them.
ADDED = [6, 7, 8]


class Maintenance:
    def __init__(self, binary: str, daemons: Daemons, client: Client, seed: int):
        self.binary, self.daemons, self.client = binary, daemons, client
        self.rng = random.Random(seed)

    def tagflow(self, *words: str) -> str:
        return subprocess.check_output([self.binary, *words], text=True, timeout=90)

    def at(self, host: int, *words: str) -> str:
        return self.tagflow(*words, f"--socket={self.daemons.homes[host]}/api.sock")

    def restart(self, host: int) -> None:
        start = time.time()
        self.daemons.restart(host, self.binary)
        fault = Fault("down", [host], start, time.time(), "restart")
        self.client.recorder.write("fault", fault)

    def reload(self, hosts: list[int], pause: float = 0.3) -> None:
        """In any order, and one host takes the change up by a restart."""
        restarts = self.rng.choice(hosts)
        for host in self.rng.sample(hosts, len(hosts)):
            time.sleep(pause)
            self.restart(host) if host == restarts else self.at(host, "reload")

    def settle(self, hosts: list[int]) -> None:
        together(*[partial(self.at, host, "reload", "--wait") for host in hosts])

    def rekey(self, end: float) -> None:
        pause = (end - time.time()) / (3 * len(HOSTS) + 1)
        for step in "add", "switch", "finish":
            self.tagflow("rekey", step, f"--dir={self.daemons.data}")
            self.reload(HOSTS, pause)

    def cut_power(self) -> None:
        """Kills every host, and starts them again in any order."""
        start, hosts = time.time(), list(range(len(self.daemons.running)))
        for daemon in self.daemons.running:
            daemon.kill()
        for host in self.rng.sample(hosts, len(hosts)):
            self.daemons.restart(host, self.binary)
            time.sleep(self.rng.choice([0, 0, 1]))
        fault = Fault("down", hosts, start, time.time(), "power cut")
        self.client.recorder.write("fault", fault)

    def reshape(self, power_cuts: bool, end: float) -> None:
        for step in self.add, self.name_racks, self.replace, self.remove:
            time.sleep(2)
            step()
            if power_cuts:
                self.cut_power()
            self.settle(list(range(len(self.daemons.running))))
            print(f"{step.__name__} ended {end - time.time():.0f} s before the load.")

    def add(self) -> None:
        daemons = self.daemons
        daemons.addresses += [free_address() for _ in ADDED]
        daemons.init(self.binary)
        self.reload(HOSTS)
        start = time.time()
        for host in ADDED:
            daemons.homes.append(daemons.data / f"host-{host}")
            daemons.running.append(daemons.launch(daemons.homes[host], self.binary))
        time.sleep(1)
        fault = Fault("down", ADDED, start, time.time(), "added")
        self.client.recorder.write("fault", fault)

    def name_racks(self) -> None:
        for host in HOSTS + ADDED:
            self.daemons.addresses[host] += f" rack=r{host // 3}"
        self.daemons.init(self.binary)
        self.reload(HOSTS + ADDED)

    def replace(self) -> None:
        """The new machine has the old one's key and sources, at another address."""
        daemons, host, start = self.daemons, self.rng.choice(HOSTS), time.time()
        daemons.running[host].kill()
        old, new = daemons.addresses[host].split()[0], free_address()
        daemons.addresses[host] = f"{new} rack=r{host // 3}"
        path = daemons.data / "hosts.txt"
        path.write_text(path.read_text().replace(f" {old} ", f" {new} "))
        daemons.restart(host, self.binary, keep_disk=False)
        fault = Fault("disk", [host], start, time.time(), "replaced")
        self.client.recorder.write("fault", fault)

    def remove(self) -> None:
        together(*[partial(self.at, host, "drain", "--wait") for host in ADDED])
        start, path = time.time(), self.daemons.data / "hosts.txt"
        for _ in ADDED:
            daemon = self.daemons.running.pop()
            daemon.terminate()
            daemon.wait()
        self.at(HOSTS[0], "hosts", "remove", *map(str, ADDED))
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(lines[: -len(ADDED)]))
        self.reload(HOSTS)
        fault = Fault("down", ADDED, start, time.time(), "removed")
        self.client.recorder.write("fault", fault)
