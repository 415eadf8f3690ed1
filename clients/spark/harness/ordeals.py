"""Scenarios that each need a cluster of their own, with the plugin's default settings.

They run side by side. Each job counts and adds up numbers, so its right answer is known.
"""

import argparse
import ctypes
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from itertools import pairwise
from multiprocessing import Pool
from pathlib import Path

from harness import (
    disks,
    freezes,
    halves,
    install,
    listing,
    lost,
    network,
    origins,
    outliving,
    readers,
    reruns,
    shaken,
    stalling,
    upkeep,
)
from harness.application import Application, Job, Outcome, Settings
from harness.kept import ALWAYS, NEVER
from harness.ordeal import ExpectedFailure, Ordeal, Skipped, counted, no_task_failed
from harness.testbed import (
    QUICK_JAVA,
    Failure,
    Testbed,
    await_true,
    in_time,
    require,
    testbed,
)

GATED_ROUNDS = 3
# Past the patience, the call timeout and the host timeout together.
HANG_SECONDS = 100
# Five times the patience.
STALL_SECONDS = 25


def out_of_order(
    ordeal: Ordeal,
    act: Callable[[Application, int, Path], bool],
    mend: Callable[[Application, int], object],
    settings: Settings,
) -> None:
    """In each round, acts on the host of a task that is inside a flow which has overtaken another.

    `act` is also given the gate, and says whether it could bring its fault about.
    """
    bed, rows = ordeal.bed, 2_500_000
    # As on 12 cores. Adaptive execution leaves about that many tasks.
    app = ordeal.application(2, {"spark.default.parallelism": "12", **settings})

    def has_fault(gate: Path) -> bool:
        gate.mkdir()
        app.start(("lopsided", rows, str(gate)))
        await_true("the job", lambda: any(gate.glob("at-*")) or not app.running(), 600)
        has_acted = False
        if marks := list(gate.glob("at-*")):
            host = [each.address for each in bed.hosts].index(marks[0].name[3:])
            has_acted = act(app, host, gate)
            (gate / "open").touch()
        counted(app.finish(), rows)
        if has_acted:
            mend(app, host)
        return has_acted

    faults = [has_fault(bed.folder / f"gate-{n}") for n in range(GATED_ROUNDS)]
    while not any(faults) and len(faults) < 3 * GATED_ROUNDS:
        faults.append(has_fault(bed.folder / f"gate-{len(faults)}"))
    if not any(faults):
        was_held = any(bed.folder.glob("gate-*/at-*"))
        require(not was_held, "a task was held, but no fault followed")
        raise Skipped("no flow overtook another, so there was no fault")


def daemon_dies_out_of_order(ordeal: Ordeal) -> None:
    def kill(app: Application, host: int, gate: Path) -> bool:
        ordeal.bed.daemon("kill", host)
        return True

    def restart(app: Application, host: int) -> None:
        ordeal.bed.daemon("restart", host)
        time.sleep(5)

    out_of_order(ordeal, kill, restart, {})


def executor_dies_out_of_order(ordeal: Ordeal, keep: Settings = NEVER) -> None:
    """With no map kept, the stage is retried, and the held task outlives its coflow."""
    bed = ordeal.bed

    def large_map() -> tuple[int, str]:
        """The newest one's host and shuffle."""
        large = []
        for host in bed.workers:
            for file in bed.scratch(host).glob("*/*/*/*/shuffle_*.data"):
                # Spark may be deleting an earlier round's.
                with suppress(FileNotFoundError):
                    if (status := file.stat()).st_size > 1e8:
                        large.append((status.st_mtime, host, file.name))
        _, host, name = max(large)
        return host, name.split("_")[1]

    def partitions_mapped(host: int, shuffle: str) -> set[int]:
        found: set[int] = set()
        for index in bed.scratch(host).glob(f"*/*/*/*/shuffle_{shuffle}_*.index"):
            offsets = struct.iter_unpack(">q", index.read_bytes())
            found |= {n for n, (a, b) in enumerate(pairwise(offsets)) if a != b}
        return found

    def kill_bystander(app: Application, held: int, gate: Path) -> bool:
        large, shuffle = large_map()
        bystander = next(host for host in bed.workers if host not in (held, large))
        # Its tasks will be run again. The stage is sure to fail only if one needs its maps.
        address, mapped = (
            bed.hosts[bystander].address,
            partitions_mapped(bystander, shuffle),
        )
        marks = [gate / f"read-{address}-{partition}" for partition in mapped]
        try:
            await_true("its tasks", lambda: any(map(Path.exists, marks)), STALL_SECONDS)
        except Failure:
            return False
        sign = "Released coflow" if keep == NEVER else "Lost executor"
        before = app.log().count(sign)
        bed.kill_executors(bystander)
        app.await_log(sign, before + 1)
        time.sleep(1)
        return True

    def await_successor(app: Application, held: int) -> None:
        """So that it has its share of the next round's maps."""
        app.await_log("Registered executor", app.log().count("Executor added"))

    out_of_order(ordeal, kill_bystander, await_successor, keep)


