"""The operator and the faults. Each fault begins only once the manual allows another."""

import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ..daemons import HOSTS, Daemons
from ..record import Call, Fault, Json
from .rules import RACKS
from .work import Work

# Far more than any wait should take, so that a busy machine breaks no rule.
PATIENCE_S = 90


class Stuck(Exception):
    """A wait has run out, which the record shows."""


class Faults:
    def __init__(self, binary: str, daemons: Daemons, work: Work, seed: int) -> None:
        self.binary, self.daemons, self.work = binary, daemons, work
        self.client, self.rng = work.client, random.Random(seed)

    def run(self, seconds: float) -> None:
        """Makes every kind of fault at least once."""
        end = time.time() + seconds
        steps = [self.kill, self.pause, self.kill_all, self.move]
        steps += [self.destroy_host, self.destroy_rack]
        time.sleep(2)
        while True:
            for step in self.rng.sample(steps, len(steps)):
                self.client.give_up = time.time() + PATIENCE_S
                step(self.rng.choice(HOSTS))
                self.await_keepers()
                time.sleep(self.rng.uniform(0.5, 1.5))
            if time.time() > end:
                return

    def until(self, call: Call, holds: Callable[[Json], bool]) -> None:
        while not ((last := self.client.once(call)).settled and holds(last.answer)):
            if time.time() > self.client.give_up:
                raise Stuck
            time.sleep(0.1)

    def await_keepers(self) -> None:
        for host in HOSTS:
            look = Call("host", host, tag="caught up")
            self.until(look, lambda it: it.get("handovers_left") == 0)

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
        for host, daemon in enumerate(self.daemons.running):
            if daemon.poll() is not None:
                self.client.recorder.write("exit", f"host {host}: {daemon.returncode}")

    @contextmanager
    def dead(self, hosts: list[int], keep_disk: bool = True) -> Iterator[None]:
        self.note_exits()
        for host in hosts:
            self.daemons.running[host].kill()
        try:
            yield
        finally:
            for host in hosts:
                self.daemons.restart(host, self.binary, keep_disk)

    def kill(self, host: int) -> None:
        with self.noted("down", [host], "kill"), self.dead([host]):
            time.sleep(self.rng.choice([0, 0.5, 3]))

    def kill_all(self, _: int) -> None:
        with self.noted("down", HOSTS, "kill all"), self.dead(HOSTS):
            pass

    def pause(self, host: int) -> None:
        with self.noted("down", [host], "pause"):
            self.daemons.running[host].send_signal(signal.SIGSTOP)
            time.sleep(self.rng.choice([1.5, 4]))
            self.daemons.running[host].send_signal(signal.SIGCONT)

    def move(self, host: int) -> None:
        """The host's disk is emptied once it says that all has moved, which excuses no loss."""
        with self.noted("down", [host], "move"):
            self.client.settle(Call("move", host), roam=False)
            if self.rng.random() < 0.5:
                time.sleep(self.rng.uniform(0, 0.2))
                self.kill(self.rng.choice([host, *HOSTS]))
                self.await_keepers()
            look = Call("host", host, tag="moved")
            self.until(look, lambda it: it.get("unmoved_coflows") == 0)
            with self.dead([host], keep_disk=False):
                self.read_shelf([host], least_copies=1)
            self.client.settle(Call("stay", host), roam=False)

    def destroy_host(self, host: int) -> None:
        self.destroy([host], "destroy host")

    def destroy_rack(self, host: int) -> None:
        self.destroy(HOSTS[host % RACKS :: RACKS], "destroy rack")

    def destroy(self, hosts: list[int], how: str) -> None:
        witness = self.rng.choice([host for host in HOSTS if host not in hosts])
        self.await_copies(witness)
        with self.noted("disk", hosts, how), self.dead(hosts, keep_disk=False):
            if self.rng.random() < 0.7:
                self.read_shelf(hosts, least_copies=2)
                self.await_copies(witness)

    def read_shelf(self, dead: list[int], least_copies: int) -> None:
        live = [host for host in HOSTS if host not in dead]
        for job in list(self.work.shelf):
            if job.copies >= least_copies:
                job.read_all(self.rng.choice(live), tag="without")
