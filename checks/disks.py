"""Faults that take a disk away and give it back, or have several keepers forget the same votes."""

import os
import shutil
import signal
import time
from itertools import pairwise
from pathlib import Path

from .faults import Faults


def unplug(disk: Path) -> None:
    """Leaves a path that can be neither read nor made into a directory."""
    disk.rename(f"{disk}-away")
    disk.touch()


def plug(disk: Path) -> None:
    disk.unlink()
    Path(f"{disk}-away").rename(disk)


def restart_without(
    faults: Faults, host: int, absent: list[Path], disks: list[Path]
) -> None:
    down = time.time()
    faults.cluster("kill", host)
    for disk in absent:
        plug(disk)
    for disk in disks:
        unplug(disk)
    faults.cluster("restart", host)
    faults.note("down", [host], down, "kill")


def unplug_one_disk(faults: Faults, hosts: list[int]) -> None:
    """A host crashes, and starts without one disk. Another may go when that returns.

    The missing disk may have the only copy of the latest records, so the host is a victim.
    """
    disks = faults.disks(host := faults.rng.choice(faults.victims))
    turns = faults.rng.choices(disks, k=faults.rng.choice([1, 1, 2]))
    go_without(faults, host, [[disk] for disk in turns])


def take_turns(faults: Faults, hosts: list[int]) -> None:
    """A host starts several times, each with only some of its disks. Two starts may share none."""
    disks, rng = faults.disks(host := faults.rng.choice(faults.victims)), faults.rng
    counts = [rng.randrange(1, len(disks)) for _ in range(rng.randint(2, 5))]
    go_without(faults, host, [rng.sample(disks, count) for count in counts])


def go_without(faults: Faults, host: int, turns: list[list[Path]]) -> None:
    start = time.time()
    for absent, disks in pairwise([[], *turns]):
        restart_without(faults, host, absent, disks)
        time.sleep(faults.rng.choice([0.3, 2, 5]))
    if faults.rng.random() < 0.5:
        for disk in turns[-1]:
            plug(disk)
        faults.owed_a_restart.add(host)
        # It is tried each second.
        time.sleep(2)
    else:
        restart_without(faults, host, turns[-1], [])
    faults.note("unreadable", [host], start, "unplugged disk")


def fill(faults: Faults, hosts: list[int]) -> None:
    """No file of these hosts can grow for a while, and one of them may crash meanwhile."""
    start = time.time()
    switches = [disk / "faults" / "full" for h in hosts for disk in faults.disks(h)]
    for switch in switches:
        switch.touch()
    faults.overlap()
    for switch in switches:
        switch.unlink()
    # A host looks at its space each second.
    time.sleep(2)
    faults.note("full", hosts, start, "full disk")


def remove_one_disk(faults: Faults, hosts: list[int]) -> None:
    """Removes a disk as docs/storage.md says, and adds an empty one. That may lose nothing."""
    host, start = hosts[0], time.time()
    gone, *others = faults.rng.sample(faults.disks(host), faults.args.disks)
    os.kill(faults.cluster.hosts()[host]["running"]["pid"], signal.SIGTERM)
    faults.wait_until(
        lambda: "running" not in faults.cluster.hosts()[host],
        f"host {host} has not stopped",
        0.02,
    )
    for file in faults.files([gone]):
        if file.name.startswith("segment-"):
            shutil.move(file, others[0])
        else:
            file.unlink()
    for listed in others, faults.disks(host):
        faults.list_disks(host, listed)
        faults.cluster("restart", host)
        faults.note("down", [host], start, "removed disk")
        time.sleep(faults.rng.uniform(0, 2))
        start = time.time()


def forget(faults: Faults, hosts: list[int]) -> None:
    """The victims vote with just enough others, and are then restored to before that.

    Those others are cut off meanwhile, so every host that can be reached has missed the votes.
    """
    victims, rng = faults.victims, faults.rng
    others = [host for host in faults.client.hosts if host not in victims]
    rng.shuffle(others)
    # The victims never get back the released coflows, so no other host may lose them now.
    faults.wipes_until = 0
    # A quorum is one more than the keepers that may forget.
    ignorant = others[1:3]
    witnesses = [host for host in others if host not in ignorant]
    # docs/guarantees.md allows only one restored keeper whose clock is behind.
    for host in victims:
        (faults.disk(host) / "faults" / "clock-offset").write_text("0")
    start = time.time()
    faults.cluster("kill", *victims)
    faults.back_up(victims)
    faults.cluster("restart", *victims)
    faults.note("down", victims, start, "kill")
    time.sleep(2)
    start = time.time()
    if ignorant:
        faults.cluster("partition", *ignorant)
    time.sleep(rng.uniform(3, 6))
    faults.cluster("kill", *victims)
    faults.note("cut", ignorant, start, "cut")
    start = time.time()
    faults.heal()
    faults.cluster("partition", *witnesses)
    faults.replace_disks(victims, victims, "old")
    time.sleep(rng.uniform(3, 6))
    faults.heal()
    faults.note("cut", witnesses, start, "cut")
