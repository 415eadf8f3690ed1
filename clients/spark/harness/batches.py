"""Pairs of a Python map's attempts, for TallyCheck. A job cannot choose its batches."""

import pickle
from collections.abc import Iterator


class Set:
    """It is pickled as PySpark pickles a function's closure."""

    def __init__(self, state: int) -> None:
        self.state = state

    def __reduce__(self) -> tuple[object, ...]:
        return object, (), self.state, None, None, print


def attempt(*partitions: list[list[object]]) -> str:
    return ";".join(
        ",".join(pickle.dumps(batch, 5).hex() for batch in batches)
        for batches in partitions
    )


def cases() -> Iterator[list[str]]:
    ring: list[object] = [1]
    ring.append([2, ring])
    wide = [[n] for n in range(300)]
    for row in (1, 2), [3, [4.5]], {6: {7}}, ring, [wide, wide[-1]]:
        whole: list[list[object]] = [[row, row]]
        split: list[list[object]] = [[row], [row]]
        yield ["false", attempt(whole, split), attempt(split, whole)]
    forth, back = [ring, ring[1]], [ring[1], ring]
    yield ["false", attempt([forth], [back]), attempt([back], [forth])]
    inner: list[object] = []
    outer = [inner]
    inner.append(outer)
    own: list[object] = []
    own.append(own)
    # These differ only in what refers to what, or in the state that a dropped call sets.
    twins = [(outer, [own]), ([inner, inner], [inner, [outer]]), (Set(1), Set(2))]
    for pair in twins:
        yield ["true", *(attempt([[row, 0]]) for row in pair)]
    yield ["false", attempt([[Set(1), Set(2)]]), attempt([[Set(2)], [Set(1)]])]
    for value in "text", b"bytes", (1, "pair"), (1, 2, 3, ("deep",)):
        twin = pickle.loads(pickle.dumps(value))
        yield ["false", *(attempt([[(value, it, own, own)]]) for it in (value, twin))]
    for holder in ([1],), bytearray(1):
        twin = pickle.loads(pickle.dumps(holder))
        yield ["true", *(attempt([[(holder, it)]]) for it in (holder, twin))]
    for alike in (0.1 + 0.2, 0.3), ([1, 2], [2, 1]), ({1: 2, 3: 4}, {3: 4, 1: 2}):
        yield ["true", *(attempt([[row]]) for row in alike)]
    yield ["false", attempt([[1, [2], 3.5]]), attempt([[3.5], [[2], 1]])]
    others: list[tuple[object, object]] = [
        ((1, 2), (3, 4)),
        ((1, 2), (2, 1)),
        ([0, 1], [1, 0]),
        ("a", "b"),
        ((1e15,), (1e15 + 1,)),
        ({1: 2, 3: 4}, {1: 4, 3: 2}),
    ]
    for a, b in others:
        some, rest = [[a, a, b]], [[a, b, b]]
        yield ["true", attempt(some, rest), attempt(rest, some)]
