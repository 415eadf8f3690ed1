"""Ordeals in which one reader has trouble with kept maps."""

import os
import re
import signal
import time

from harness import halves
from harness.halves import DECOMMISSIONING, ELASTIC
from harness.kept import ALWAYS
from harness.ordeal import ExpectedFailure, Ordeal, counted, no_task_failed
from harness.outliving import MAPS, ROWS
from harness.testbed import Testbed, await_true, require

RELAYED = "by way of the driver"
MIGRATING = DECOMMISSIONING | {
    "spark.storage.decommission.enabled": "true",
    "spark.storage.decommission.shuffleBlocks.enabled": "true",
}


def set_limit(bed: Testbed, host: int, name: str, limit: int | None) -> None:
    config = bed.config_file(host)
    line = f"\n{name} = {limit}" if limit else ""
    config.write_text(
        re.sub(rf"\[limits\](\n{name}.*)?", "[limits]" + line, config.read_text())
    )
    bed.command(host, "reload")


def reader_is_at_its_quota(ordeal: Ordeal) -> None:
    """The maps' executors have been given back, and one host has no room for others' copies."""
    bed, app = (
        ordeal.bed,
        halves.application(ordeal, ELASTIC | {"spark.tagflow.keep": "auto"}),
    )
    # So that a flow is relayed in several pieces.
    halves.first_half(app, padding=3000)
    halves.await_executors(bed, 0)
    set_limit(bed, 2, "tenant_bytes", bed.host_info(2)["stored_bytes"])
    # It may hold all that its first tasks read.
    for _ in range(20):
        no_task_failed(halves.second_half(app, 3))
        if RELAYED in app.executor_logs():
            return
    require(False, "no read met the quota")


def readers_daemon_is_away(ordeal: Ordeal) -> None:
    """It dies under an executor, whose successor has then never heard from it."""
    bed, app = ordeal.bed, halves.application(ordeal, ELASTIC | ALWAYS)
    halves.first_half(app)
    halves.await_executors(bed, 0)
    app.run(("summon", 3))
    bed.daemon("kill", 2)
    no_task_failed(halves.second_half(app, 3))
    halves.await_executors(bed, 0)
    no_task_failed(halves.second_half(app, 3))
    require(app.executor_logs().count(RELAYED) >= 2, "a reader did not miss its daemon")


def maps_migrate_beside_host_without_daemon(ordeal: Ordeal) -> None:
    """A decommissioned executor's maps are both kept and migrated. Their files must be used."""
    bed = ordeal.bed
    bed.start_tagflow(1)
    bed.daemon("kill", 3)
    app = halves.application(ordeal, MIGRATING, None)
    halves.first_half(app)
    os.kill(bed.worker_pids[1], signal.SIGPWR)
    await_true("the executor to exit", lambda: not bed.executors(1))
    time.sleep(3)
    no_task_failed(halves.second_half(app, 2))


def migrated_maps_are_synced(ordeal: Ordeal) -> None:
    """Without LZ4, no reader could tell that a power cut had left zeros in them."""
    bed = ordeal.bed
    bed.start_tagflow(1)
    unchecked = {"spark.shuffle.compress": "false", "spark.tagflow.keep": "never"}
    app = halves.application(ordeal, MIGRATING | unchecked, None)
    halves.first_half(app)
    maps = {it.name for it in bed.scratch(1).glob("**/shuffle_*.data")}
    os.kill(bed.worker_pids[1], signal.SIGPWR)
    await_true("the executor to exit", lambda: not bed.executors(1))
    synced = set(re.findall(r"Synced (\S+\.data), which", app.executor_logs()))
    require(bool(maps) and synced == maps, f"of {maps}, only {synced} were synced")
    no_task_failed(halves.second_half(app, 2))


def neighbour_is_given_back(ordeal: Ordeal) -> None:
    """It deletes files that a task on its host has yet to open."""
    two_each = {
        "spark.executor.memory": "22g",
        "spark.cores.max": "4",
        "spark.dynamicAllocation.initialExecutors": "4",
    }
    bed, app = ordeal.bed, halves.application(ordeal, ELASTIC | two_each)
    app.run(("summon", 4))
    gate = halves.new_gate(bed)
    app.start(("straggling", ROWS, str(gate)))
    halves.await_tasks(gate, 1)
    halves.await_executors(bed, 1)
    (gate / "open").touch()
    no_task_failed(counted(app.finish(), ROWS))


def corrupt_map_waits_for_its_copy(ordeal: Ordeal) -> None:
    """Its holder's daemon is dead, but not the host. Stock shuffle would not wait."""
    seconds = 60
    brief = {"spark.network.timeout": f"{seconds}s"}
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS | brief)
    halves.first_half(app, "keyed")
    app.await_kept(MAPS)
    bed.daemon("kill", 3)
    file = next(bed.scratch(1).glob("*/*/*/*/shuffle_*.data"))
    file.write_bytes(bytes(file.stat().st_size))
    outcome = counted(app.run(("second_half",)), ROWS)
    if outcome.seconds > seconds:
        raise ExpectedFailure(f"the job passed, but took {outcome.seconds:.0f} s")


def kept_index_is_damaged(ordeal: Ordeal) -> None:
    """It is zeroed before its map is kept, so the map must run again."""
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    bed.command(1, "drain")
    halves.first_half(app, "keyed")
    index = next(bed.scratch(1).glob("*/*/*/*/shuffle_*.index"))
    index.write_bytes(bytes(index.stat().st_size))
    bed.command(1, "drain", "--cancel")
    app.await_kept(MAPS)
    app.start(("both_halves",))
    await_true("the job to end", lambda: not app.running(), 60)
    require(
        "Lost executor" not in counted(app.finish(), ROWS).log, "an executor was lost"
    )
