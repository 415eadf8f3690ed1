"""Rolls a new release out and back under load, one host at a time, and judges every call."""

import argparse
import multiprocessing
import shutil
import sys
import tempfile
import time
from pathlib import Path

from . import judge, sources
from .client import Client
from .load import Load, add_arguments
from .record import Fault, Recorder, read_record
from .upgrade import HOSTS, Daemons


def configure(home: Path, table: str, key: str, value: str | None) -> None:
    """Sets one key, or with `None` takes it out."""
    path = home / "tagflow.toml"
    lines = [
        line for line in path.read_text().splitlines() if line.split(" ")[0] != key
    ]
    if value is not None:
        lines.insert(lines.index(f"[{table}]") + 1, f"{key} = {value}")
    path.write_text("\n".join(lines) + "\n")


def roll(
    args: argparse.Namespace, daemons: Daemons, client: Client, end: float
) -> None:
    steps = [(binary, host) for binary in ("new", "old") for host in HOSTS]
    pause = (end - time.time()) / (len(steps) + 1)
    for binary, host in steps:
        time.sleep(pause)
        pretends = binary == "new" and args.as_next_version
        value = "true" if pretends else None
        configure(daemons.homes[host], "link", "as_next_version", value)
        start = time.time()
        daemons.restart(host, getattr(args, binary))
        client.recorder.write(
            "fault", Fault("down", [host], start, time.time(), binary)
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=shutil.which)
    parser.add_argument("new", type=shutil.which)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument(
        "--as-next-version",
        action="store_true",
        help="the new one plays the release after it",
    )
    add_arguments(parser)
    args = parser.parse_args()
    if args.old is None or args.new is None:
        parser.error("the check needs both tagflow binaries")
    with tempfile.TemporaryDirectory(prefix="check-") as data:
        root = Path(data) / "sources"
        sources.prepare(root, HOSTS)
        publisher = multiprocessing.Process(target=sources.follow, args=(root, HOSTS))
        publisher.start()
        daemons = Daemons(args.old, Path(data), root)
        apis = [f"{home}/api.sock" for home in daemons.homes]
        client = Client(apis, Recorder(args.record))
        client.recorder.write("lease", args.lease)
        try:
            for home in daemons.homes:
                configure(home, "limits", "lease_ms", str(int(args.lease * 1000)))
            daemons.start(args.old)
            Load(client, str(root), args).run(
                lambda end: roll(args, daemons, client, end)
            )
            if any(daemon.poll() is not None for daemon in daemons.running):
                sys.exit("A daemon ended unasked.")
        finally:
            daemons.kill()
            publisher.kill()
            publisher.join()
            daemons.keep_logs(client.recorder, args.record.with_suffix(".log"))
    sys.exit(judge.report(read_record([args.record])))


if __name__ == "__main__":
    main()