def kept_executor_dies_out_of_order(ordeal: Ordeal) -> None:
    executor_dies_out_of_order(ordeal, ALWAYS)


def host_freezes(ordeal: Ordeal) -> None:
    """For 15 s, after the first reducers of a job whose maps would not give the same again."""
    bed, rows = ordeal.bed, 60_000
    app = ordeal.application(1, {})
    marks = bed.folder / "marks"
    marks.mkdir()
    app.start(("salted", rows, str(marks)))
    await_true("the first reducers", lambda: len(list(marks.iterdir())) >= 6, 600)
    with lost.stopped(lost.processes(bed)):
        time.sleep(15)
    counted(app.finish(), rows)


def in_mid_transfer(
    ordeal: Ordeal,
    act: Callable[[], object],
    seconds: int = HANG_SECONDS,
    driver: int = 0,
    settings: Settings | None = None,
) -> Outcome:
    rows = 1_000_000
    # Over half of what a worker offers, so that none has room for a second executor.
    settings = {"spark.executor.memory": "33g", **(settings or {})}
    app = ordeal.application(2, settings, 0.05, driver)

    def transfers() -> bool:
        app.start(("spread", rows))
        if app.await_transfer():
            return True
        counted(app.finish(), rows)
        return False

    in_time("a transfer", transfers)
    act()
    await_true("the job to end", lambda: not app.running(), seconds)
    return counted(app.finish(), rows)


def quorum_is_lost(ordeal: Ordeal) -> None:
    in_mid_transfer(ordeal, lambda: [ordeal.bed.daemon("kill", n) for n in (2, 3)])


def quorum_is_lost_with_its_hosts(ordeal: Ordeal) -> None:
    """The tasks that are left outlive their stage, and hold every core."""

    def kill() -> None:
        for host in 2, 3:
            ordeal.bed.daemon("kill", host)
            os.killpg(ordeal.bed.worker_pids[host], signal.SIGKILL)

    in_mid_transfer(ordeal, kill)


def host_is_killed(ordeal: Ordeal) -> None:
    """Spark drops its outputs at once. Reads that wait for them must not use up their patience."""

    def kill() -> None:
        ordeal.bed.daemon("kill", 2)
        os.killpg(ordeal.bed.worker_pids[2], signal.SIGKILL)

    # With a wait for locality, the only tasks that have begun may be on that host.
    patient = NEVER | {"spark.tagflow.patience": "600s", "spark.locality.wait": "0"}
    log = in_mid_transfer(ordeal, kill, settings=patient).log
    require("has given up a map output" in log, "no read failed for that reason")


def drivers_daemon_dies(ordeal: Ordeal) -> None:
    """On a host that also has an executor."""
    in_mid_transfer(ordeal, lambda: ordeal.bed.daemon("kill", 3), STALL_SECONDS, 3)


