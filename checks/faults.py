"""Faults on a local cluster, within the budget of docs/guarantees.md."""

import argparse
import json
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .client import Client
from .coflow import WORST_CLOCK_S
from .progress import STALL_S
from .record import Call, Fault, Json

Step = Callable[["Faults", list[int]], None]


class Cluster:
    def __init__(self, binary: str, name: str) -> None:
        self.binary, self.name = binary, name

    def __call__(self, *words: object) -> str:
        command = [self.binary, "cluster", *map(str, words), "--name", self.name]
        return subprocess.run(
            command, check=True, stdout=subprocess.PIPE, text=True
        ).stdout.strip()

    def hosts(self) -> dict[int, Json]:
        """The state of each host's process."""
        states = json.loads(self("status", "--json"))["processes"]["hosts"]
        return {int(host): state for host, state in states.items()}


class Faults:
    def __init__(
        self, cluster: Cluster, client: Client, data: Path, args: argparse.Namespace
    ) -> None:
        self.cluster, self.client, self.data, self.args = cluster, client, data, args
        self.rng = random.Random(args.seed)
        # An old or damaged disk uses up its part of the allowance for the rest of the run.
        count = len(client.hosts)
        self.victims = self.rng.sample(
            client.hosts, 3 if count >= 6 else 2 if count >= 4 else 1
        )
        self.wipes_until = 0.0
        # Some space on a disk that returns while its daemon runs is freed only at the next start.
        self.owed_a_restart: set[int] = set()

    def run(self, more: list[Step], end: float) -> None:
        keep_disks = self.args.keep_disks
        self.wipes_until = (time.time() + end) / 2
        faults: list[Callable[[list[int]], None]] = [
            self.kill,
            self.pause,
            self.cut,
            self.kill if keep_disks else self.lose_disk,
            self.fail_sync if keep_disks else self.lose_disk,
            self.mangle,
            self.fail_sync,
            self.lag,
            self.stutter,
            self.slow_disk,
            self.shift_clock,
            self.rest,
            *[partial(fault, self) for fault in more],
        ]
        if self.args.disks > 1 and not keep_disks:
            faults += [self.fail_one_disk, self.empty_one_disk]
        if self.args.only:
            named = {getattr(f, "func", f).__name__: f for f in faults}
            faults = [named[name] for name in self.args.only.split(",")]
        self.heal()
        time.sleep(1)
        self.kill(self.victims)
        while time.time() < end:
            time.sleep(self.rng.uniform(0, 2.5))
            self.note_exits()
            count = self.rng.choice([1, 1, 1, 2, 2, 3, len(self.client.hosts)])
            hosts = self.rng.sample(
                self.client.hosts, min(count, len(self.client.hosts))
            )
            self.rng.choice(faults)(hosts)
        self.cluster("heal")
        self.note_exits()
        if self.owed_a_restart:
            self.kill(sorted(self.owed_a_restart))

    def heal(self) -> None:
        """Ends the network's faults, but for those that last as long as the load."""
        self.cluster("heal")
        if self.args.network:
            self.cluster("fault", *self.args.network.split())

    def rest(self, hosts: list[int]) -> None:
        """Long enough for what the last fault has left stuck to show."""
        time.sleep(STALL_S + 3)

    def outage(self) -> None:
        time.sleep(self.rng.choice([0.01, 0.3, 1.5, 3, 7]) * self.rng.uniform(0.7, 1))

    def note(self, kind: str, hosts: list[int], start: float, how: str) -> None:
        self.client.recorder.write("fault", Fault(kind, hosts, start, time.time(), how))

    def note_exits(self) -> None:
        for host, state in self.cluster.hosts().items():
            if "running" not in state:
                self.client.recorder.write("exit", f"host {host}: {state}")
                self.cluster("restart", host)

    def disk(self, host: int) -> Path:
        return next(self.data.glob("*.data")) / f"disk-{host}"

    def disks(self, host: int) -> list[Path]:
        first = self.disk(host)
        more = [first.with_suffix(f".{n}") for n in range(1, self.args.disks)]
        return [first, *more]

    def add_disks(self) -> None:
        """Gives each host its other disks, as docs/storage.md says."""
        for host in self.client.hosts if self.args.disks > 1 else []:
            first, *more = disks = self.disks(host)
            for disk in more:
                shutil.copytree(first / "faults", disk / "faults")
            self.list_disks(host, disks)
            self.cluster("restart", host)

    def list_disks(self, host: int, disks: list[Path]) -> None:
        config = Path(self.client.apis[host]).with_name("tagflow.toml")
        line = f"dir = {json.dumps([str(disk) for disk in disks])}"
        config.write_text(re.sub("(?m)^dir = .*", line, config.read_text()))

    def files(self, disks: list[Path]) -> list[Path]:
        return [path for disk in disks for path in disk.iterdir() if path.is_file()]

    def backup(self, disk: Path) -> Path:
        return self.data / "backups" / disk.name

    def back_up(self, hosts: list[int]) -> None:
        for disk in [disk for host in hosts for disk in self.disks(host)]:
            shutil.rmtree(self.backup(disk), ignore_errors=True)
            switches = shutil.ignore_patterns("faults")
            shutil.copytree(disk, self.backup(disk), ignore=switches)

    def kill(self, hosts: list[int]) -> None:
        start = time.time()
        self.cluster("kill", *hosts)
        for host in sorted({*hosts} & {*self.victims}):
            if not self.backup(self.disk(host)).exists() or self.rng.random() < 0.3:
                self.back_up([host])
        self.outage()
        self.cluster("restart", *hosts)
        self.note("down", hosts, start, "kill")

    def pause(self, hosts: list[int]) -> None:
        start = time.time()
        self.cluster("pause", *hosts)
        self.outage()
        self.cluster("resume", *hosts)
        self.note("down", hosts, start, "pause")

    def cut(self, hosts: list[int]) -> None:
        start, one_way = time.time(), self.rng.random() < 0.5
        hosts = hosts[: len(self.client.hosts) - 1]
        self.cluster("partition", *hosts, *(["--one-way"] if one_way else []))
        self.overlap()
        self.heal()
        self.note("cut", hosts, start, "one-way cut" if one_way else "cut")

    def mangle(self, hosts: list[int]) -> None:
        start = time.time()
        self.cluster(
            "fault", "--loss=8%", "--duplicate=10%", "--reorder=20%", "--corrupt=2%"
        )
        self.overlap()
        self.heal()
        self.note("nuisance", self.client.hosts, start, "loss")

    def lag(self, hosts: list[int]) -> None:
        """Every host answers late. When that ends, new datagrams pass those still on their way."""
        start = time.time()
        self.cluster("fault", f"--delay-ms={self.rng.choice([20, 200, 600])}")
        self.overlap()
        self.heal()
        self.note("nuisance", self.client.hosts, start, "delay")

    def stutter(self, hosts: list[int]) -> None:
        """Hosts run for a moment in each half second, as if short of CPU."""
        start = time.time()
        for _ in range(self.rng.choice([4, 20])):
            self.cluster("pause", *hosts)
            time.sleep(self.rng.uniform(0.2, 0.7))
            self.cluster("resume", *hosts)
            time.sleep(0.05)
        self.note("nuisance", hosts, start, "stutter")

    def slow_disk(self, hosts: list[int]) -> None:
        """Builds a backlog at the hot receiver too, and crashes a host that has one."""
        start, hosts = time.time(), sorted({0, *hosts})
        switches = [disk / "faults" / "slow" for h in hosts for disk in self.disks(h)]
        usual = switches[0].read_text()
        for switch in switches:
            switch.write_text(str(self.rng.choice([8_000_000, 40_000_000])))
        time.sleep(self.rng.uniform(1, 3))
        self.rng.choice([self.kill, self.fail_sync])(hosts[:1])
        for switch in switches:
            switch.write_text(usual)
        self.note("nuisance", hosts, start, "slow disk")

    def shift_clock(self, hosts: list[int]) -> None:
        """The clocks stay wrong."""
        most = WORST_CLOCK_S * 1000
        for host in hosts:
            offset = self.rng.choice([-1, 1]) * self.rng.choice([50, 5_000, most])
            (self.disk(host) / "faults" / "clock-offset").write_text(str(offset))
        self.note("nuisance", hosts, time.time(), "clock jump")

    def fail_sync(self, hosts: list[int]) -> None:
        """Each host's next sync fails, and destroys what it should have saved."""
        start = time.time()
        disks = [self.rng.choice(self.disks(host)) for host in hosts]
        switches = [disk / "faults" / "fail-sync" for disk in disks]
        for switch in switches:
            switch.touch()
        while any(s.exists() for s in switches) and time.time() < start + 2:
            time.sleep(0.02)
        failed = [host for host, s in zip(hosts, switches) if not s.exists()]
        for switch in switches:
            switch.unlink(missing_ok=True)
        self.note("down", failed, start, "failed sync")

    def overlap(self) -> None:
        """Lets a network fault last, at times with another fault inside it."""
        if self.rng.random() < 0.4:
            self.rng.choice([self.kill, self.pause])(
                [self.rng.choice(self.client.hosts)]
            )
        self.outage()

    def lose_disk(self, hosts: list[int]) -> None:
        """A rack loses its state, or one host does, or the victims do at once. Another may be restarting."""
        wiping, size = time.time() < self.wipes_until, self.args.rack_hosts
        if wiping and size:
            rack = [h for h in self.client.hosts if h // size == hosts[0] // size]
            self.replace_disks(rack, rack, "empty")
            for host in rack:
                self.await_repair(host)
            return
        if wiping:
            self.replace_disks(hosts[:1], sorted(hosts[:2]), "empty")
            return self.await_repair(hosts[0])
        victims = self.victims[: self.rng.choice([1, 2, 3, 3])]
        how = self.rng.choice(["old", "old", "old", "corrupt", "corrupt", "empty"])
        self.replace_disks(victims, sorted({*victims, *hosts[1:2]}), how)

    def replace_disks(self, hosts: list[int], down: list[int], how: str) -> None:
        start = time.time()
        self.cluster("kill", *down)
        for host in hosts:
            if how == "corrupt":
                self.corrupt(host)
                continue
            disks = self.disks(host)
            for file in self.files(
                [self.rng.choice(disks)] if how == "one empty" else disks
            ):
                file.unlink()
            for disk in disks if how == "old" else []:
                shutil.copytree(self.backup(disk), disk, dirs_exist_ok=True)
        self.outage()
        self.cluster("restart", *down)
        self.note("disk", hosts, start, f"{how} disk")
        self.note("down", down, start, "kill")

    def accept_restore(self, host: int) -> None:
        socket = Path(self.client.apis[host])
        accept = ["restore", "accept", f"--config={socket.with_name('tagflow.toml')}"]
        for words in accept, ["reload", f"--socket={socket}"]:
            subprocess.check_output([self.cluster.binary, *words])

    def empty_one_disk(self, hosts: list[int]) -> None:
        """That disk may have had the only copy of the latest records."""
        victim = [self.rng.choice(self.victims)]
        self.replace_disks(victim, victim, "one empty")
        self.await_repair(victim[0])

    def fail_one_disk(self, hosts: list[int]) -> None:
        """One disk of each host can be neither read nor written for a while."""
        start, disks = time.time(), [self.rng.choice(self.disks(h)) for h in hosts]
        switches = [
            d / "faults" / s for d in disks for s in ("fail-reads", "fail-writes")
        ]
        for switch in switches:
            switch.touch()
        self.outage()
        for switch in switches:
            switch.unlink()
        # It is tried each second.
        time.sleep(2)
        self.note("unreadable", hosts, start, "failed disk")

    def await_repair(self, host: int) -> None:
        def has_caught_up() -> bool:
            state = self.client.once(Call("host", host)).answer
            return state.get("handovers_left") == 0

        self.wait_until(has_caught_up, f"host {host} has not caught up", 0.2)

    def wait_until(self, holds: Callable[[], bool], failure: str, pause: float) -> None:
        """Fails with every host's state and the end of its log, once the clients have given up."""
        while not holds():
            if time.time() > self.client.give_up:
                states = map(self.describe, self.client.hosts)
                raise TimeoutError("\n".join([failure, *states]))
            time.sleep(pause)

    def describe(self, host: int) -> str:
        state = json.dumps(self.client.once(Call("host", host), 4.0).answer)
        log = Path(self.client.apis[host]).with_name("log").read_text()
        return "\n".join([f"== host {host}: {state}", *log.splitlines()[-30:]])

    def corrupt(self, host: int) -> None:
        for path in self.files(self.disks(host)):
            size = path.stat().st_size
            with path.open("r+b") as file:
                for _ in range(self.rng.choice([0, 1, 30]) if size else 0):
                    place = self.rng.randrange(size)
                    file.seek(place)
                    flipped = file.read(1)[0] ^ 1 << self.rng.randrange(8)
                    file.seek(place)
                    file.write(bytes([flipped]))
                if self.rng.random() < 0.1:
                    file.truncate(self.rng.randint(0, size))
