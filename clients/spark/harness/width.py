"""Stages with many maps and many tasks, whose map outputs the executors pack."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness.application import Job, Outcome
from harness.faults import (
    ALWAYS_PULLED,
    at_gate,
    await_return,
    damage_in_turn,
    each_worker,
    fell_back,
)
from harness.judge import Judge
from harness.testbed import await_true, require

SMALL_COFLOWS = {"spark.tagflow.manifestBytes": "64k"}
DAEMON_MEMORY_MAX = 256 << 20
# What the driver's host may send for each flow, to its keepers and its two ends together.
CONTROL_BYTES_PER_FLOW_MAX = 2500
# And for each task: it reads before the verdict, and such reads take about one write to the keepers.
READING_BYTES = 1500


def wide(judge: Judge, maps: int, tasks: int, rows: int) -> Outcome:
    """Requires that no cost of a flow grows with the maps."""
    before = judge.bed.control_bytes()
    outcome = judge.run(("wide", maps, tasks, rows), like=("wide", 4, 4, rows))
    judge.on_tagflow(outcome)
    flows = tasks * (len(judge.bed.workers) - 1)
    each = (judge.bed.control_bytes() - before - tasks * READING_BYTES) / flows
    # Deposits have control traffic of their own.
    require(
        each < CONTROL_BYTES_PER_FLOW_MAX or judge.keeps,
        f"{each:.0f} control bytes for a flow",
    )
    await_true("the packs to be deleted", lambda: not packs(judge), 20)
    return outcome


def packs(judge: Judge) -> list[Path]:
    return list(judge.bed.folder.glob("scratch-*/*/*/blockmgr-*/*/tagflow_*"))


def small_blocks(judge: Judge) -> None:
    wide(judge, 300, 50, 30_000)


def coflows_in_turn(judge: Judge) -> None:
    """A stage that outgrows a coflow goes on in another, and gives back the full ones."""
    job: Job = ("wide", 6, 1500, 30_000)
    outcome = judge.on_tagflow(judge.run(job, like=("wide", 4, 4, 30_000)))
    steps = re.findall(r"(is|Released) coflow", outcome.log)
    require(steps.count("is") > 8, f"the stage had {steps.count('is')} coflows")
    require("Released is" in " ".join(steps), "none was released before the last")
    for coflow in re.findall(r"is coflow ([-0-9a-f]+)", outcome.log):
        state = judge.final_state(coflow)
        require(state == "complete", f"coflow {coflow} is {state}")


def uneven_packs(judge: Judge) -> None:
    """Empty, small and large partitions, whose blocks can and cannot be decoded as one."""
    for kryo in (False, True):
        before = judge.app.executor_logs().count("Packed")
        judge.on_tagflow(judge.run(("jvm_rdd", "uneven", kryo, "")))
        require(
            judge.app.executor_logs().count("Packed") > before, "nothing was packed"
        )


def packed_output_is_lost(judge: Judge) -> None:
    """A pack hides no damage to a map output, and is not blamed for it."""
    job: Job = ("jvm_rdd", "rereadMany")
    judge.on_tagflow(judge.run(job))
    damage_in_turn(judge, job)


def pack_is_damaged(judge: Judge) -> None:
    """The map outputs are sound, so that is no fetch failure."""

    def is_large(pack: Path) -> bool:
        """An executor may have run only a few maps. One has run a third."""
        return pack.suffix == ".data" and pack.stat().st_size > 200_000

    def damage() -> None:
        for pack in filter(is_large, packs(judge)):
            with pack.open("r+b") as file:
                # Inside the last partition, which no task has asked for yet.
                at = file.seek(-100_000, os.SEEK_END)
                os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), at)

    fell_back(judge, at_gate(judge, damage, ALWAYS_PULLED), "is damaged")


def daemon_dies_inside_a_pack(judge: Judge) -> None:
    kill = partial(each_worker, judge, "kill")
    outcome = at_gate(judge, kill, ("jvm_rdd", "uneven", True))
    fell_back(judge, outcome, "no daemon answers")
    each_worker(judge, "restart")
    await_return(judge)


def widest(judge: Judge) -> None:
    """10,000 maps by 10,000 tasks, with 10 million blocks that are not empty."""
    wide(judge, 10_000, 10_000, 10_000_000)
    for host in range(len(judge.bed.hosts)):
        status = Path(f"/proc/{judge.bed.host_info(host)['pid']}/status").read_text()
        (peak,) = (int(kib) << 10 for kib in re.findall(r"VmHWM:\s*(\d+)", status))
        print(f" {peak >> 20} MiB", end="")
        require(peak < DAEMON_MEMORY_MAX, f"host {host}'s daemon took {peak} bytes")


def many_batches(judge: Judge) -> None:
    """Batches cost the daemons no more in a coflow that has 100,000 than in a new one.

    CPU time varies with what else the machine is doing, so the two take turns.
    """
    bed = judge.bed
    source = bed.folder / "small"
    source.write_bytes(bytes(100))
    pids = [bed.host_info(host)["pid"] for host in range(len(bed.hosts))]

    def user_ticks() -> int:
        stats = (Path(f"/proc/{pid}/stat").read_text() for pid in pids)
        return sum(int(stat.rpartition(")")[2].split()[11]) for stat in stats)

    def add(coflow: str, number: int) -> None:
        flows = [{"from": 1, "to": 2, "path": str(source)}]
        path = f"{coflow}/batches/{number}"
        status, answer = bed.call(2, "PUT", path, body={"flows": flows})
        require(status == 200, f"batch {number} got {answer}")

    def cost(coflow: str, first: int, count: int) -> int:
        before = user_ticks()
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(partial(add, coflow), range(first, first + count)))
        return user_ticks() - before

    old, new = (f"/v1/coflows/{bed.command(0, 'new-id').strip()}" for _ in range(2))
    bed.call(0, "PUT", old, body={"open": True})
    start = cost(old, 0, 10_000)
    cost(old, 10_000, 90_000)
    bed.call(0, "PUT", new, body={"open": True})
    late = early = 0
    for first in range(0, 10_000, 1000):
        late += cost(old, 100_000 + first, 1000)
        early += cost(new, first, 1000)
    for coflow in (old, new):
        bed.call(0, "DELETE", coflow)
    print(f" {start} ticks at first, then {late} against {early}", end="")
    require(late < 1.3 * early, "a batch costs more in a large coflow")
    require(late < 3 * start, "a batch costs more on a host that holds many")