@contextmanager
def reads_held(directory: Path) -> Iterator[None]:
    """Plays a virus scanner that never answers for the files in a directory."""
    libc = ctypes.CDLL(None)
    # FAN_CLASS_CONTENT and FAN_CLOEXEC, then FAN_ACCESS_PERM and FAN_EVENT_ON_CHILD.
    events, mask = libc.fanotify_init(4 | 1, os.O_RDONLY), ctypes.c_uint64(0x8020000)
    if libc.fanotify_mark(events, 1, mask, -100, bytes(directory)):
        raise Skipped("it needs fanotify")
    try:
        yield
    finally:
        os.close(events)


def cut_apart(bed: Testbed) -> None:
    """Two daemons lose each other's datagrams. Both still hear the steward, so neither is silent."""
    for near, far in bed.hosts[2:], bed.hosts[:1:-1]:
        network.drop_datagrams(near, f"ip saddr {far.address}")


def workers_are_cut_apart(ordeal: Ordeal) -> None:
    in_mid_transfer(ordeal, lambda: cut_apart(ordeal.bed))


def await_memory(app: Application, job: Job, rows: int) -> None:
    """Runs the job until its reads go round the trouble without waiting for it first."""

    def waits_no_more() -> bool:
        reasons = counted(app.run(job), rows).fallbacks
        # A read that gave up has the reason alone, and one that knew better names an executor.
        known = [it for it in reasons if re.search(r": executor \d+: ", it)]
        return bool(known) and known == reasons

    await_true("a query that does not wait", waits_no_more)


def workers_stay_cut_apart(ordeal: Ordeal) -> None:
    rows, app = 100_000, ordeal.application(2, {})
    counted(app.run(("brief", rows)), rows)
    cut_apart(ordeal.bed)
    for _ in range(2):
        seconds = counted(app.run(("brief", rows)), rows).seconds
        require(seconds < STALL_SECONDS, f"a query took {seconds:.0f} s")
        time.sleep(5)
    await_memory(app, ("brief", rows), rows)
    for host in ordeal.bed.hosts[2:]:
        subprocess.run([*host.enter, "nft", "delete table ip cut"], check=True)
    await_true("the link's use", lambda: not app.run(("brief", rows)).fallbacks)


def reader_is_cut_off(ordeal: Ordeal) -> None:
    """Its daemon hears no other. The only map ran elsewhere, so no coflow ever misses that host."""
    rows, app = 100_000, ordeal.application(2, {"spark.locality.wait": "0"})
    counted(app.run(("reread", rows)), rows)
    bed = ordeal.bed
    outputs = "*/*/*/*/shuffle_0_*.data"
    idle = next(n for n in bed.workers if not any(bed.scratch(n).glob(outputs)))
    network.drop_datagrams(bed.hosts[idle])
    await_memory(app, ("reread", rows), rows)


def disks_hang(ordeal: Ordeal) -> None:
    """One daemon's reads of its disk hang, and then another's writes. Both still answer."""
    bed, rows = ordeal.bed, 1_000_000
    bed.start_tagflow(1, "--disk-gbps", "10")
    # With a wait for locality, a host that ran few maps gets no reducer.
    app = ordeal.application(2, {"spark.locality.wait": "0"}, None)

    def falls_back() -> bool:
        known = len(app.coflows())
        app.start(("spread", rows))
        await_true("the shuffle", lambda: len(app.coflows()) > known, 600)
        # Well short of the host timeout, after which the daemon gives up by itself.
        await_true("the job to end", lambda: not app.running(), 2 * STALL_SECONDS)
        return bool(counted(app.finish(), rows).fallbacks)

    with reads_held(bed.disk(2)):
        # A flow that is read at once can come from the daemon's memory.
        has_hung = any(falls_back() for _ in range(GATED_ROUNDS))
    (bed.disk(3) / "faults" / "slow").write_text("1")
    require(falls_back(), "no flow met the disk")
    if not has_hung:
        raise Skipped("no read met the disk")


