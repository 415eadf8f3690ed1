"""The operator and the faults. Each fault begins only once the manual allows another."""

import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from ..record import UPGRADE, Call, Fault, Json
from . import machines
from .fleet import Fleet
from .history import RACKS
from .rules import has_standing
from .work import Work

# Far more than any wait should take, so that a busy machine breaks no rule.
PATIENCE_S = 90
# Each is a method of `Faults`.
USUAL = ["kill", "pause", "kill_all", "move", "destroy_host", "destroy_rack", "replace"]
NEED_ROOT = ["cut_link", "cut_host", "cut_rack", "power_cut", "power_cut_all"]
EVERY = [*USUAL, "visit", "evict", *NEED_ROOT]


class Stuck(Exception):
    """A wait has run out, which the record shows."""


class Faults:
    def __init__(self, fleet: Fleet, work: Work, kinds: list[str], seed: int) -> None:
        self.fleet, self.work, self.kinds = fleet, work, kinds
        self.client, self.rng = work.client, random.Random(seed)

    def run(self, seconds: float) -> None:
        """Makes each kind of fault at least once."""
        end = time.time() + seconds
        time.sleep(2)
        while True:
            for kind in self.rng.sample(self.kinds, len(self.kinds)):
                self.make(getattr(self, kind), self.rng.choice(self.client.hosts))
            if time.time() > end:
                return

    def make(self, fault: Callable[[int], None], host: int) -> None:
        self.client.give_up = time.time() + PATIENCE_S
        fault(host)
        self.await_keepers()
        time.sleep(self.rng.uniform(0.5, 1.5))

    def upgrade(self, program: str) -> None:
        """Stops every host, and starts it on this program. Before and after, a host is replaced and one is emptied."""

        def restart_all(_: int) -> None:
            with (
                self.noted("down", self.client.hosts, UPGRADE),
                self.dead(self.client.hosts),
            ):
                self.fleet.binary = program

        for fault in self.replace, self.move, restart_all, self.replace, self.move:
            time.sleep(2)
            self.make(fault, self.rng.choice(self.client.hosts))

    def others(self, hosts: list[int]) -> list[int]:
        return [host for host in self.client.hosts if host not in hosts]

    def rack_of(self, host: int) -> list[int]:
        return [it for it in self.client.hosts if it % RACKS == host % RACKS]

    def boot(self, host: int) -> None:
        if any(kind.startswith("power_cut") for kind in self.kinds):
            machines.make_disk(self.fleet.homes[host] / "data")
        daemon = self.fleet.launch(self.fleet.homes[host], self.fleet.binary)
        self.fleet.running.append(daemon)

    def until(self, call: Call, holds: Callable[[Json], bool]) -> None:
        while not ((last := self.client.once(call)).settled and holds(last.answer)):
            if time.time() > self.client.give_up:
                raise Stuck
            time.sleep(0.1)

    def await_keepers(self) -> None:
        for host in self.client.hosts:
            look = Call("membership", host, tag="regrouped")
            self.until(look, lambda it: it.get("groups_to_move") == 0)
            look = Call("host", host, tag="caught up")
            self.until(look, lambda it: it.get("handovers_left") == 0)

    def await_standing(self, host: int, standing: str) -> None:
        witness = self.rng.choice(self.others([host]))
        wanted = {"host": host, "standing": standing}
        look = Call("membership", witness, request=wanted, tag="standing")
        self.until(look, lambda it: has_standing(it, host, standing))

    def await_copies(self, host: int) -> None:
        for job in list(self.work.unreleased):
            if job.copies == 2:
                look = Call("status", host, job.id, tag="repaired")
                self.until(look, lambda it: not it.get("at_risk"))

    @contextmanager
    def noted(self, kind: str, hosts: list[int], how: str) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            fault = Fault(kind, hosts, start, time.time(), how)
            self.client.recorder.write("fault", fault)

    def note_exits(self) -> None:
        for host, daemon in enumerate(self.fleet.running):
            if daemon.poll() is not None and host not in self.client.gone:
                self.client.recorder.write("exit", f"host {host}: {daemon.returncode}")

    @contextmanager
    def dead(self, hosts: list[int], keep_disk: bool = True) -> Iterator[None]:
        self.note_exits()
        for host in hosts:
            self.fleet.running[host].kill()
        try:
            yield
        finally:
            for host in hosts:
                self.fleet.restart(host, self.fleet.binary, keep_disk)

    def kill(self, host: int) -> None:
        with self.noted("down", [host], "kill"), self.dead([host]):
            time.sleep(self.rng.choice([0, 0.5, 3]))

    def kill_all(self, _: int) -> None:
        hosts = self.client.hosts
        with self.noted("down", hosts, "kill all"), self.dead(hosts):
            pass

    def evict(self, host: int) -> None:
        with self.noted("down", [host], "evict"):
            with self.dead([host]):
                self.await_standing(host, "evicted")
            self.await_standing(host, "active")

    def power_cut(self, host: int) -> None:
        self.lose_power([host], "power cut")

    def power_cut_all(self, _: int) -> None:
        self.lose_power(self.client.hosts, "power cut of all")

    def lose_power(self, hosts: list[int], how: str) -> None:
        with self.noted("down", hosts, how), self.dead(hosts):
            for host in hosts:
                self.fleet.running[host].wait()
            machines.cut_power([self.fleet.homes[host] / "data" for host in hosts])

    def cut_link(self, host: int) -> None:
        self.cut([host], [self.rng.choice(self.others([host]))], "cut link")

    def cut_host(self, host: int) -> None:
        self.cut([host], self.others([host]), "cut host")

    def cut_rack(self, host: int) -> None:
        self.cut(rack := self.rack_of(host), self.others(rack), "cut rack")

    def cut(self, near: list[int], far: list[int], how: str) -> None:
        out = [(self.fleet.ip(a), self.fleet.ip(b)) for a in near for b in far]
        back = [(b, a) for a, b in out]
        with self.noted("cut", near + far, how):
            machines.cut(self.rng.choice([out, back, out + back, out + back]))
            time.sleep(self.rng.choice([0.5, 1.5, 4, 10]))
            machines.heal()

    def pause(self, host: int) -> None:
        with self.noted("down", [host], "pause"):
            self.fleet.running[host].send_signal(signal.SIGSTOP)
            time.sleep(self.rng.choice([1.5, 4]))
            self.fleet.running[host].send_signal(signal.SIGCONT)

    def move(self, host: int) -> None:
        """The host's disk is emptied once it says that all has moved, which excuses no loss."""
        with self.noted("down", [host], "move"):
            self.client.settle(Call("move", host), roam=False)
            self.disturb(self.rng.choice([host, *self.client.hosts]))
            self.await_keepers()
            look = Call("host", host, tag="moved")
            self.until(look, lambda it: it.get("unmoved_coflows") == 0)
            with self.dead([host], keep_disk=False):
                self.read_shelves([host], least_copies=1)
            self.client.settle(Call("stay", host), roam=False)

    def disturb(self, victim: int) -> None:
        """Half of the moves meet another fault, of a kind that keeps the disks."""
        kinds = [it for it in ("kill", "cut_host", "power_cut") if it in self.kinds]
        if kinds and self.rng.random() < 0.5:
            time.sleep(self.rng.uniform(0, 0.2))
            getattr(self, self.rng.choice(kinds))(victim)

    def replace(self, _: int) -> None:
        """A stable host joins and another of its rack leaves, so each rack always has two."""
        new = self.join(is_transient=False)
        self.leave(self.rng.choice([it for it in self.rack_of(new) if it != new]))

    def visit(self, _: int) -> None:
        host = self.join(is_transient=True)
        time.sleep(2)
        self.leave(host)

    def join(self, is_transient: bool) -> int:
        host = self.fleet.prepare(self.client.hosts, is_transient)
        self.client.apis.append(self.fleet.api(host))
        with self.noted("nuisance", [], "join"):
            self.boot(host)
            self.await_standing(host, "active")
        self.client.hosts = [*self.client.hosts, host]
        self.await_keepers()
        return host

    def leave(self, host: int) -> None:
        """The host is destroyed as soon as the command returns, which excuses no loss."""
        with self.noted("down", [host], "leave"):
            entry = Call("leave", host, start=time.time())
            command = self.fleet.command(host, "leave")
            self.disturb(self.rng.choice(self.others([host])))
            with suppress(subprocess.TimeoutExpired):
                command.communicate(timeout=PATIENCE_S)
            command.kill()
            entry.answer = {"said": command.communicate()[0], "exit": command.wait()}
            entry.end = time.time()
            self.client.recorder.write("call", entry)
            if command.returncode:
                raise Stuck
            self.client.hosts = self.others([host])
            self.client.gone.add(host)
            self.fleet.running[host].kill()
            self.fleet.running[host].wait()
        machines.remove_disk(self.fleet.homes[host] / "data")
        self.read_shelves([], least_copies=1)

    def destroy_host(self, host: int) -> None:
        self.destroy([host], "destroy host")

    def destroy_rack(self, host: int) -> None:
        self.destroy(self.rack_of(host), "destroy rack")

    def destroy(self, hosts: list[int], how: str) -> None:
        witness = self.rng.choice(self.others(hosts))
        self.await_copies(witness)
        with self.noted("disk", hosts, how), self.dead(hosts, keep_disk=False):
            if self.rng.random() < 0.7:
                self.read_shelves(hosts, least_copies=2)
                self.await_copies(witness)

    def read_shelves(self, dead: list[int], least_copies: int) -> None:
        live = self.others(dead)
        for job in list(self.work.complete.jobs):
            self.client.give_up = time.time() + PATIENCE_S
            if job.copies >= least_copies:
                job.read_all(self.rng.choice(live), tag="without")
        if least_copies == 1:
            for job in list(self.work.cancelled.jobs):
                job.search(live)
