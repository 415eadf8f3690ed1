"""Random keys, dynamic allocation and random faults. Each row must come once."""

import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from harness import halves, lost
from harness.application import Application
from harness.halves import ELASTIC
from harness.kept import ALWAYS
from harness.ordeal import Ordeal, counted
from harness.outliving import MAPS, ROWS
from harness.readers import set_limit
from harness.testbed import Failure, Testbed, await_true, require


@contextmanager
def daemon_dies(bed: Testbed, host: int) -> Iterator[None]:
    bed.daemon("kill", host)
    yield
    bed.daemon("restart", host)


def drivers_daemon_dies(bed: Testbed, host: int) -> AbstractContextManager[None]:
    return daemon_dies(bed, 0)


def daemon_freezes(bed: Testbed, host: int) -> AbstractContextManager[None]:
    return lost.stopped([bed.host_info(host)["pid"]])


@contextmanager
def daemon_drains(bed: Testbed, host: int) -> Iterator[None]:
    bed.command(host, "drain")
    yield
    bed.command(host, "drain", "--cancel")


@contextmanager
def quota_is_full(bed: Testbed, host: int) -> Iterator[None]:
    set_limit(bed, host, "tenant_bytes", 1)
    yield
    set_limit(bed, host, "tenant_bytes", None)


@contextmanager
def host_crashes(bed: Testbed, host: int) -> Iterator[None]:
    bed.crash(host)
    yield
    bed.daemon("restart", host)
    bed.start_worker(host)


Fault = Callable[[Testbed, int], AbstractContextManager[None]]
FAULTS: list[Fault] = [
    daemon_dies,
    drivers_daemon_dies,
    daemon_freezes,
    daemon_drains,
    quota_is_full,
    host_crashes,
]


def shake(
    bed: Testbed, app: Application, shuffle: int, fault: Fault, dice: random.Random
) -> None:
    """The fault comes as executors are given back or read again, and lasts to the job's end."""
    halves.first_half(app, padding=dice.choice([0, 100, 1000]))
    await_true("every map to be kept", lambda: app.maps_kept(shuffle) >= MAPS)
    time.sleep(dice.uniform(0, 4))
    app.start(("second_half", dice.randint(1, len(bed.workers) - 1)))
    time.sleep(dice.choice([0, dice.uniform(0, 3)]))
    with fault(bed, dice.choice(bed.workers)):
        maps = counted(app.finish(), ROWS).events.maps
    require(not maps, f"{len(maps)} maps ran again")


def random_faults(ordeal: Ordeal) -> None:
    """$SEED chooses another run, and $ROUNDS how often it has each fault."""
    seed = int(os.environ.get("SEED", "1"))
    dice, faults = random.Random(seed), FAULTS * int(os.environ.get("ROUNDS", "1"))
    dice.shuffle(faults)
    brief = {"spark.dynamicAllocation.executorIdleTimeout": "2s"}
    app = halves.application(ordeal, ALWAYS | ELASTIC | brief)
    for number, fault in enumerate(faults):
        try:
            shake(ordeal.bed, app, number, fault, dice)
        except Failure as failure:
            raise Failure(
                f"seed {seed}, round {number}, {fault.__name__}: {failure}"
            ) from None