def disk_hangs_beside_urgent_job(ordeal: Ordeal) -> None:
    """The other job has the healthy hosts' links half of the time."""
    bed, rows, done = ordeal.bed, 100_000, threading.Event()
    bed.start_tagflow(0.2, "--disk-gbps", "10")
    # With a wait for locality, a host that ran few maps gets no reducer.
    settings = {"spark.tagflow.priority": "-1", "spark.locality.wait": "0"}
    app = ordeal.application(2, settings, None)
    counted(app.run(("brief", rows)), rows)
    file = bed.folder / "urgent"
    file.write_bytes(bytes(4 << 20))

    def send(sender: int, receiver: int) -> None:
        body = {"flows": [{"from": sender, "to": receiver, "path": str(file)}]}
        while not done.wait(0.2):
            url = "/v1/coflows/" + bed.call(0, "POST", "/v1/ids")[1]["id"]
            bed.call(0, "PUT", f"{url}?wait_ms=20000", body=body)
            bed.call(0, "DELETE", url)

    pool = ordeal.cleanup.enter_context(ThreadPoolExecutor())
    ordeal.cleanup.callback(done.set)
    others = [pool.submit(send, 1, 2), pool.submit(send, 2, 1)]
    (bed.disk(3) / "faults" / "slow").write_text("1")
    known = len(app.coflows())
    app.start(("brief", rows))
    await_true("the shuffle", lambda: len(app.coflows()) > known, 600)
    await_true("the job to end", lambda: not app.running(), 2 * STALL_SECONDS)
    require(counted(app.finish(), rows).fallbacks, "no flow met the disk")
    require(not any(other.done() for other in others), "the other job failed")


def read_stalls_in_mid_flow(ordeal: Ordeal) -> None:
    """Each flow has 1 MB, and the workers' daemons give only its start. They answer all else."""
    bed, rows = ordeal.bed, 9_000
    bed.start_tagflow(1)
    for host in bed.workers:
        ordeal.cleanup.enter_context(stalling.reads_stalled(bed.socket(host), 100_000))
    app = ordeal.application(1, {}, None)
    app.start(("sudden", rows, 1))
    await_true("the shuffle", lambda: bool(app.coflows()), 600)
    await_true("the job to end", lambda: not app.running(), 2 * STALL_SECONDS)
    outcome = counted(app.finish(), rows)
    no_task_failed(outcome)
    reasons = "".join(outcome.fallbacks) + app.executor_logs()
    require("gave nothing of a saved flow" in reasons, "no read met its deadline")


def read_overtakes_its_batch(ordeal: Ordeal) -> None:
    """A task asks for its flows before its batches are answered, on another connection."""
    bed, rows, refused = ordeal.bed, 10_000, threading.Event()
    bed.start_tagflow(1)
    for host in bed.workers:
        relay = stalling.batches_overtaken(bed.socket(host), refused)
        ordeal.cleanup.enter_context(relay)
    ordeal.cleanup.callback(refused.set)
    settings = NEVER | {"spark.locality.wait": "0", "spark.tagflow.patience": "60s"}
    outcome = counted(ordeal.application(1, settings, None).run(("brief", rows)), rows)
    require(refused.is_set(), "no read came before its batch")
    require(not outcome.fallbacks, f"it fell back: {outcome.fallbacks}")


def many_reads_in_a_task(ordeal: Ordeal) -> None:
    rows = 36_000_000
    app = ordeal.application(2, {"spark.executor.memory": "512m"}, 2)

    def has_died() -> bool:
        # Spark's exit code for an OutOfMemoryError.
        return "EXITED (Command exited with code 52)" in app.log()

    app.start(("coalesced", rows))
    await_true("the job", lambda: not app.running() or has_died(), 1200)
    require(not has_died(), "an executor ran out of memory")
    counted(app.finish(), rows)


def few_descriptors(ordeal: Ordeal) -> None:
    """With the kernel's default hard limit, and many reads of each executor's own pack. Then
    with many that are never used."""
    rows = 3_000_000
    ordeal.bed.start_tagflow(1)
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    app = ordeal.application(3, {"spark.executor.memory": "3g"}, None)
    no_task_failed(counted(app.run(("thinly_coalesced", rows)), rows))
    joined = counted(app.run(("sparsely_joined", 20, 2000)), 20)
    no_task_failed(joined)
    require(not joined.fallbacks, f"it fell back: {joined.fallbacks[-1:]}")


