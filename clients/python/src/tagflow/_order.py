"""Ordered dictionaries are merged only into the one order that follows from them all.

Arrow merges them in the order in which it meets their values, so 1 < 3 and 1 < 2 < 3 give 1 < 3 < 2.
"""

import graphlib
import itertools
from collections.abc import Iterable, Iterator

import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import types

from . import _exact


def merged(name: object, orders: Iterable[list[int]]) -> list[int]:
    sorter = graphlib.TopologicalSorter[int]()
    whole: list[int] = []
    for order in orders:
        for value in order[:1]:
            sorter.add(value)
        for before, value in itertools.pairwise(order):
            sorter.add(value, before)
    try:
        sorter.prepare()
    except graphlib.CycleError:
        raise _refusal(name, "contradict each other") from None
    while ready := sorter.get_ready():
        if ready[1:]:
            raise _refusal(name, "leave the order of two values open")
        whole += ready
        sorter.done(*ready)
    return whole


def _refusal(name: object, fault: str) -> ValueError:
    return ValueError(
        f"the pieces have column {name!r} in orders that {fault}: "
        "give each map the whole order"
    )


def is_in(kind: pa.DataType) -> bool:
    return any(map(_is_ordered, _exact.within(kind)))


def _is_ordered(kind: pa.DataType) -> bool:
    return bool(types.is_dictionary(kind) and kind.ordered)


def in_one_order(table: pa.Table) -> pa.Table:
    """The same rows, with chunks that Arrow can join without changing an order."""
    for number, field in enumerate(table.schema):
        if not is_in(field.type):
            continue
        chunks = table[number].chunks
        for dictionaries in zip(*map(_dictionaries, chunks)):
            stated = [it for it in dictionaries if len(it)]
            if all(it.equals(stated[0]) for it in stated):
                continue
            if not _is_ordered(field.type) or types.is_nested(field.type.value_type):
                raise _refusal(field.name, "differ inside a nested type")
            column = _recoded(field.name, chunks)
            table = table.set_column(number, field.with_type(column.type), column)
    return table


def _dictionaries(values: pa.Array) -> Iterator[pa.Array]:
    """The ordered ones, at any depth."""
    kind = values.type
    if _is_ordered(kind):
        yield values.dictionary
    if _exact.is_extension(kind):
        children = [values.storage]
    elif types.is_dictionary(kind):
        children = [values.dictionary]
    elif types.is_struct(kind) or types.is_union(kind):
        children = [values.field(number) for number in range(kind.num_fields)]
    else:
        children = [values.values] if kind.num_fields else []
    for child in children:
        yield from _dictionaries(child)


def _recoded(name: str, chunks: list[pa.DictionaryArray]) -> pa.ChunkedArray:
    met = pa.concat_arrays(it.dictionary for it in chunks)
    met = met.dictionary_encode(null_encoding="encode")
    ends = itertools.accumulate((len(it.dictionary) for it in chunks), initial=0)
    orders = [met.indices[start:end] for start, end in itertools.pairwise(ends)]
    whole = pa.array(merged(name, (it.to_pylist() for it in orders)), pa.int32())
    index = chunks[0].type.index_type
    if len(whole) > 2 ** (index.bit_width - 1):
        index = pa.int32()
    places = pa.array(whole.to_numpy().argsort()).cast(index)
    values = met.dictionary.take(whole)
    return pa.chunked_array(
        pa.DictionaryArray.from_arrays(
            places.take(order).take(chunk.indices), values, ordered=True
        )
        for order, chunk in zip(orders, chunks)
    )
