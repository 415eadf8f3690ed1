"""Destroys and empties hosts under clients that keep no sources, and judges what those clients saw."""

import argparse
import random
import re
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..client import Client
from ..daemons import HOSTS, Daemons
from ..load import await_empty_hosts
from ..record import Recorder, read_record
from .faults import PATIENCE_S, Faults, Stuck
from .rules import RACKS, report
from .work import Work

# A silent holder is replaced after a quarter of this.
HOST_TIMEOUT_S = 8
SETTINGS = {"host_timeout_ms": HOST_TIMEOUT_S * 1000, "realtime": "false"}


def configure(path: Path) -> None:
    text = path.read_text()
    for key, value in SETTINGS.items():
        text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
        assert count == 1, f"{path} has no line for {key}"
    path.write_text(text)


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
            else:
                faults.run(args.seconds)
            client.give_up = time.time() + PATIENCE_S
        finally:
            work.over.set()
        list(clients)
    for job in work.shelf:
        for host in HOSTS:
            job.read_all(host, tag="last")
    if not args.plant:
        faults.await_copies(0)
    for job in work.shelf:
        job.ask("flows")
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
    args = parser.parse_args()
    if args.binary is None:
        parser.error("the check needs the tagflow binary")
    recorder = Recorder(args.record)
    recorder.write("host_timeout", HOST_TIMEOUT_S)
    with tempfile.TemporaryDirectory(prefix="check-") as name:
        data = Path(name).resolve()
        (root := data / "sources").mkdir()
        daemons = Daemons(args.binary, data, root, RACKS)
        for home in daemons.homes:
            configure(home / "tagflow.toml")
        client = Client([f"{home}/api.sock" for home in daemons.homes], recorder)
        faults = Faults(args.binary, daemons, Work(client, root), args.seed)
        try:
            daemons.start(args.binary)
            with suppress(Stuck):
                run(args, faults)
            faults.note_exits()
        finally:
            daemons.kill()
            daemons.keep_logs(recorder, args.record.with_suffix(".log"))
    sys.exit(report(read_record([args.record])))


if __name__ == "__main__":
    main()