def shuffle_is_cleaned(ordeal: Ordeal) -> None:
    rows = 50_000
    outcome = counted(ordeal.application(1, {}).run(("cleaned", rows)), rows)
    require(not outcome.fallbacks, f"it fell back: {outcome.fallbacks[-1:]}")


def local_mode_warns_of_nothing(ordeal: Ordeal) -> None:
    """Its executor starts before its block manager has an ID."""
    app = ordeal.application(2, {"spark.master": "local[2]"})
    counted(app.run(("reread", 10_000, 8)), 10_000)
    said = re.findall(r".*(?:WARN \w*Agent|Exception).*", app.log())
    require(not said, f"it said {said}")


def on_shared_disks(ordeal: Ordeal, job: Job, rows: int) -> Outcome:
    """Each worker's daemon stores beside Spark, on 240 MB."""
    bed = ordeal.bed
    bed.start_tagflow(1)
    for host in bed.workers:
        scratch, config = bed.scratch(host), bed.config_file(host)
        scratch.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=240m", "none", str(scratch)]
        if subprocess.run(mount, capture_output=True, check=False).returncode:
            raise Skipped("it needs the right to mount")
        ordeal.cleanup.callback(subprocess.call, ["umount", "--lazy", str(scratch)])
        bed.daemon("kill", host)
        shutil.copytree(bed.disk(host), scratch / "tagflow")
        place = f'dir = "{scratch}/tagflow"'
        text, count = re.subn(r"(?m)^dir = .*", place, config.read_text())
        require(count == 1, f"{config} has {count} directories")
        config.write_text(text)
        bed.daemon("restart", host)
    return counted(ordeal.application(1, {}, None).run(job), rows)


def disk_is_shared(ordeal: Ordeal) -> None:
    """Spark by itself needs 200 MB of each."""
    no_task_failed(on_shared_disks(ordeal, ("shuffled_twice", 3_000_000), 3_000_000))


def shared_disk_fills_later(ordeal: Ordeal) -> None:
    """The flows fit with ease, and then their stage writes three times what it reads."""
    no_task_failed(on_shared_disks(ordeal, ("swelling", 1_700_000), 3 * 1_700_000))


def shared_disk_fills_at_once(ordeal: Ordeal) -> None:
    """Each host has 45 MB of maps and 30 MB of flows, and a task takes 175 MB in one call."""
    ends = on_shared_disks(ordeal, ("sudden", 135_000, 175), 135_000).events.task_ends
    if set(ends) != {"Success"}:
        raise ExpectedFailure(f"the job passed, but its tasks ended as {dict(ends)}")


def pack_meets(
    ordeal: Ordeal, fault: Callable[[Path], AbstractContextManager[None]]
) -> None:
    """The reducers write nothing, so stock shuffle would not notice the fault."""
    bed, rows = ordeal.bed, 30_000
    for host in bed.workers:
        if not disks.mount(bed.scratch(host), ordeal.cleanup):
            raise Skipped("it needs the right to mount an image")
    settings = {"spark.diskStore.subDirectories": str(disks.SUBDIRECTORIES)}
    app = ordeal.application(2, settings)
    error = app.run(("reread_widely", rows)).error
    require(not error, f"the job failed: {error[:1000]}")
    disk = bed.scratch(bed.busiest_worker())
    disks.make_subdirectories(disk, "tagflow_3_0_0.data", "tagflow_3_0_0.index")
    with fault(disk):
        app.start(("reread_widely", rows))
        await_true("the job to end", lambda: not app.running(), HANG_SECONDS)
    outcome = counted(app.finish(), rows)
    no_task_failed(outcome)
    require("Lost executor" not in outcome.log, "an executor was lost")
    require(len(outcome.events.stages) == 1, "maps ran again")
    if not outcome.events.tagflow_bytes:
        raise Skipped("the stage did not use Tagflow")


def pack_hangs(ordeal: Ordeal) -> None:
    pack_meets(ordeal, disks.frozen)


def pack_finds_disk_full(ordeal: Ordeal) -> None:
    pack_meets(ordeal, disks.full)


