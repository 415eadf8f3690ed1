"""Ordeals of the list of a shuffle's outputs: what gets onto it, and what is known beside it."""

import os
import signal
from pathlib import Path

from harness import halves
from harness.application import Application
from harness.halves import ELASTIC
from harness.kept import NEVER
from harness.ordeal import Ordeal, counted
from harness.outliving import MAPS, ROWS
from harness.readers import MIGRATING
from harness.reruns import SETTINGS, lose_executors
from harness.testbed import Testbed, await_true, require

DOOMED = 2
REFUSED = "is not listed"
# Otherwise an executor looks for files to move, and so exits, only every 30 s.
MOVING = MIGRATING | {"spark.storage.decommission.replicationReattemptInterval": "1s"}


def host_at(bed: Testbed, gate: Path) -> int:
    return [host.address for host in bed.hosts].index(os.readlink(gate / "host"))


def decommission(bed: Testbed, host: int) -> None:
    """Returns once its executor has exited. The worker starts another."""
    (pid,) = bed.executors(host)
    os.kill(int(pid), signal.SIGPWR)
    await_true("the executor to exit", lambda: pid not in bed.executors(host), 600)


def straggler_ends_late(bed: Testbed, app: Application) -> int:
    """Its stage starts again, and it ends while its successor's rows are read. Gives its host."""
    late, others, last = (halves.new_gate(bed) for _ in range(3))
    gates = map(str, (late, others, last))
    app.start(("with_straggler", ROWS, bed.hosts[DOOMED].address, *gates))
    halves.await_tasks(late, 1)
    halves.await_tasks(others, 2)
    lose_executors(bed, app, DOOMED)
    (others / "open").touch()
    halves.await_tasks(last, 1)
    (late / "open").touch()
    counted(app.finish(), ROWS)
    return host_at(bed, late)


def late_map_and_migration(ordeal: Ordeal) -> None:
    """A migration makes Spark send its list afresh, so the two halves could get different ones."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS | MOVING)
    host = straggler_ends_late(bed, app)
    halves.passed(app.run(("first_half_again",)))
    decommission(bed, host)
    halves.second_half(app, 3)
    require(REFUSED in app.log(), "Spark was offered no late output")


def late_map_and_idle_executors(ordeal: Ordeal) -> None:
    """What executors are sent to must be what is kept. A host with no daemon loses its maps."""
    bed = ordeal.bed
    bed.start_tagflow(1)
    bed.daemon("kill", DOOMED)
    retries = {"spark.shuffle.io.maxRetries": "0"}
    app = halves.application(ordeal, ELASTIC | retries, None)
    straggler_ends_late(bed, app)
    bed.daemon("restart", DOOMED)
    halves.await_executors(bed, 0)
    outcome = counted(app.run(("both_halves",)), ROWS)
    require(not outcome.events.maps, f"{len(outcome.events.maps)} maps ran again")
    require(REFUSED in app.log(), "Spark was offered no late output")


def outdated_maps_migrate(ordeal: Ordeal) -> None:
    """They were dropped as their input had changed. Spark would list them again."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS | MOVING)
    gate = halves.new_gate(bed)
    counted(app.run(("salted_and_keyed", ROWS, str(gate))), ROWS)
    # Spark numbers the last shuffle first.
    outputs = "*/*/*/*/shuffle_0_*.data"
    lost = max(bed.workers, key=lambda n: len(list(bed.scratch(n).glob(outputs))))
    lose_executors(bed, app, lost)
    (gate / "armed").touch()
    app.start(("both_halves",))
    # At least four run again. One waits, so one of the others has ended.
    await_true("new maps", lambda: len(list(gate.glob("*.read"))) >= 4, 600)
    decommission(bed, min(set(bed.workers) - {lost, host_at(bed, gate)}))
    (gate / "open").touch()
    outcome = counted(app.finish(), ROWS)
    require(REFUSED in outcome.log, "no outdated map migrated")


def rolled_back_map_migrates(ordeal: Ordeal) -> None:
    app = ordeal.application(2, {"spark.master": "local[2]"})
    found = halves.passed(app.run(("jvm_rdd", "undoRollback"))).first
    require(found == "0 maps stayed, 99 rows", found)


