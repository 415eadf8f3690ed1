"""Chooses for each run of a shuffle between Tagflow and Dask's own transport."""

import logging
from typing import Any

import pandas as pd  # type: ignore[import-untyped]
from distributed import Scheduler
from distributed.shuffle._core import ShuffleId, ShuffleRunSpec, barrier_key
from distributed.shuffle._scheduler_plugin import ShuffleSchedulerPlugin
from distributed.shuffle._shuffle import DataFrameShuffleSpec

from .._client import new_id
from ._worker import HOST_METRIC, Spec

logger = logging.getLogger("distributed.shuffle.tagflow")

# The daemon's limit for one coflow.
_MOST_FLOWS = 4_000_000
# In the annotations of a shuffle's barrier, why a run on Tagflow failed.
_FAILURE = "tagflow_failure"
# Likewise the last run of which a partition has been read.
_READ = "tagflow_read"


def install(scheduler: Scheduler) -> None:
    scheduler.remove_plugin("shuffle")
    scheduler.extensions["shuffle"] = plugin = Plugin(scheduler)
    scheduler.handlers["tagflow_failed"] = plugin.failed
    scheduler.handlers["tagflow_read"] = plugin.read


class Plugin(ShuffleSchedulerPlugin):
    """All the workers of one run use the same transport, since the choice is in its specification."""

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
        if failure := (barrier.annotations or {}).get(_FAILURE):
            reason = f"its run on Tagflow failed: {failure}"
        elif lacking:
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
            spec = Spec(**vars(run.spec), coflow=new_id(), maps=maps, host_for=host_for)
            run = ShuffleRunSpec(spec, run.worker_for, run.span_id)
            self.active_shuffles[shuffle_id].run_spec = run
            self.scheduler.log_event(
                "tagflow", {"shuffle": shuffle_id, "coflow": spec.coflow}
            )
            return run
        logger.warning("Shuffle %s does not use Tagflow: %s", shuffle_id, reason)
        self.scheduler.log_event("tagflow", {"shuffle": shuffle_id, "fallback": reason})
        return run

    def read(self, id: ShuffleId, run_id: int) -> bool:
        """Whether the run's partitions may be used. If so, it no longer falls back."""
        shuffle = self.active_shuffles.get(id)
        if shuffle is None or shuffle.run_id != run_id:
            return False
        barrier = self.scheduler.tasks[barrier_key(id)]
        barrier.annotations = {**(barrier.annotations or {}), _READ: run_id}
        return True

    def failed(self, id: ShuffleId, run_id: int, reason: str) -> bool:
        """Starts the shuffle again without Tagflow, by the steps that Dask takes when a worker leaves.

        Returns whether the run is over. One that has been read goes on, as new maps could deal the rows differently.
        """
        shuffle = self.active_shuffles.get(id)
        if shuffle is None or shuffle.run_id != run_id:
            return True
        barrier = self.scheduler.tasks[barrier_key(id)]
        if (barrier.annotations or {}).get(_READ) == run_id:
            return False
        barrier.annotations = {**(barrier.annotations or {}), _FAILURE: reason}
        stimulus = f"tagflow-failed-{run_id}"
        self._fail_on_workers(shuffle, reason)
        self._clean_on_scheduler(id, stimulus)
        self._restart_shuffle(id, self.scheduler, stimulus_id=stimulus)
        # The other side of a join has the same readers, and could not fall back once some had read it.
        for other in list(self.active_shuffles.values()):
            readers = self.scheduler.tasks[barrier_key(other.id)].dependents
            if isinstance(other.run_spec.spec, Spec) and readers & barrier.dependents:
                self.failed(other.id, other.run_id, reason)
        return True
