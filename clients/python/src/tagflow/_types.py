"""The API's JSON objects. `docs/api.md` describes each field."""

from __future__ import annotations

import operator
import os
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any, Literal, SupportsIndex, TypeVar

Path = str | os.PathLike[str]
T = TypeVar("T")


@dataclass(frozen=True)
class Extent:
    """Part of a file. Without a length, it runs to the file's end."""

    path: Path
    offset: int = 0
    length: int | None = None


@dataclass(frozen=True)
class Flow:
    """A whole file, or extents, to move from one host to another.

    With `final`, you promise that the bytes will never change, and are synced or check themselves.
    """

    sender: int
    receiver: int
    path: Path | None = None
    _: KW_ONLY
    extents: Sequence[Extent] | None = None
    bytes: int | None = None
    late: bool = False
    crc32c: int | None = None
    final: bool = False


@dataclass(frozen=True)
class Sender:
    """With an index of big-endian 64-bit offsets, each receiver gets its own part."""

    host: int
    path: Path | None = None
    _: KW_ONLY
    index: Path | None = None
    extents: Sequence[Extent] | None = None
    bytes: int | None = None
    late: bool = False
    crc32c: int | None = None
    final: bool = False


@dataclass(frozen=True)
class Receiver:
    host: int
    bytes: int | None = None


@dataclass(frozen=True)
class FlowRange:
    """`count` flows of one batch, from `index` in steps of `stride`."""

    index: int
    count: int = 1
    stride: int = 1
    batch: int = 0

    def __post_init__(self) -> None:
        # Sums of NumPy's narrow integers would wrap, and name other flows.
        for name, value in vars(self).items():
            if type(value) is not int:
                object.__setattr__(self, name, operator.index(value))
        # It would take as many flows off a read's other ranges.
        if self.count < 0:
            raise ValueError(f"a range cannot have {self.count} flows")


@dataclass(frozen=True)
class Shuffle:
    """One flow from each sender to each receiver.

    With `partitions`, receiver `r` gets those from `partitions[r]` up to the next, for `read_partitions`.
    """

    senders: Sequence[Sender]
    receivers: Sequence[Receiver]
    partitions: Sequence[int] | None = None

    def flows_to(self, receiver: int, *, batch: int = 0, first: int = 0) -> FlowRange:
        """The flows of `receivers[receiver]`, if `first` is this shuffle's first."""
        stride = len(self.receivers)
        if not 0 <= receiver < stride:
            raise IndexError(f"the shuffle has {stride} receivers")
        index = operator.index(first) + operator.index(receiver)
        return FlowRange(index, len(self.senders), stride, batch)


@dataclass(frozen=True)
class Source:
    """A sender's files, with the fields that a `Flow` or a `Sender` has for them."""

    path: Path | None = None
    _: KW_ONLY
    index: Path | None = None
    extents: Sequence[Extent] | None = None
    bytes: int | None = None
    crc32c: int | None = None
    final: bool = False


@dataclass(frozen=True)
class Move:
    """Gives host `new` the entries of host `old`, or only the one that has `flow`.

    A sender's files keep their names, unless it has a `flow` and a `source`.
    """

    old: int
    new: int
    _: KW_ONLY
    flow: int | None = None
    batch: int | None = None
    source: Source | None = None
    late: bool = False


@dataclass(frozen=True)
class Estimate:
    total_bytes: int
    bottleneck_bytes: int


@dataclass(frozen=True)
class Problem:
    code: str
    message: str
    host: int | None = None
    retry_after_ms: int | None = None
    unbound: Sequence[int] = ()
    troubles: Sequence[Trouble] = ()

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


@dataclass(frozen=True)
class Holdup:
    host: int
    cause: Literal[
        "silent", "late_source", "slow_disk", "no_room", "behind", "transferring"
    ]
    coflow: str | None = None
    obstacle: Literal["blocked_source", "no_answer", "lossy_link"] | None = None


@dataclass(frozen=True)
class Trouble:
    """A host that the coflow needs, and would do better without."""

    host: int
    kind: Literal["silent", "slow"]


@dataclass(frozen=True)
class Holder:
    """A host that has all the flows of one receiver, or is to get them."""

    host: int
    state: Literal["whole", "leaving", "copying", "blocked", "silent"]