def unchecked_files_are_synced(ordeal: Ordeal) -> None:
    """ext4 gives a file its blocks only as it writes it out."""
    bed = ordeal.bed
    if not disks.mount(bed.scratch(1), ordeal.cleanup):
        raise Skipped("it needs the right to mount an image")
    app = halves.application(ordeal, NEVER | {"spark.shuffle.compress": "false"})
    counted(app.run(("reread", 10_000, 600)), 10_000)
    for ending in "data", "index":
        (file,) = bed.scratch(1).glob(f"*/*/*/*/shuffle_*.{ending}")
        extents = subprocess.check_output(["filefrag", "-v", file], text=True)
        require("delalloc" not in extents, f"{file.name} is only in memory")


@contextmanager
def long_stage(
    ordeal: Ordeal, host_timeout_ms: int = 600_000, dead: int | None = None
) -> Iterator[tuple[Application, int, Callable[[], bool]]]:
    """Kills a worker's daemon in mid-stage, and gives its host once reads have gone round it.

    Or that of `dead` is killed before the application starts.
    The function runs one more task on each worker, and says whether all kept to Tagflow.
    """
    bed, rows, gate = ordeal.bed, 15_000, ordeal.bed.folder / "gate"
    bed.start_tagflow(1, "--set", f"limits.host_timeout_ms={host_timeout_ms}")
    if dead:
        bed.daemon("kill", dead)
    app = ordeal.application(1, {"spark.locality.wait": "0"}, None)
    gate.mkdir()

    def all_wait() -> bool:
        return len(list(gate.glob("*.waiting"))) == len(bed.workers)

    def step() -> bool:
        before = app.executor_logs().count("using stock shuffle")
        for mark in list(gate.glob("*.waiting")):
            mark.rename(mark.with_suffix(".passed"))
        await_true("the next reducers", all_wait)
        return app.executor_logs().count("using stock shuffle") == before

    app.start(("stepped", rows, str(gate)))
    await_true("the first reducers", all_wait, 600)
    host = dead or bed.busiest_worker()
    if not dead:
        bed.daemon("kill", host)
    require(not step(), "no read missed the daemon")
    yield app, host, step
    (gate / "open").touch()
    no_task_failed(counted(app.finish(), rows))


def within_stage(what: str, probe: Callable[[], bool], tries: int = 40) -> None:
    """The stage must have more steps left than `tries`."""
    for _ in range(tries):
        if probe():
            return
        time.sleep(1.5)
    raise Failure(f"the stage went on without {what}")


def daemon_returns_in_long_stage(ordeal: Ordeal, dead: int | None = None) -> None:
    with long_stage(ordeal, dead=dead) as (_, host, step):
        ordeal.bed.daemon("restart", host)
        within_stage("the daemon that had returned", step)


def daemon_starts_in_long_stage(ordeal: Ordeal) -> None:
    daemon_returns_in_long_stage(ordeal, 3)


def daemon_returns_after_host_timeout(ordeal: Ordeal) -> None:
    with long_stage(ordeal, 15_000) as (_app, host, step):
        for _ in range(10):
            step()
            time.sleep(2)
        ordeal.bed.daemon("restart", host)
        within_stage("the daemon that had returned", step, 20)


def coflow_fails_while_tasks_compute(ordeal: Ordeal) -> None:
    with long_stage(ordeal, 15_000) as (app, _, step):
        url = f"/v1/coflows/{app.coflows()[0]}"

        def has_failed() -> bool:
            return bool(ordeal.bed.call(0, "GET", url)[1].get("state") == "failed")

        def has_successor() -> bool:
            step()
            return len(app.coflows()) > 1

        await_true("the coflow to fail", has_failed)
        # Past the patience, so that the driver takes it for stalled.
        time.sleep(8)
        within_stage("a new coflow", has_successor)


# These have a network namespace for each host, with links of this rate.
CAPPED_GBPS: dict[Callable[[Ordeal], None], float] = {
    workers_are_cut_apart: 0.05,
    workers_stay_cut_apart: 1,
    reader_is_cut_off: 1,
    upkeep.holder_is_cut_off_from_sender: 1,
    freezes.executor_pauses_with_daemon_cut_off: 1,
}

