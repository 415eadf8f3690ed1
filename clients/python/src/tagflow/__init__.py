"""A client for the Tagflow shuffle daemon."""

from ._client import Client, new_id
from ._errors import (
    CoflowFailedError,
    DamagedError,
    RefusedError,
    TagflowError,
    UnreachableError,
)
from ._types import (
    Estimate,
    Extent,
    Flow,
    FlowRange,
    Held,
    Holdup,
    Move,
    Problem,
    Receiver,
    Sender,
    Shuffle,
    Source,
    Status,
    Stock,
    Trouble,
)

__all__ = [
    "Client",
    "CoflowFailedError",
    "DamagedError",
    "Estimate",
    "Extent",
    "Flow",
    "FlowRange",
    "Held",
    "Holdup",
    "Move",
    "Problem",
    "Receiver",
    "RefusedError",
    "Sender",
    "Shuffle",
    "Source",
    "Status",
    "Stock",
    "TagflowError",
    "Trouble",
    "UnreachableError",
    "new_id",
]
