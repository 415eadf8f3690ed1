"""The record of a run: one JSON object a line, for each call and each fault."""

import json
import threading
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# The coflows with this label are of a tenant that may hold QUOTA_BYTES on a host.
RATIONED = "rationed"
QUOTA_BYTES = 4_500_000
RATIONED_UNDER_LOAD = "rationed under load"
# A waiting client hears of a silent host within 2 s. The rest is for a busy machine.
TROUBLE_S = 2.5
# How a host logs a damaged copy.
DAMAGE_WORDS = "cannot read saved flows", "the disk has lost data"
# The limits of the hosts that one tenant tries to exhaust.
SMALL_LIMITS = {
    "max_coflows": 48,
    "max_host_flows": 960,
    "max_calls": 48,
    "max_records": 192,
}


@dataclass
class Call:
    """One HTTP exchange. `http` is 0 if no answer came."""

    op: str
    host: int
    id: str = ""
    batch: int = 0
    request: Json = field(default_factory=dict)
    stranger: bool = False
    tag: str = ""
    # How long a reader waits between an answer's head and its body.
    stall: float = 0.0
    # How long a submission goes on to wait for the verdict.
    wait_ms: int = 0
    query: Json = field(default_factory=dict)
    start: float = 0.0
    end: float = 0.0
    http: int = 0
    answer: Json = field(default_factory=dict)
    # Of a read: the [batch, index] asked for, and the [batch, index, length, hash] that came whole.
    asked: list[list[int]] = field(default_factory=list)
    got: list[list[Any]] = field(default_factory=list)
    # The CRC-32C that came with each of `got`, if any did.
    crcs: list[int] = field(default_factory=list)
    # The digest that came with a read of one flow. Releases before 0.3.0 give none.
    version: str = ""
    broken: bool = False

    @property
    def code(self) -> str:
        return str(self.answer.get("code", ""))

    @property
    def settled(self) -> bool:
        """False if the documents tell the client to repeat the call."""
        return (
            self.http != 0
            and not self.broken
            and self.code not in ("unavailable", "overloaded")
        )


# The `how` of the stop in which every host leaves an older release.
UPGRADE = "upgrade"
NEVER_BOUND = "a release before 0.7.0 took its call"
UNWATCHED = "is not known to have stayed on one mount"

# When a source was first named, and when an answer first bound it.
Naming = tuple[float, float]


def naming(tries: list[Call], is_late: bool = False) -> Naming:
    """For the tries of one call. No answer of its own binds a late source."""
    bound = (it.end for it in tries if it.http == 200 and not is_late)
    return min((it.start for it in tries), default=inf), min(bound, default=inf)


@dataclass
class Fault:
    """`down`: killed or paused. `cut`: partitioned. `disk`: lost state. `machine`: sources too.

    `unreadable`: one of a host's disks gave errors for a while, and kept its bytes.
    `full`: its disks had no room.
    A `nuisance` leaves its hosts able to answer, so it excuses no failure.
    """

    kind: str
    hosts: list[int]
    start: float
    end: float
    how: str = ""


@dataclass
class Record:
    host_timeout: float = 60.0
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    exits: list[str] = field(default_factory=list)
    # The hosts whose logs tell of a damaged copy, each with the line.
    damage: list[tuple[int, str]] = field(default_factory=list)
    # The hosts' `limits.lease_ms`, in seconds.
    lease: float = 600.0
    # The hosts' `limits.retention_ms`.
    retention: float = 3600.0
    link_gbps: float = 0.1

    def upgrade_explains(self, cause: Json, namings: list[Naming], at: float) -> bool:
        """An older release had no sentinel, so a source that it left unbound has no proof. Before 0.7.0 none was bound."""
        message = cause.get("message", "")
        if cause["code"] == "source_missing" and NEVER_BOUND in message:
            namings = [(named, inf) for named, _ in namings]
        elif cause["code"] != "source_changed" or UNWATCHED not in message:
            return False
        return any(
            fault.how == UPGRADE and named < fault.end and fault.start < min(bound, at)
            for fault in self.faults
            for named, bound in namings
        )

    def hindered(self, start: float, end: float, hosts: set[int] | None = None) -> bool:
        """Whether a fault in that time could hold up these hosts, or any."""
        return any(
            hosts is None or fault.kind == "cut" or hosts & {*fault.hosts}
            for fault in self.faults
            if fault.start < end and fault.end > start and fault.hosts
            if fault.how not in ("clock jump", "network")
        )


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def write(self, kind: str, entry: object) -> None:
        line = json.dumps({kind: entry}, default=vars, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def note_damage(self, host: int, log: str) -> None:
        for line in log.splitlines():
            if any(words in line for words in DAMAGE_WORDS):
                self.write("damage", [host, line])


def read_record(paths: list[Path]) -> Record:
    record = Record()
    for path in paths:
        for line in path.read_text().splitlines():
            [(kind, entry)] = json.loads(line).items()
            if kind == "call":
                record.calls.append(Call(**entry))
            elif kind == "fault":
                record.faults.append(Fault(**entry))
            elif kind == "exit":
                record.exits.append(entry)
            elif kind == "damage":
                record.damage.append((entry[0], entry[1]))
            elif kind in (
                "host_timeout",
                "lease",
                "retention",
                "link_gbps",
            ):
                setattr(record, kind, entry)
            else:
                raise ValueError(f"{path}: unknown entry {kind}")
    return record
