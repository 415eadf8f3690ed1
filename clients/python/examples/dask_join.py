"""Joins two of Dask's dataframes through Tagflow. Only the two settings speak of it."""

# mypy: allow-untyped-calls

import dask
import dask.dataframe as dd
import pandas as pd  # type: ignore[import-untyped]
from distributed import Client

if __name__ == "__main__":
    dask.config.set(
        {
            "distributed.scheduler.preload": ["tagflow.dask"],
            "distributed.worker.preload": ["tagflow.dask"],
        }
    )
    with Client(
        n_workers=2, threads_per_worker=2, dashboard_address="127.0.0.1:0"
    ) as client:
        orders = pd.DataFrame({"customer": [n % 1000 for n in range(100_000)]})
        customers = pd.DataFrame(
            {"customer": range(1000), "region": list("NESW") * 250}
        )
        joined = dd.from_pandas(orders, 8).merge(dd.from_pandas(customers, 8))
        print(joined.compute().region.value_counts().sort_index().to_dict())
        for _, event in client.get_events("tagflow"):
            print(event)
