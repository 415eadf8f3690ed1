"""A worker's part in a shuffle through Tagflow.

Each map's files stay on its worker until the run ends. If Tagflow fails, readers fetch their pieces
from those files over Dask's connections. So both transports give the same rows, and no task runs again.
"""

import asyncio
import errno
import math
import secrets
import shutil
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pandas as pd  # type: ignore[import-untyped]
from distributed import Reschedule, Worker
from distributed.protocol.serialize import to_serialize
from distributed.shuffle._exceptions import ShuffleClosedError
from distributed.shuffle._shuffle import DataFrameShuffleRun, DataFrameShuffleSpec
from distributed.shuffle._worker_plugin import ShuffleWorkerPlugin
from distributed.utils import sync
from distributed.utils_comm import retry
from tornado.ioloop import PeriodicCallback

from .. import _ipc
from .._async import in_thread
from .._client import Client
from .._deadline import Deadline
from .._errors import TagflowError
from .._exchange import Exchange
from .._files import MapFiles, Pieces
from . import _frames
from ._pickles import Pickles
from ._probe import PATIENCE_SECONDS, Probe, unless_cut_off

# In each heartbeat: the worker's host, or None while it has no daemon that takes new coflows.
HOST_METRIC = "tagflow_host"
_PROBE_SECONDS = 2.0
# How long a map tries again on a full disk, while the daemons free their copies.
_FREEING_SECONDS = 15.0
_PAUSE_SECONDS = 0.5


async def install(worker: Worker) -> None:
    async def pieces(id: Any, run_id: int, part: int, maps: Sequence[int]) -> Any:
        run = await worker.extensions["shuffle"]._get_shuffle_run(id, run_id)
        return to_serialize(await run.offload(run.pieces, part, maps))  # type: ignore[no-untyped-call]

    probe = Probe()
    await probe.look()
    worker.handlers["tagflow_pieces"] = pieces
    worker.metrics[HOST_METRIC] = lambda _: probe.host
    worker.periodic_callbacks["tagflow"] = PeriodicCallback(
        probe.look, _PROBE_SECONDS * 1000
    )


def _free_copies(coflows: list[str]) -> None:
    """Of runs that have fallen back. Their maps' files are pinned, and stay."""
    with Client(patience=0) as client:
        for coflow in coflows:
            with suppress(TagflowError, TimeoutError):
                client.release(coflow, timeout=PATIENCE_SECONDS)


