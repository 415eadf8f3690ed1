"""Chooses for each run of a shuffle between Tagflow and Dask's own transport."""

import logging
import secrets
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakKeyDictionary

import pandas as pd  # type: ignore[import-untyped]
from distributed import Scheduler
from distributed.shuffle._core import (
    SchedulerShuffleState,
    ShuffleId,
    ShuffleRunSpec,
    barrier_key,
)
from distributed.shuffle._scheduler_plugin import ShuffleSchedulerPlugin
from distributed.shuffle._shuffle import DataFrameShuffleSpec

from ._worker import HOST_METRIC, Spec

logger = logging.getLogger("distributed.shuffle.tagflow")

# The daemon's limit for one coflow.
_MOST_FLOWS = 4_000_000


def install(scheduler: Scheduler) -> None:
    scheduler.remove_plugin("shuffle")
    scheduler.extensions["shuffle"] = plugin = Plugin(scheduler)
    scheduler.handlers["tagflow_coflow"] = plugin.coflow
    scheduler.handlers["tagflow_crowded"] = plugin.crowded
    scheduler.handlers["tagflow_failed"] = plugin.failed
    scheduler.handlers["tagflow_wrote"] = plugin.wrote
    scheduler.handlers["tagflow_writers"] = plugin.writers


@dataclass
class _Run:
    # The worker whose attempt at each map counts, on either transport.
    writers: dict[int, str] = field(default_factory=dict)
    coflow: str | None = None
    has_failed: bool = False


class Plugin(ShuffleSchedulerPlugin):
    """It never has a task run again, since that could repeat some rows and drop others."""

    def __init__(self, scheduler: Scheduler) -> None:
        super().__init__(scheduler)
        self._runs = WeakKeyDictionary[SchedulerShuffleState[Any], _Run]()

    def _create(
        self, shuffle_id: ShuffleId, key: Any, worker: str
    ) -> ShuffleRunSpec[Any]:
        run = super()._create(shuffle_id, key, worker)
        if type(run.spec) is not DataFrameShuffleSpec:
            return run
        barrier = self.scheduler.tasks[barrier_key(shuffle_id)]
        maps = len(barrier.dependencies)
        hosts = {
            address: state.metrics.get(HOST_METRIC)
            for address, state in self.scheduler.workers.items()
        }
        # Any worker may be given a map.
        lacking = [
            address
            for address in {*hosts, *run.worker_for.values()}
            if hosts.get(address) is None
        ]
        if lacking:
            reason = f"no daemon answers the worker {lacking[0]}"
        elif not isinstance(run.spec.meta, pd.DataFrame):
            reason = "its dataframes are not those of pandas"
        elif maps * len(run.worker_for) > _MOST_FLOWS:
            reason = f"it has over {_MOST_FLOWS} pieces"
        else:
            host_for = {
                part: self.scheduler.workers[address].metrics[HOST_METRIC]
                for part, address in run.worker_for.items()
            }
            secret = secrets.token_bytes(32)
            spec = Spec(**vars(run.spec), maps=maps, host_for=host_for, secret=secret)
            run = ShuffleRunSpec(spec, run.worker_for, run.span_id)
            self.active_shuffles[shuffle_id].run_spec = run
            self._runs[self.active_shuffles[shuffle_id]] = _Run()
            return run
        self._log_fallback(shuffle_id, reason)
        return run

    def _log_fallback(self, id: ShuffleId, reason: str) -> None:
        logger.warning("Shuffle %s does not use Tagflow: %s", id, reason)
        self.scheduler.log_event("tagflow", {"shuffle": id, "fallback": reason})

    def _run(self, id: ShuffleId, run_id: int) -> _Run | None:
        shuffle = self.active_shuffles.get(id)
        return self._runs[shuffle] if shuffle and shuffle.run_id == run_id else None

    # Each of these answers None if the run is over.

    def coflow(self, id: ShuffleId, run_id: int, issued: str) -> str | None:
        """The first ID that a worker's daemon has issued for the run. The scheduler may have no daemon."""
        if not (run := self._run(id, run_id)):
            return None
        if run.coflow is None:
            run.coflow = issued
            self.scheduler.log_event("tagflow", {"shuffle": id, "coflow": issued})
        return run.coflow

    def wrote(
        self, id: ShuffleId, run_id: int, map: int, worker: str
    ) -> dict[str, bool] | None:
        """Whether this worker is to send the map through Tagflow."""
        if not (run := self._run(id, run_id)):
            return None
        counts = run.writers.setdefault(map, worker) == worker
        return {"send": counts and not run.has_failed}

    def failed(self, id: ShuffleId, run_id: int, reason: str) -> dict[str, bool] | None:
        """Has the run go on without Tagflow."""
        if not (run := self._run(id, run_id)):
            return None
        if not run.has_failed:
            run.has_failed = True
            self._log_fallback(id, f"its run on Tagflow failed: {reason}")
        return {}

    def crowded(self, id: ShuffleId, run_id: int, reason: str) -> list[str] | None:
        """Has every run go on without Tagflow, and gives their coflows."""
        if not self._run(id, run_id):
            return None
        live = [(it, self._runs.get(it)) for it in self.active_shuffles.values()]
        for shuffle, run in live:
            if run:
                self.failed(shuffle.id, shuffle.run_id, reason)
        return [run.coflow for _, run in live if run and run.coflow]

    def writers(self, id: ShuffleId, run_id: int) -> dict[str, Any] | None:
        """Each map's worker, if the run has failed on Tagflow."""
        if not (run := self._run(id, run_id)):
            return None
        return {"writers": list(run.writers.items()) if run.has_failed else []}
