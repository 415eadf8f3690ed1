"""Adds up sales by customer, with a shuffle of Arrow tables."""

import numpy as np
import pyarrow as pa  # type: ignore[import-untyped]
from tagflow import Exchange
from tagflow.arrow import split


def map_task(number: int) -> list[pa.Table]:
    customers = np.arange(100_000) % 1000
    sales = pa.table({"customer": customers, "cents": customers + number})
    return split(sales, customers % 4, partitions=4)


with Exchange(maps=8, partitions=4) as shuffle:
    shuffle.run(map_task)
    for partition in range(4):
        sales = shuffle.read_table(partition)
        totals = sales.group_by("customer").aggregate([("cents", "sum")])
        print(f"partition {partition}: {len(sales)} sales to {len(totals)} customers")
