"""Rolls a new release out and back under load, one host at a time, and judges every call."""

import argparse
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from .client import Client
from .daemons import HOSTS, LINK_GBPS, Daemons, check
from .load import Load, add_arguments, note_limits
from .maintenance import Maintenance
from .record import Fault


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
    args: argparse.Namespace,
    daemons: Daemons,
    client: Client,
    restarts: list[Fault],
    end: float,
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
        restarts.append(Fault("down", [host], start, time.time(), binary))
        client.recorder.write("fault", restarts[-1])


def lives(binary: str, restarts: list[Fault]) -> Iterator[tuple[float, float]]:
    """The earliest start and the latest end of each daemon of the "old" or the "new" binary."""
    for host in HOSTS:
        runs, since = "old", 0.0
        for restart in restarts:
            if restart.hosts == [host]:
                if runs == binary:
                    yield since, restart.end
                runs, since = restart.how, restart.start
        if runs == binary:
            yield since, time.time()


def is_0_3(path: str) -> bool:
    version = subprocess.check_output([path, "--version"], text=True)
    return version.startswith("tagflow 0.3.")


def run(args: argparse.Namespace, daemons: Daemons, client: Client, root: str) -> None:
    client.recorder.write("link_gbps", LINK_GBPS)
    for key, value in note_limits(client.recorder, args).items():
        for home in daemons.homes:
            configure(home, "limits", key, str(value))
    daemons.start(args.old)
    operator = Maintenance(args.old, daemons, client, args.seed)
    changes: dict[str, Callable[[float], None]] = {
        "rekey": operator.rekey,
        "reshape": partial(operator.reshape, args.power_cuts),
    }
    restarts: list[Fault] = []
    change = changes.get(args.instead, partial(roll, args, daemons, client, restarts))
    Load(client, root, args).run(change)
    binaries = [name for name in ("old", "new") if is_0_3(getattr(args, name))]
    spans = [span for name in binaries for span in lives(name, restarts)]
    client.recorder.write("ran_0_3", spans)
    if any(daemon.poll() is not None for daemon in daemons.running):
        sys.exit("A daemon ended unasked.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--as-next-version",
        action="store_true",
        help="the new one plays the release after it",
    )
    parser.add_argument(
        "--instead",
        choices=["rekey", "reshape"],
        help="change the keys or the host list, and not the release",
    )
    parser.add_argument(
        "--power-cuts",
        action="store_true",
        help="every host dies while each new host list is handed over",
    )
    add_arguments(parser)
    check(parser, run)


if __name__ == "__main__":
    main()