# These compute for minutes, so they get Java's better compiler, and the cores before the rest.
LONG = [many_reads_in_a_task, few_descriptors]

# Each with its number of hosts, the longest first.
ORDEALS: dict[Callable[[Ordeal], None], int] = {
    many_reads_in_a_task: 5,
    few_descriptors: 3,
    daemon_dies_out_of_order: 4,
    executor_dies_out_of_order: 4,
    shaken.random_faults: 5,
    reruns.moved_rows_fail_the_job: 4,
    reruns.harmless_reruns_pass: 4,
    reruns.unseen_moves: 4,
    reruns.same_rows_pass: 4,
    reruns.hidden_changes_stop_job: 4,
    listing.late_map_and_idle_executors: 4,
    listing.late_map_and_migration: 4,
    listing.outdated_maps_migrate: 4,
    listing.plan_has_dropped_limit: 4,
    reruns.readings_must_agree: 4,
    reruns.actions_overlap: 4,
    origins.sound_jobs_outlive_executors: 4,
    origins.host_crashes_while_readers_wait: 4,
    origins.host_crashes_at_the_first_result: 4,
    freezes.receivers_host_freezes: 4,
    freezes.executor_pauses_with_daemon_cut_off: 4,
    upkeep.copies_expire: 4,
    host_freezes: 4,
    daemon_returns_after_host_timeout: 4,
    quorum_is_lost: 4,
    quorum_is_lost_with_its_hosts: 4,
    host_is_killed: 4,
    drivers_daemon_dies: 4,
    workers_are_cut_apart: 4,
    workers_stay_cut_apart: 4,
    reader_is_cut_off: 4,
    disks_hang: 4,
    disk_hangs_beside_urgent_job: 4,
    read_stalls_in_mid_flow: 3,
    read_overtakes_its_batch: 3,
    disk_is_shared: 4,
    shared_disk_fills_later: 4,
    shared_disk_fills_at_once: 4,
    coflow_fails_while_tasks_compute: 4,
    daemon_returns_in_long_stage: 4,
    daemon_starts_in_long_stage: 4,
    pack_hangs: 3,
    pack_finds_disk_full: 3,
    shuffle_is_cleaned: 4,
    local_mode_warns_of_nothing: 2,
    origins.only_plain_scans_are_repeatable: 2,
    origins.only_slow_scans_are_kept: 3,
    outliving.executors_leave: 4,
    outliving.random_keys_outlive_crash: 4,
    freezes.host_freezes_beside_one_without_daemon: 5,
    freezes.host_freezes_under_barrier: 4,
    freezes.frozen_host_is_given_up: 4,
    readers.reader_is_at_its_quota: 4,
    readers.readers_daemon_is_away: 4,
    readers.maps_migrate_beside_host_without_daemon: 4,
    readers.migrated_maps_are_synced: 4,
    readers.neighbour_is_given_back: 3,
    readers.kept_index_is_damaged: 4,
    upkeep.idle_executor_is_decommissioned: 4,
    upkeep.unrelated_disk_is_full: 4,
    upkeep.host_dies_between_jobs: 4,
    upkeep.service_outlives_executor: 4,
    upkeep.holder_is_overloaded: 4,
    upkeep.drivers_daemon_is_away: 4,
    upkeep.file_is_missing_for_a_while: 4,
    reruns.earlier_shuffle_must_agree: 4,
    reruns.two_shuffles_must_agree: 4,
    reruns.later_shuffle_must_agree: 4,
    reruns.old_broadcast_must_agree: 4,
    reruns.moved_rows_were_cached: 4,
    reruns.alike_rows_stop_job: 4,
    listing.changed_rows_would_be_stored: 4,
    listing.list_is_fetched_again: 4,
    listing.list_comes_late: 3,
    listing.changed_rows_were_committed: 3,
    listing.changed_rows_are_in_state_store: 4,
    listing.cleaned_shuffle_was_cached: 4,
    listing.empty_maps_outlive_executors: 4,
    listing.last_executor_moves_to_fallback_storage: 2,
    listing.rolled_back_map_migrates: 2,
    unchecked_files_are_synced: 2,
}

