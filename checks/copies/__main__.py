"""Destroys and empties hosts under clients that keep no sources, and judges what those clients saw."""

import argparse
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..client import Client
from ..daemons import HOSTS
from ..load import await_empty_hosts
from ..record import Recorder, read_record
from . import machines
from .faults import EVERY, NEED_ROOT, PATIENCE_S, USUAL, Faults, Stuck
from .fleet import HOST_TIMEOUT_S, Fleet
from .history import RACKS
from .rules import report
from .work import Work


def plant(faults: Faults) -> None:
    """Empties a host in each rack, and records only one, so that flows seem to have had one copy."""
    time.sleep(3)
    with (
        faults.noted("disk", [0], "destroy host"),
        faults.dead(HOSTS[:RACKS], keep_disk=False),
    ):
        pass


def run(args: argparse.Namespace, faults: Faults) -> None:
    work, client = faults.work, faults.client
    client.give_up = time.time() + PATIENCE_S
    faults.await_keepers()
    with ThreadPoolExecutor(args.clients) as pool:
        seeds = [random.Random(f"{args.seed}/{n}") for n in range(args.clients)]
        clients = pool.map(work.run, seeds)
        try:
            if args.plant:
                plant(faults)
            elif args.upgrade_to:
                faults.upgrade(args.upgrade_to)
            else:
                faults.run(args.seconds)
            client.give_up = time.time() + PATIENCE_S
        finally:
            work.over.set()
        list(clients)
    for job in work.complete.jobs:
        client.give_up = time.time() + PATIENCE_S
        for host in client.hosts:
            job.read_all(host, tag="last")
    if not args.plant:
        faults.await_copies(client.hosts[0])
    for job in work.complete.jobs:
        job.ask("flows")
        job.release()
    for job in work.cancelled.jobs:
        job.search(client.hosts)
        job.release()
    await_empty_hosts(client)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=shutil.which)
    parser.add_argument(
        "--record", type=Path, required=True, help="the hosts' logs go beside it"
    )
    parser.add_argument(
        "--seconds", type=float, default=0, help="begin new rounds of faults so long"
    )
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--plant", action="store_true", help="lose flows in secret, so the check fails"
    )
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=["all", *EVERY],
        default=USUAL,
        help=f"these need root: {', '.join(NEED_ROOT)}",
    )
    parser.add_argument(
        "--upgrade-to",
        metavar="BINARY",
        help="stop every host once for this release, in place of the faults",
    )
    args = parser.parse_args()
    if args.binary is None:
        parser.error("the check needs the tagflow binary")
    kinds = EVERY if "all" in args.faults else args.faults
    if {*kinds} & {*NEED_ROOT}:
        machines.isolate()
    recorder = Recorder(args.record)
    recorder.write("host_timeout", HOST_TIMEOUT_S)
    with tempfile.TemporaryDirectory(prefix="check-") as name:
        data = Path(name).resolve()
        (root := data / "in/sources").mkdir(parents=True)
        fleet = Fleet(args.binary, data, root)
        client = Client([fleet.api(host) for host in HOSTS], recorder)
        faults = Faults(fleet, Work(client, root), kinds, args.seed)
        try:
            for host in HOSTS:
                faults.boot(host)
            with suppress(Stuck):
                run(args, faults)
            faults.note_exits()
        finally:
            fleet.kill()
            for home in fleet.homes:
                machines.remove_disk(home / "data")
            fleet.keep_logs(recorder, args.record.with_suffix(".log"))
    sys.exit(report(read_record([args.record])))


if __name__ == "__main__":
    main()