@dataclass(frozen=True)
class Spec(DataFrameShuffleSpec):
    maps: int
    # The host of each output partition that the query needs.
    host_for: dict[int, int]
    # It signs the run's pickles.
    secret: bytes = field(repr=False)

    @property
    def places(self) -> dict[int, int]:
        """The same, and then for the categories that host h needs, as the partition ~h."""
        hosts = self.host_for.values() if _frames.has_categories(self.meta) else ()
        return self.host_for | {~host: host for host in hosts}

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
            Path(worker.local_directory, f"tagflow.{secrets.token_hex(16)}"),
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

    def __init__(self, spec: Spec, scratch: Path, **dasks: Any) -> None:
        super().__init__(**dasks)
        self._spec = spec
        self._place = {part: place for place, part in enumerate(spec.places)}
        self._pickles = Pickles(spec.secret)
        self._has_categories_of: set[int] = set()
        self._reading_categories = threading.Lock()
        self._opening = threading.Lock()
        self._opened: Exchange | None = None
        # An operator or the lease may release the coflow while readers still need its files.
        self._pin: ExitStack | None = None
        # For the maps that cannot be written under the daemon's root.
        self._scratch = scratch
        self._maps: dict[int, MapFiles] = {}
        self._has_failed = False
        self._writers: dict[int, str] | None = None

    def _open(self) -> Exchange:
        with self._opening:
            self.raise_if_closed()
            if self._opened is None:
                client = Client(patience=PATIENCE_SECONDS)
                coflow = self._ask(
                    self.scheduler.tagflow_coflow, issued=client.new_id()
                )
                self._opened = Exchange(
                    self._spec.maps,
                    len(self._place),
                    hosts=list(self._spec.places.values()),
                    client=client,
                    coflow=coflow,
                    label=f"dask {self.id}",
                )
            return self._opened

    @contextmanager
    def _or_fall_back(self) -> Iterator[None]:
        """An error ends the block, and the run goes on without Tagflow."""
        try:
            with unless_cut_off():
                yield
        except (TagflowError, OSError, ValueError) as error:
            reason = f"{self.local_address}: {error}"
            self._ask(self.scheduler.tagflow_failed, reason=reason)
            had_failed, self._has_failed = self._has_failed, True
            if self._opened and not had_failed:
                _free_copies([self._opened.coflow])

    def _ask(self, question: Any, **details: Any) -> Any:
        if not self.closed:
            details |= {"id": self.id, "run_id": self.run_id}
            if (answer := sync(self._loop, question, **details)) is not None:
                return answer
        raise ShuffleClosedError(f"{self} is over")

    def _find_writers(self) -> dict[int, str]:
        """Once all maps are written, each one's worker. It is empty while Tagflow serves this worker."""
        writers = self._writers
        if writers is None or (self._has_failed and not writers):
            answer = self._ask(self.scheduler.tagflow_writers)
            writers = self._writers = dict(answer["writers"])
        return writers

    def _save(self, map: int, pieces: Pieces) -> MapFiles:
        if not self._has_failed:
            with self._or_fall_back():
                shuffle = self._open()
                with self._opening:
                    self.raise_if_closed()
                    if not self._pin:
                        pin = ExitStack()
                        shuffle._find_spool(Deadline()).pin(shuffle.coflow, pin)
                        self._pin = pin
                return shuffle._save(map, pieces, Deadline())
        freeing = Deadline(_FREEING_SECONDS)
        while True:
            try:
                self._scratch.mkdir(0o700, exist_ok=True)
                return MapFiles(self._scratch, map, pieces, len(self._place))
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not freeing.left:
                    raise
            # A store may share this disk, and stock Dask would have no copies there.
            reason = f"{self.local_address} needs the room that its copies may take"
            _free_copies(self._ask(self.scheduler.tagflow_crowded, reason=reason))
            time.sleep(_PAUSE_SECONDS)

    def add_partition(self, data: pd.DataFrame, partition_id: int) -> int:
        self.raise_if_closed()
        if self.transferred:
            raise RuntimeError(f"Cannot add more partitions to {self}")
        self.validate_data(data)
        tables, categories = _frames.split(
            data,
            self.meta,
            self.column,
            self.drop_column,
            self._spec.npartitions,
            self._pickles,
        )
        # As in Dask, a piece with no rows has no say in its columns' types.
        pieces = {
            place: tables[part]
            for part, place in self._place.items()
            if part >= 0 and len(tables[part])
        }
        if categories is not None:
            needs = (it for it in self._spec.host_for.items() if len(tables[it[0]]))
            pieces |= {self._place[~host]: categories for _, host in needs}
        files = self._maps.setdefault(partition_id, self._save(partition_id, pieces))
        answer = self._ask(
            self.scheduler.tagflow_wrote, map=partition_id, worker=self.local_address
        )
        if answer["send"] and not self._has_failed:
            with self._or_fall_back():
                self._open()._send(files, Deadline())
        return self.run_id

    async def barrier(self, run_ids: Sequence[int]) -> int:
        """It ends with its run. Dask would take a later end for that of the next run's barrier, and fail the query."""
        passed = asyncio.create_task(self._pass_barrier(run_ids))
        over = asyncio.create_task(self._closed_event.wait())
        try:
            await asyncio.wait([passed, over], return_when=asyncio.FIRST_COMPLETED)
            if not passed.done():
                raise Reschedule
            return passed.result()
        finally:
            passed.cancel()
            over.cancel()

    async def _pass_barrier(self, run_ids: Sequence[int]) -> int:
        def finish() -> None:
            if not self._find_writers():
                with self._or_fall_back():
                    self._open().finish()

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
        meta = self.meta.drop(columns=self.column) if self.drop_column else self.meta
        pieces, home = self._read(partition_id), ~self._spec.host_for[partition_id]
        if home in self._place:
            with self._reading_categories:
                if home not in self._has_categories_of:
                    self._pickles.learn(self._read(home))
                    self._has_categories_of.add(home)
        # An error in joining the pieces is the query's own, and no reason to fall back.
        return _frames.to_frame(pieces, meta, self._pickles)

    def _read(self, part: int) -> list[Any]:
        if not self._find_writers():
            with self._or_fall_back():
                # A read would wait for ever for a coflow that was finished in another cluster.
                if self._open()._unless_failed(Deadline()).state != "complete":
                    raise ValueError("its daemon is in another cluster than the others")
                saved = self._open()._read(self._place[part], _ipc.allocate, math.inf)
                return _ipc.decode(saved)
        writers = self._find_writers()
        maps = defaultdict[str, list[int]](list)
        for map in range(self._spec.maps):
            maps[writers[map]].append(map)
        pieces = sync(self._loop, self._fetch, part, maps)
        return _ipc.decode(pieces[map] for map in range(self._spec.maps))

    async def _fetch(self, part: int, maps: dict[str, list[int]]) -> dict[int, Any]:
        async def from_worker(address: str) -> Any:
            async def once() -> Any:
                # A worker that has left ends the run.
                self.raise_if_closed()
                return await self.rpc(address).tagflow_pieces(
                    id=self.id, run_id=self.run_id, part=part, maps=maps[address]
                )

            pieces = await retry(
                once, self.RETRY_COUNT, self.RETRY_DELAY_MIN, self.RETRY_DELAY_MAX
            )
            return zip(maps[address], pieces, strict=True)

        answers = await asyncio.gather(*map(from_worker, maps))
        return {number: piece for answer in answers for number, piece in answer}

    def pieces(self, part: int, maps: Sequence[int]) -> list[bytes]:
        return [self._maps[map].piece(self._place[part]) for map in maps]

    async def close(self) -> None:
        def release() -> None:
            with self._opening, suppress(TagflowError, TimeoutError):
                if self._pin:
                    self._pin.close()
                if self._opened:
                    # Should this fail, another worker's release or the lease ends the coflow.
                    self._opened.release(timeout=PATIENCE_SECONDS)
            for files in list(self._maps.values()):
                files.delete()
            shutil.rmtree(self._scratch, ignore_errors=True)

        await super().close()
        await in_thread(release)