def cleaned_shuffle_was_cached(ordeal: Ordeal) -> None:
    """Its maps run again for the lost part of the cache. They must give the rows that they gave."""
    bed, app = ordeal.bed, halves.application(ordeal, {})
    halves.passed(app.run(("cache_and_clean", ROWS)))
    lose_executors(bed, app, DOOMED)
    halves.stopped_for_its_rows(app.run(("collect_branch", 0)))
    outcome = counted(app.run(("collect_branch", 1)), ROWS)
    require(len(outcome.events.maps) == MAPS, "the shuffle was not cleaned")


def changed_rows_would_be_stored(ordeal: Ordeal) -> None:
    """A later job would read them there unasked, and number them by the counts of the old ones."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.passed(app.run(("number_rows", ROWS)))
    lose_executors(bed, app, 1, 2)
    for number, how in enumerate(["cache", "checkpoint"]):
        halves.stopped_for_its_rows(app.run(("store_and_collect_indexes", number, how)))


def list_is_fetched_again(ordeal: Ordeal) -> None:
    """Another job has run the lost maps. The reader's executor has heard of no new epoch."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    gate = halves.new_gate(bed)
    halves.passed(app.run(("begin_forgetful", ROWS, str(gate))))
    await_true("the reader", (gate / "reached").exists, 600)
    lose_executors(bed, app, *set(bed.workers) - {host_at(bed, gate)})
    halves.stopped_for_its_rows(app.run(("count_branch", 0)))
    (gate / "open").touch()
    halves.stopped_for_its_rows(app.run(("end_forgetful",)))


def list_comes_late(ordeal: Ordeal) -> None:
    """An executor stores a list from before the rows changed, in which their new partition is empty."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    gate = halves.new_gate(bed)
    halves.passed(app.run(("begin_swerving", ROWS, str(gate))))
    (gate / "open").touch()
    lose_executors(bed, app, *bed.workers)
    counted(app.run(("end_swerving",)), ROWS)


def changed_rows_are_in_state_store(ordeal: Ordeal) -> None:
    """An executor keeps the state that it made of the old rows, and may get its partition back."""
    narrow = {"spark.sql.shuffle.partitions": "12"}
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS | narrow)
    gate = halves.new_gate(bed)
    app.start(("first_batch", ROWS, str(gate)))
    halves.await_tasks(gate, 3)
    others = set(bed.workers) - {host_at(bed, gate)}
    lose_executors(bed, app, *others)
    outcome = app.finish()
    (gate / "open").touch()
    if outcome.error:
        halves.stopped_for_its_rows(outcome)
    else:
        lose_executors(bed, app, *others)
        counted(app.run(("empty_batch", str(gate))), ROWS)


def changed_rows_were_committed(ordeal: Ordeal) -> None:
    """Tasks die between their commit and their result. One's partition is then empty, so its file stays."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    gate = halves.new_gate(bed)
    app.start(("written", ROWS, str(gate)))
    halves.await_tasks(gate, 2)
    lose_executors(bed, app, *bed.workers)
    (gate / "open").touch()
    halves.stopped_for_its_rows(app.finish())


def plan_has_dropped_limit(ordeal: Ordeal) -> None:
    """No task has read the rows that change. The job goes on if there are as many as before."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    for grows in True, False:
        app.run(("summon", 3))
        gate = halves.new_gate(bed)
        app.start(("limited", str(gate), grows))
        app.await_stage()
        lose_executors(bed, app, *bed.workers)
        (gate / "open").touch()
        outcome = app.finish()
        if grows:
            halves.stopped_for_its_rows(outcome)
        else:
            require(halves.passed(outcome).first == "60", f"it gave {outcome.first}")
            require(outcome.events.maps_rerun, "no map ran again")


def empty_maps_outlive_executors(ordeal: Ordeal) -> None:
    """They count as kept, so their executors are given back while the stage has a straggler."""
    bed, app = ordeal.bed, halves.application(ordeal, ELASTIC)
    outcome = app.run(("finds_nothing", str(halves.new_gate(bed))))
    again = counted(outcome, 0).events.task_ends["Resubmitted"]
    require(not again, f"{again} finished maps were started again")


def last_executor_moves_to_fallback_storage(ordeal: Ordeal) -> None:
    bed, storage = ordeal.bed, halves.new_gate(ordeal.bed)
    path = {"spark.storage.decommission.fallbackStorage.path": f"{storage.as_uri()}/"}
    app = halves.application(ordeal, NEVER | MOVING | path)
    halves.first_half(app)
    decommission(bed, 1)
    saved = len(list(storage.rglob("*.data")))
    require(saved == MAPS, f"{saved} outputs reached the storage")
    halves.second_half(app)
