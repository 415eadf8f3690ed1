"""Rolls a new release out and back under load, one host at a time, and judges every call."""

import argparse
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .client import Client
from .daemons import HOSTS, LINK_GBPS, Daemons, check
from .load import Load, add_arguments, note_limits
from .maintenance import Maintenance
from .record import Call, Fault


def configure(home: Path, table: str, key: str, value: str | None) -> None:
    """Sets one key, or with `None` takes it out."""
    path = home / "tagflow.toml"
    lines = [
        line for line in path.read_text().splitlines() if line.split(" ")[0] != key
    ]
    if value is not None:
        lines.insert(lines.index(f"[{table}]") + 1, f"{key} = {value}")
    path.write_text("\n".join(lines) + "\n")


def is_mixed(client: Client, host: int) -> bool:
    """Whether the host comes to say that a peer has sent what it does not know."""
    for _ in range(100):
        if "sent a message" in str(client.once(Call("host", host)).answer):
            return True
        time.sleep(0.1)
    return False


def roll(
    args: argparse.Namespace,
    daemons: Daemons,
    client: Client,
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
        client.recorder.write(
            "fault", Fault("down", [host], start, time.time(), binary)
        )
        if pretends and host == HOSTS[-2] and not is_mixed(client, HOSTS[-1]):
            sys.exit("The new hosts did not play another release.")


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
    change = changes.get(args.instead, partial(roll, args, daemons, client))
    Load(client, root, args).run(change)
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
