"""The queries' input, and a sum over rows by which every answer is checked."""

import itertools
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa  # type: ignore[import-untyped]
import pyarrow.parquet as pq  # type: ignore[import-untyped]

TIMES = 1 << 40
_ROW_BYTES = 69


class Sum(NamedTuple):
    """Of one partition. `times` are its first and last, and are missing unless it is sorted."""

    rows: int
    digest: int
    times: tuple[int, ...]


class Data(NamedTuple):
    orders: list[str]
    customers: list[str]
    # The rows and the digest of each query's answer.
    answers: dict[str, tuple[int, int]]

    def check(self, query: str, sums: list[Sum]) -> None:
        if _total(sums) != self.answers[query]:
            raise AssertionError(f"the {query} has wrong rows")
        ends = [part.times for part in sums if part.rows]
        times = list(itertools.chain(*ends))
        if query == "sort" and not (all(ends) and times == sorted(times)):
            raise AssertionError("the sort is out of order")


def sum_of(table: pa.Table) -> Sum:
    if not len(table):
        return Sum(0, 0, ())
    mixed = np.zeros(len(table), np.uint64)
    for name in sorted(table.column_names):
        mixed = scramble(mixed ^ table[name].cast(pa.uint64()).to_numpy())
    times = table["time"].to_numpy()
    is_sorted = (times[:-1] <= times[1:]).all()
    return Sum(
        len(table),
        int(mixed.sum()),
        (int(times[0]), int(times[-1])) if is_sorted else (),
    )


def scramble(numbers: npt.NDArray[np.uint64]) -> npt.NDArray[np.uint64]:
    numbers = numbers * np.uint64(0x9E3779B97F4A7C15)
    numbers ^= numbers >> np.uint64(32)
    return numbers


def _total(sums: Iterable[Sum]) -> tuple[int, int]:
    rows, digests, _ = zip(*sums, strict=True)
    return sum(rows), sum(digests) % 2**64


def generate(folder: Path, megabytes: int, files: int, seed: int) -> Data:
    """Orders of that size in Arrow, a fifth of them of one customer, and a customer for each 12."""
    folder.mkdir()
    rows = megabytes * 10**6 // _ROW_BYTES // files
    people = rows // 12
    segments = np.random.default_rng(seed).integers(100, size=people * files)
    orders, customers = (
        [f"{folder}/{name}-{n}.parquet" for n in range(files)]
        for name in ("orders", "customers")
    )

    def write(number: int) -> tuple[Sum, Sum]:
        draw = np.random.default_rng([seed, number])
        buyers = np.where(
            draw.random(rows) < 0.2,
            seed % people,
            draw.integers(len(segments), size=rows),
        )
        columns = {name: draw.integers(TIMES, size=rows) for name in ("time", *"abcde")}
        notes = pa.array(draw.integers(10**5, size=rows)).cast(pa.large_string())
        table = pa.table({"customer": buyers, "note": notes, **columns})
        ids = np.arange(number * people, (number + 1) * people)
        for part, paths in (
            (table, orders),
            (pa.table({"customer": ids, "segment": segments[ids]}), customers),
        ):
            pq.write_table(
                part, paths[number], compression="none", use_dictionary=False
            )
        return sum_of(
            table.append_column("segment", pa.array(segments[buyers]))
        ), sum_of(table)

    with ThreadPoolExecutor() as pool:
        joined, plain = zip(*pool.map(write, range(files)), strict=True)
    return Data(orders, customers, {"join": _total(joined), "sort": _total(plain)})
