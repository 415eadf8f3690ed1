"""A file changes while a task is inside it. The task must not join the two versions."""

import shutil
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from harness.application import Outcome
from harness.faults import (
    EARLY_IN_A_BLOCK,
    LATE_IN_A_BLOCK,
    at_gate,
    await_return,
    each_worker,
    fell_back,
)
from harness.judge import Judge
from harness.testbed import require
from harness.width import packs

FLIP = bytes(byte ^ 1 for byte in range(256))


def damage(files: Iterable[Path], part: slice) -> None:
    for path in files:
        content = bytearray(path.read_bytes())
        content[part] = content[part].translate(FLIP)
        path.write_bytes(content)


def flow_changes_between_resumes(judge: Judge) -> None:
    """The reader loses its disk and the senders restart, so the flow is sent afresh, from other packs.

    Only its checksum tells the task. The maps' own files are sound, and stock shuffle has those.
    """

    def bytes_pulled(host: int) -> int:
        coflow = judge.app.coflows()[-1]
        held = judge.bed.call(host, "GET", "/v1/coflows")[1]
        return sum(each["bytes"] for each in held if each["id"] == coflow)

    def reader() -> list[int]:
        return [max(judge.bed.workers, key=bytes_pulled)]

    change_flows(judge, reader, "source_changed")


def flow_changes_as_all_disks_go(judge: Judge) -> None:
    """Both ends lose their disks, and with them a quorum."""
    outcome = change_flows(judge, lambda: judge.bed.workers, "unavailable")
    fell_back(judge, outcome, "gave nothing of a saved flow")


def change_flows(
    judge: Judge, wiped: Callable[[], Iterable[int]], code: str
) -> Outcome:
    def replace_flows() -> None:
        hosts = wiped()
        each_worker(judge, "kill")
        damage(
            (p for p in packs(judge) if p.suffix == ".data"), slice(-(4 << 20), None)
        )
        for host in hosts:
            shutil.rmtree(judge.bed.disk(host))
        each_worker(judge, "restart")

    outcome = at_gate(judge, replace_flows, ("jvm_rdd", "uneven", True))
    judge.undisturbed(outcome)
    require(code in outcome.log, f"the driver saw: {outcome.log[-2000:]}")
    events = outcome.events
    require(events.tagflow_bytes < events.remote_bytes, "the read was not split")
    return outcome


def block_changes_before_fallback(judge: Judge) -> None:
    """Stock shuffle would go on from the same byte, but the bytes before it now differ."""

    def change(byte: int) -> None:
        each_worker(judge, "kill")
        outputs = judge.bed.folder.glob("scratch-*/*/*/blockmgr-*/*/shuffle_*.data")
        newest = sorted(outputs, key=lambda path: path.stat().st_mtime_ns)[-6:]
        damage(newest, slice(byte, byte + 1))

    for job, byte in (
        (EARLY_IN_A_BLOCK, 1000),
        (LATE_IN_A_BLOCK, 1000),
        (LATE_IN_A_BLOCK, 2_500_000),
    ):
        ends = at_gate(judge, partial(change, byte), job).events.task_ends
        require(ends["ExceptionFailure"] == 1, f"tasks ended as {dict(ends)}")
        each_worker(judge, "restart")
        await_return(judge)
