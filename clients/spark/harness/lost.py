"""A whole host stops, with no word to anyone, and hosts that only seem to."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from harness.application import Job
from harness.faults import REREAD, await_return, fell_back
from harness.judge import Judge
from harness.testbed import Testbed, await_true, require

GIVING_UP = {
    "spark.tagflow.lostAfter": "8s",
    "spark.tagflow.patience": None,
    "spark.shuffle.io.maxRetries": None,
}
HOST = 2


@contextmanager
def stopped(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def processes(bed: Testbed, host: int = HOST) -> list[int]:
    """The host's daemon, worker and executor."""
    executors = map(int, bed.executors(host))
    return [bed.host_info(host)["pid"], bed.worker_pids[host], *executors]


def host_pauses(judge: Judge) -> None:
    """For longer than the patience. That costs only time."""
    judge.on_tagflow(judge.run(REREAD))
    with stopped(processes(judge.bed)):
        judge.app.start(REREAD)
        time.sleep(7)
    judge.undisturbed(judge.finish(REREAD))
    await_return(judge)


def executor_pauses_with_no_daemon(judge: Judge) -> None:
    """The host has answered since its daemon died, so a long pause is not taken for its loss."""
    judge.on_tagflow(judge.run(REREAD))
    _, *others = processes(judge.bed)
    judge.bed.daemon("kill", HOST)
    judge.app.start(REREAD)
    time.sleep(4)
    with stopped(others):
        time.sleep(14)
    # The other hosts can read its kept maps from their deposits.
    reason = "no daemon answers" if judge.keeps else "is silent"
    fell_back(judge, judge.finish(REREAD), reason)
    judge.bed.daemon("restart", HOST)
    await_return(judge)


def lose_host(judge: Judge, job: Job) -> None:
    """Spark by itself waits for a minute, until it misses the worker."""
    judge.on_tagflow(judge.run(job))
    (executor,) = judge.bed.executors(HOST)
    with stopped(processes(judge.bed)):
        outcome = judge.run(job)
    print(f" {outcome.seconds:.1f} s", end="")
    require(f"host {HOST} is lost" in outcome.log, "the driver did not say so")
    require(outcome.events.stages[-1].tagflow_bytes, "the rerun did not use Tagflow")
    require(outcome.seconds < 45, "the stage waited for Spark's own timeout")

    def replaced() -> bool:
        joined = judge.app.run(("skewed_join",)).events.hosts_joined
        return judge.bed.hosts[HOST].address in joined

    await_true("the executor to end", lambda: executor not in judge.bed.executors(HOST))
    await_true("a new executor", replaced)
    await_return(judge)


def host_is_lost(judge: Judge) -> None:
    lose_host(judge, REREAD)


def host_is_lost_before_packing(judge: Judge) -> None:
    lose_host(judge, ("jvm_rdd", "rereadMany"))


SCENARIOS = [
    host_pauses,
    executor_pauses_with_no_daemon,
    host_is_lost,
    host_is_lost_before_packing,
]
