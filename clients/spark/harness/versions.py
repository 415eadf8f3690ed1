"""A file changes while a task is inside it. The task must not join the two versions."""

import shutil
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from harness.faults import (
    EARLY_IN_A_BLOCK,
    LATE_IN_A_BLOCK,
    at_gate,
    await_return,
    each_worker,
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
    """Both ends lose their disks, so the flow is sent afresh, from packs that now differ.

    Only its checksum tells the task. The maps' own files are sound, and stock shuffle has those.
    """

    def replace_flows() -> None:
        each_worker(judge, "kill")
        damage(
            (p for p in packs(judge) if p.suffix == ".data"), slice(-(4 << 20), None)
        )
        for host in judge.bed.workers:
            shutil.rmtree(judge.bed.disk(host))
        each_worker(judge, "restart")

    outcome = at_gate(judge, replace_flows, ("jvm_rdd", "uneven", True))
    judge.undisturbed(outcome)
    require("source_changed" in outcome.log, f"the driver saw: {outcome.log[-2000:]}")
    events = outcome.events
    require(events.tagflow_bytes < events.remote_bytes, "the read was not split")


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