# These run only by name, or with --all.
EXTRA_ORDEALS: dict[Callable[[Ordeal], None], int] = {
    origins.ordinary_jobs_outlive_40_crashes: 4,
    outliving.random_keys_outlive_50_crashes: 4,
    kept_executor_dies_out_of_order: 4,
    outliving.host_crashes_while_mapping: 4,
    outliving.newest_maps_host_crashes: 4,
    outliving.silent_host_is_given_up: 4,
    outliving.frozen_host_has_cached_rows: 4,
    outliving.last_copy_is_awaited: 4,
    outliving.draining_host_reads_kept_maps: 4,
    outliving.host_crashes_after_a_move: 4,
    outliving.both_copies_are_lost: 4,
    outliving.hosts_are_decommissioned: 5,
    outliving.spare_copies_make_room: 4,
    upkeep.holder_is_cut_off_from_sender: 4,
    readers.corrupt_map_waits_for_its_copy: 4,
    reruns.long_tuple_fits: 4,
    reruns.sound_jobs_are_stopped: 4,
    reruns.rows_move_to_unplanned_partition: 4,
    reruns.new_rdd_passes_after_overlap: 4,
}
EVERY_ORDEAL = EXTRA_ORDEALS | ORDEALS


def passes(
    scenario: Callable[[Ordeal], None],
    spark: install.Spark,
    tagflow: Path,
    tpch: Path,
    keep: str | None,
) -> bool:
    name, start = scenario.__name__, time.monotonic()
    title = f"Spark {spark.version} {name}"
    count, gbps = EVERY_ORDEAL[scenario], CAPPED_GBPS.get(scenario)
    try:
        if gbps and (os.geteuid() or not shutil.which("nft")):
            raise Skipped("it needs root and nft")
        with ExitStack() as cleanup:
            hosts = network.loopback(count)
            if gbps:
                hosts = cleanup.enter_context(network.capped(count, gbps, 1500))
            bed = cleanup.enter_context(testbed(spark, tagflow, hosts, name=name))
            if scenario not in LONG:
                bed.java_options = QUICK_JAVA
            elif os.geteuid() == 0:
                os.nice(-5)
            scenario(Ordeal(bed, tpch, cleanup, keep))
    except Skipped as reason:
        print(f"{title} SKIPPED: {reason}", flush=True)
        return True
    except ExpectedFailure as failure:
        print(f"{title} failed as expected: {failure}", flush=True)
        return True
    except Failure as failure:
        print(f"{title} FAILED: {failure}", flush=True)
        return False
    print(f"{title} ok ({time.monotonic() - start:.0f} s)", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(prog="ordeals", description=__doc__)
    install.add_tagflow_option(parser)
    parser.add_argument("--spark", default=install.VERSIONS[0], help="a version")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once")
    parser.add_argument(
        "--keep", choices=["always", "auto", "never"], help="unless a scenario says"
    )
    parser.add_argument(
        "--all", action="store_true", help="also those that CI leaves out"
    )
    parser.add_argument("only", nargs="*", metavar="SCENARIO", help="run only these")
    args = parser.parse_args()
    if unknown := set(args.only) - {each.__name__ for each in EVERY_ORDEAL}:
        parser.error(f"there is no scenario {unknown.pop()}")
    spark = install.with_class_archive(install.spark(args.spark))
    needs = spark, install.tagflow(args.tagflow), install.tpch(0.05)
    named = [each for each in EVERY_ORDEAL if each.__name__ in args.only]
    wanted = named or (EVERY_ORDEAL if args.all else ORDEALS)
    # A test bed's addresses come from its process's ID.
    with Pool(args.jobs, maxtasksperchild=1) as pool:
        passed = pool.starmap(
            passes, [(each, *needs, args.keep) for each in wanted], chunksize=1
        )
        pool.close()
        pool.join()
    if not all(passed):
        sys.exit(f"Logs are in {install.TARGET / 'logs' / args.spark}")


if __name__ == "__main__":
    main()