@dataclass(frozen=True)
class Risk:
    """A receiver's flows that are on fewer hosts or racks than they should be."""

    receiver: int
    flows: int
    holders: Sequence[Holder]
    obstacle: Problem | None = None


@dataclass(frozen=True)
class Stock:
    """One receiver's flows. Both lists are empty if it has not `answered`.

    If it has taken over other receivers' flows, `lots` gives the same for each receiver's.
    """

    host: int
    flows: int
    answered: bool
    saved: Sequence[FlowRange]
    missing: Sequence[FlowRange]
    holders: Sequence[Holder] = ()
    lots: Sequence[Stock] = ()


@dataclass(frozen=True)
class Status:
    id: str
    state: Literal["open", "running", "complete", "failed"]
    released: bool
    flows: int
    flows_saved: int
    bytes: int | None
    bytes_saved: int
    holdups: Sequence[Holdup]
    failure: Problem | None = None
    label: str | None = None
    troubles: Sequence[Trouble] = ()
    duration_micros: int | None = None
    copies: int = 1
    at_risk: Sequence[Risk] = ()
    unbound: Sequence[int] = ()


@dataclass(frozen=True)
class BatchEvent:
    """What has become of an independent batch. Any state but `saved` has a `cause`."""

    batch: int
    state: Literal["saved", "lost", "failed", "withdrawn", "superseded"]
    task: int | None = None
    cause: Problem | None = None


@dataclass(frozen=True)
class Held:
    """An unreleased coflow on one host. `bytes` is what it has or is promised there."""

    id: str
    tenant: str | None
    label: str | None
    age_ms: int
    bytes: int


_SENT = (Flow, Extent, Shuffle, Sender, Receiver, FlowRange, Estimate, Move, Source)
_JSON_NAMES = {"sender": "from", "receiver": "to", "old": "from", "new": "to"}


def without_defaults(fields: dict[str, object]) -> dict[str, object]:
    """The fields that are set, by their names in JSON."""
    return {
        _JSON_NAMES.get(name, name): item
        for name, item in fields.items()
        if item is not None and item is not False
    }


def to_json(value: object) -> object:
    """The `default` hook for `json.dumps`."""
    if isinstance(value, _SENT):
        return without_defaults(vars(value))
    if isinstance(value, range):
        return list(value)
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, SupportsIndex):
        return operator.index(value)
    raise TypeError(f"{value!r} cannot go in a manifest")


def from_json(kind: type[T], fields: dict[str, Any]) -> T:
    """Leaves out the fields that a later version of the daemon adds."""
    return kind(**{k: v for k, v in fields.items() if k in kind.__annotations__})


def problem_from_json(fields: dict[str, Any]) -> Problem:
    troubles = tuple(from_json(Trouble, it) for it in fields.get("troubles", ()))
    nested = {"troubles": troubles, "unbound": tuple(fields.get("unbound", ()))}
    return from_json(Problem, fields | nested)


def _holders(fields: dict[str, Any]) -> dict[str, list[Holder]]:
    return {"holders": [from_json(Holder, it) for it in fields.get("holders", ())]}


def _risk_from_json(fields: dict[str, Any]) -> Risk:
    obstacle = fields.get("obstacle")
    nested = {"obstacle": obstacle and from_json(Problem, obstacle)}
    return from_json(Risk, fields | nested | _holders(fields))


def status_from_json(fields: dict[str, Any]) -> Status:
    failure = fields.get("failure")
    nested = {
        "holdups": [from_json(Holdup, holdup) for holdup in fields["holdups"]],
        "troubles": [from_json(Trouble, it) for it in fields.get("troubles", ())],
        "failure": failure and from_json(Problem, failure),
        "at_risk": [_risk_from_json(it) for it in fields.get("at_risk", ())],
    }
    return from_json(Status, fields | nested)


def event_from_json(fields: dict[str, Any]) -> BatchEvent:
    cause = fields.get("cause")
    return from_json(
        BatchEvent, fields | {"cause": cause and from_json(Problem, cause)}
    )


def stock_from_json(fields: dict[str, Any]) -> Stock:
    nested = {
        name: [from_json(FlowRange, flows) for flows in fields[name]]
        for name in ("saved", "missing")
    }
    lots = [stock_from_json(lot) for lot in fields.get("lots", ())]
    return from_json(Stock, fields | nested | _holders(fields) | {"lots": lots})
