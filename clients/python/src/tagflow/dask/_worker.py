"""A worker's part in a shuffle through Tagflow."""

import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

import pandas as pd  # type: ignore[import-untyped]
from distributed import Reschedule, Worker
from distributed.shuffle._exceptions import ShuffleClosedError
from distributed.shuffle._shuffle import DataFrameShuffleRun, DataFrameShuffleSpec
from distributed.shuffle._worker_plugin import ShuffleWorkerPlugin
from distributed.utils import sync
from tornado.ioloop import PeriodicCallback

from .._async import AsyncClient, in_thread
from .._client import Client
from .._deadline import Deadline
from .._errors import TagflowError
from .._exchange import Exchange
from . import _frames

# In each heartbeat: the worker's host, or None while it has no daemon that takes new coflows.
HOST_METRIC = "tagflow_host"
_PROBE_SECONDS = 2.0
# After this long without its daemon, a shuffle is better off on Dask's own transport.
_PATIENCE_SECONDS = 5.0
# A read cannot fall back, so it is tried for this long.
_READ_SECONDS = 60.0


async def install(worker: Worker) -> None:
    host = None

    async def probe() -> None:
        nonlocal host
        try:
            async with AsyncClient(Client(patience=0)) as client:
                about = await client.host()
            host = None if about["draining"] else about["host"]
        except TagflowError:
            host = None

    await probe()
    worker.metrics[HOST_METRIC] = lambda _: host
    worker.periodic_callbacks["tagflow"] = PeriodicCallback(
        probe, _PROBE_SECONDS * 1000
    )


@dataclass(frozen=True)
class Spec(DataFrameShuffleSpec):
    coflow: str
    maps: int
    # The host of each output partition that the query needs.
    host_for: dict[int, int]

    def create_run_on_worker(
        self,
        run_id: int,
        span_id: str | None,
        worker_for: dict[int, str],
        plugin: ShuffleWorkerPlugin,
    ) -> "Run":
        worker = plugin.worker
        return Run(
            self,
            column=self.column,
            meta=self.meta,
            drop_column=self.drop_column,
            id=self.id,
            worker_for=worker_for,
            run_id=run_id,
            span_id=span_id,
            executor=plugin._executor,
            local_address=worker.address,
            rpc=worker.rpc,
            digest_metric=worker.digest_metric,
            scheduler=worker.scheduler,
            loop=worker.loop,
            # Dask's buffers stay empty.
            disk=False,
            directory="",
            memory_limiter_disk=plugin.memory_limiter_disk,
            memory_limiter_comms=plugin.memory_limiter_comms,
        )


class Run(DataFrameShuffleRun):
    """One run is one coflow. Dask starts another run whenever a worker leaves."""

    def __init__(self, spec: Spec, **dasks: Any) -> None:
        super().__init__(**dasks)
        self._spec = spec
        self._place = {part: place for place, part in enumerate(spec.host_for)}
        self._opening = threading.Lock()
        self._opened: Exchange | None = None
        self._is_read = False

    def _open(self) -> Exchange:
        with self._opening:
            self.raise_if_closed()
            self._opened = self._opened or Exchange(
                self._spec.maps,
                len(self._place),
                hosts=list(self._spec.host_for.values()),
                client=Client(patience=_PATIENCE_SECONDS),
                coflow=self._spec.coflow,
                label=f"dask {self.id}",
            )
            return self._opened

    @contextmanager
    def _exchange(self) -> Iterator[Exchange]:
        """Gives the shuffle. If its use fails, the scheduler starts it again without Tagflow."""
        try:
            yield self._open()
        except (TagflowError, OSError) as error:
            self._fall_back(error)
            raise

    def _ask(self, question: Any, **details: str) -> bool:
        return bool(
            sync(self._loop, question, id=self.id, run_id=self.run_id, **details)
        )

    def _fall_back(self, error: Exception) -> None:
        """Ends the run, unless a partition of it has been read."""
        reason = f"{self.local_address}: {error}"
        if self.closed or self._ask(self.scheduler.tagflow_failed, reason=reason):
            raise ShuffleClosedError(str(error)) from error

    def add_partition(self, data: pd.DataFrame, partition_id: int) -> int:
        self.raise_if_closed()
        if self.transferred:
            raise RuntimeError(f"Cannot add more partitions to {self}")
        self.validate_data(data)
        tables = _frames.split(
            data, self.column, self.drop_column, self._spec.npartitions
        )
        # As in Dask, a piece with no rows has no say in its columns' types.
        pieces = {
            place: tables[part]
            for part, place in self._place.items()
            if len(tables[part])
        }
        with self._exchange() as exchange:
            exchange.write(partition_id, pieces)
        return self.run_id

    async def barrier(self, run_ids: Sequence[int]) -> int:
        def finish() -> None:
            with self._exchange() as exchange:
                exchange.finish()

        # Otherwise some maps went to an earlier run, and Dask starts again.
        if all(run_id == self.run_id for run_id in run_ids):
            try:
                await in_thread(finish)
            except ShuffleClosedError as error:
                raise Reschedule from error
        return await super().barrier(run_ids)

    def _get_output_partition(
        self, partition_id: int, key: Any, **_: Any
    ) -> pd.DataFrame:
        deadline = None
        while True:
            try:
                table = self._open().read_table(self._place[partition_id])
                break
            except (TagflowError, OSError) as error:
                self._fall_back(error)
                deadline = deadline or Deadline(_READ_SECONDS)
                if not deadline.left:
                    raise
                time.sleep(_PROBE_SECONDS / 10)
        self._is_read = self._is_read or self._ask(self.scheduler.tagflow_read)
        if not self._is_read:
            raise ShuffleClosedError(f"{self} has been started again")
        meta = self.meta.drop(columns=self.column) if self.drop_column else self.meta
        return _frames.to_frame(table, meta)

    async def close(self) -> None:
        def release() -> None:
            with self._opening, suppress(TagflowError, TimeoutError):
                if self._opened:
                    # Should this fail, another worker's release or the lease ends the coflow.
                    self._opened.release(timeout=_PATIENCE_SECONDS)

        await super().close()
        await in_thread(release)
