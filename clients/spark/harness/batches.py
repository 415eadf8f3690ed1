"""Pairs of a Python map's attempts, for TallyCheck. A job cannot choose its batches."""

import pickle
from collections.abc import Iterator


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
    a, b = (1, 2), (3, 4)
    yield ["true", attempt([[a, a, b]], [[a, b, b]]), attempt([[a, b, b]], [[a, a, b]])]
