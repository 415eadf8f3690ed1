"""Ordeals in which unkept maps are lost in mid-read, and run again."""

import time

from harness import halves
from harness.application import Application, Outcome
from harness.kept import NEVER
from harness.ordeal import ExpectedFailure, Ordeal, counted
from harness.outliving import ROWS
from harness.testbed import Testbed, require

SETTINGS = NEVER | {"spark.shuffle.io.maxRetries": "0"}


def lose_executors(bed: Testbed, app: Application, *hosts: int) -> None:
    before = app.log().count("Lost executor")
    for host in hosts:
        bed.kill_executors(host)
    app.await_log("Lost executor", before + len(hosts))
    time.sleep(1)


def between_halves(bed: Testbed, app: Application, kind: str) -> Outcome:
    app.run(("summon", 3))
    halves.first_half(app, kind)
    lose_executors(bed, app, 1, 2)
    return app.run(("second_half",))


def in_mid_stage(bed: Testbed, app: Application, shuffles_again: bool) -> Outcome:
    app.run(("summon", 3))
    gate = halves.new_gate(bed)
    app.start(("salted_at_gate", ROWS, str(gate), shuffles_again))
    halves.await_tasks(gate, 3)
    lose_executors(bed, app, 1, 2)
    (gate / "open").touch()
    return app.finish()


def moved_rows_fail_the_job(ordeal: Ordeal) -> None:
    """Stock shuffle would lose some rows, and give others twice."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.stopped_for_its_rows(in_mid_stage(bed, app, False))
    for kind in "salted", "salted_sql", "in_turn":
        halves.stopped_for_its_rows(between_halves(bed, app, kind))
        counted(app.run(("both_halves",)), ROWS)


def harmless_reruns_pass(ordeal: Ordeal) -> None:
    """Rows move where only maps have read them, which run again too. Then only bytes differ."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    require(
        counted(in_mid_stage(bed, app, True), ROWS).events.maps_rerun,
        "no map ran again",
    )
    for kind in "keyed", "keyed_sql":
        require(
            counted(between_halves(bed, app, kind), ROWS).events.maps,
            "no map ran again",
        )


def moved_rows_were_cached(ordeal: Ordeal) -> None:
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.first_half(app, "cached")
    counted(app.run(("second_half", 3)), ROWS)
    lose_executors(bed, app, bed.busiest_worker())
    halves.stopped_for_its_rows(app.run(("both_halves",)))
    app.run(("summon", 3))
    counted(app.run(("both_halves",)), ROWS)


def unseen_moves(ordeal: Ordeal) -> None:
    """Each partition gets as many rows as before, and a time of day hides where their values went."""
    outcome = between_halves(
        ordeal.bed, halves.application(ordeal, SETTINGS), "timed_in_turn"
    )
    if "twice" in outcome.first:
        raise ExpectedFailure(f"the job gave {outcome.first}")
    halves.stopped_for_its_rows(outcome)
