"""Ordeals in which unkept maps are lost in mid-read, and run again."""

import time

from harness import halves
from harness.application import Application, Outcome, Settings
from harness.kept import NEVER
from harness.ordeal import ExpectedFailure, Ordeal, counted
from harness.outliving import ROWS
from harness.testbed import Testbed, await_true, require

SETTINGS = NEVER | {"spark.shuffle.io.maxRetries": "0"}

CHANGING = ["first_flags", "null_lists", "keyed_lists", "own_noisy"]
# These queries have one exact answer, but what they shuffle follows the order of their input.
CHANGING += ["sorted_late", "median", "null_intervals"]
# PySpark gives a class that a task has made a random ID.
CHANGING += ["class_of_task"]
# A rerun of these may happen to give the same rows.
CHANGING_BY_CHANCE = ["top_by_rank", "summed_lists"]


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


def in_mid_stage(bed: Testbed, app: Application, job: str, *more: int) -> Outcome:
    app.run(("summon", 3))
    gate = halves.new_gate(bed)
    app.start((job, ROWS, str(gate), *more))
    halves.await_tasks(gate, 3)
    lose_executors(bed, app, 1, 2)
    (gate / "open").touch()
    return app.finish()


def moved_rows_fail_the_job(ordeal: Ordeal) -> None:
    """Stock shuffle would lose some rows, and give others twice."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.stopped_for_its_rows(in_mid_stage(bed, app, "salted_at_gate", False))
    for kind in "salted", "salted_sql", "in_turn", "timed_in_turn":
        halves.stopped_for_its_rows(between_halves(bed, app, kind))
        halves.stopped_for_its_rows(app.run(("both_halves",)))
    halves.first_half(app)
    counted(app.run(("second_half",)), ROWS)


def harmless_reruns_pass(ordeal: Ordeal) -> None:
    """Rows move where only maps have read them, which run again too. Then where no task has
    given a result. Then only bytes differ.
    """
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    require(
        counted(in_mid_stage(bed, app, "salted_at_gate", True), ROWS).events.maps_rerun,
        "no map ran again",
    )
    gate = halves.new_gate(bed)
    app.run(("summon", 3))
    app.start(("salted_at_gate", ROWS, str(gate), False, 0))
    halves.await_tasks(gate, 3)
    lose_executors(bed, app, *bed.workers)
    (gate / "open").touch()
    require(counted(app.finish(), ROWS).events.maps_rerun, "no map ran again")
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
    for _ in range(2):
        halves.stopped_for_its_rows(app.run(("both_halves",)))
    halves.first_half(app, "cached")
    counted(app.run(("both_halves",)), ROWS)


def in_mid_iteration(
    ordeal: Ordeal, kinds: list[str], settings: Settings = SETTINGS
) -> Application:
    app = halves.application(ordeal, settings)
    halves.passed(app.run(("begin_iterators", ROWS, *kinds)))
    lose_executors(ordeal.bed, app, 1, 2)
    return app


def iterator_is_stopped(app: Application, number: int) -> None:
    outcome = app.run(("end_iterator", number))
    require(outcome.error, f"iterator {number} gave {outcome.first}")
    require("Tagflow stopped this job" in outcome.log, outcome.error[:1000])


def unseen_moves(ordeal: Ordeal) -> None:
    """Each partition gets as many rows as before."""
    kinds = ["timed_in_turn", "text_in_turn", "own_in_turn", "salted_lists"]
    kinds.append("sliced_lists")
    # These rows stay in their partitions, with other values.
    kinds += ["other_flags", "first_flags", "timed_sql", "combined", "other_class"]
    app = in_mid_iteration(ordeal, kinds)
    for number in range(len(kinds)):
        iterator_is_stopped(app, number)


def hidden_changes_stop_job(ordeal: Ordeal) -> None:
    """Rows differ only in what a look at their objects would miss."""
    kinds = ["hidden_field", "hidden_twin", "hidden_empty", "hidden_late"]
    kinds += ["closures", "twin_classes"]
    # As with over 200 partitions, the writer holds the objects until it has them all.
    holding = {"spark.shuffle.sort.bypassMergeThreshold": "0"}
    app = in_mid_iteration(ordeal, kinds, SETTINGS | holding)
    ends = {kind: app.run(("end_iterator", n)) for n, kind in enumerate(kinds)}
    unseen = [it for it in kinds if "Tagflow stopped this job" not in ends[it].log]
    require(not unseen, f"these were not stopped: {unseen}")
    require(all(end.error for end in ends.values()), "a stopped job gave its rows")


def alike_rows_stop_job(ordeal: Ordeal) -> None:
    """Rows differ only after their seventh digit, or in the order within a list. The first job would give some twice."""
    kinds = ["alike_in_turn", "null_lists", "keyed_lists"]
    app = in_mid_iteration(ordeal, kinds)
    for number in range(len(kinds)):
        iterator_is_stopped(app, number)


def readings_must_agree(ordeal: Ordeal) -> None:
    """No row changes its partition, but a filter on its changed value sends it to the other branch."""
    settings = SETTINGS | {
        # So that the tasks which wait at the gate start first.
        "spark.shuffle.reduceLocality.enabled": "false",
        # As before Spark 4.1. Otherwise Spark itself stops the last job.
        "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch": "false",
    }
    app = in_mid_iteration(ordeal, ["split_flags", "split_whole"], settings)
    iterator_is_stopped(app, 0)
    iterator_is_stopped(app, 1)
    gate = halves.new_gate(ordeal.bed)
    (gate / "open").touch()
    counted(app.run(("split_at_gate", ROWS, str(gate))), ROWS)
    halves.stopped_for_its_rows(in_mid_stage(ordeal.bed, app, "split_at_gate"))


def lose_only_first_shuffle(bed: Testbed, app: Application) -> None:
    def holders(shuffle: int) -> set[int]:
        outputs = f"*/*/*/*/shuffle_{shuffle}_*.data"
        return {n for n in bed.workers if any(bed.scratch(n).glob(outputs))}

    # The last shuffle has one map. The first's maps wait until two executors have run one.
    last, first = sorted(map(holders, (0, 1)), key=len)
    require(len(last) == 1 < len(first), f"the maps are on hosts {first} and {last}")
    lose_executors(bed, app, *first - last)


def earlier_shuffle_must_agree(ordeal: Ordeal) -> None:
    """An earlier job has shuffled one branch from the old rows, and Spark would use that again."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.first_half(app, "forked")
    lose_only_first_shuffle(bed, app)
    for _ in range(2):
        halves.stopped_for_its_rows(app.run(("both_halves",)))


def two_shuffles_must_agree(ordeal: Ordeal) -> None:
    """Two jobs would each make one from another version of a third. The last job reads only those."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.passed(app.run(("fork_twice", ROWS)))
    halves.passed(app.run(("count_branch", 0)))
    lose_only_first_shuffle(bed, app)
    app.run(("count_branch", 1))
    halves.stopped_for_its_rows(app.run(("both_halves",)))


def later_shuffle_must_agree(ordeal: Ordeal) -> None:
    """The first results had the old rows. The rest would have the new, by way of another shuffle."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.passed(app.run(("begin_before_later_shuffle", ROWS)))
    lose_executors(bed, app, *bed.workers)
    iterator_is_stopped(app, 0)


def old_broadcast_must_agree(ordeal: Ordeal) -> None:
    """The DataFrame is stopped however often it is collected, and right once it is built again."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    counted(app.run(("collect_split", ROWS, True)), ROWS)
    lose_executors(bed, app, *bed.workers)
    for _ in range(2):
        halves.stopped_for_its_rows(app.run(("collect_split", ROWS, False)))
    counted(app.run(("collect_split", ROWS, True)), ROWS)


def rows_move_to_unplanned_partition(ordeal: Ordeal) -> None:
    """Stock shuffle loses them, since no task reads it. If the rows stay, the job goes on."""
    bed, app = ordeal.bed, halves.application(ordeal, SETTINGS)
    halves.stopped_for_its_rows(in_mid_stage(bed, app, "rebalanced_at_gate", 1))
    same = counted(in_mid_stage(bed, app, "rebalanced_at_gate", 0), ROWS)
    require(same.events.maps_rerun, "no map ran again")


def sound_jobs_are_stopped(ordeal: Ordeal) -> None:
    """Each row stays in its partition, and the job never uses the value that has changed."""
    kinds, by_chance = CHANGING, CHANGING_BY_CHANCE
    app = in_mid_iteration(ordeal, kinds + by_chance)
    for number in range(len(kinds)):
        iterator_is_stopped(app, number)
    stopped = list(kinds)
    for number, kind in enumerate(by_chance, len(kinds)):
        outcome = app.run(("end_iterator", number))
        if outcome.error:
            require("Tagflow stopped this job" in outcome.log, outcome.error[:1000])
            stopped.append(kind)
        else:
            counted(outcome, ROWS)
    raise ExpectedFailure(f"sound jobs were stopped: {', '.join(stopped)}")


def long_tuple_fits(ordeal: Ordeal) -> None:
    """Stock shuffle takes this row of 60 MB."""
    app = halves.application(ordeal, SETTINGS | {"spark.executor.memory": "1g"})
    app.start(("long_tuple", 30_000_000))
    await_true("the job", lambda: not app.running() or "OutOfMemory" in app.log(), 600)
    require("OutOfMemory" not in app.log(), "hashing the row filled a heap")
    require(halves.passed(app.finish()).first == "30000000", "the row has changed")


def same_rows_pass(ordeal: Ordeal) -> None:
    """Only the order of the rows differs."""
    kinds = ["own_keyed", "sorted_lists", "used_up"]
    app = in_mid_iteration(ordeal, kinds)
    for number in range(len(kinds)):
        outcome = counted(app.run(("end_iterator", number)), ROWS)
        require(outcome.events.maps, "no map ran again")


def actions_overlap(ordeal: Ordeal) -> None:
    """Two iterators are under way as rows move. Neither `first` nor a third lets one go on."""
    app = in_mid_iteration(ordeal, ["salted", "salted"])
    halves.stopped_for_its_rows(app.run(("peek", 0)))
    iterator_is_stopped(app, 0)
    require(app.run(("iterate_again", 0)).error, "a third iterator read the new rows")
    iterator_is_stopped(app, 1)


def new_rdd_passes_after_overlap(ordeal: Ordeal) -> None:
    """As `actions_overlap`. It is Tagflow that stops the third iterator, and a new RDD has the right rows."""
    app = in_mid_iteration(ordeal, ["salted", "salted"])
    halves.stopped_for_its_rows(app.run(("peek", 0)))
    iterator_is_stopped(app, 0)
    third = app.run(("iterate_again", 0))
    require(third.error, "a third iterator read the new rows")
    require("Tagflow stopped this job" in third.log, third.error[:1000])
    iterator_is_stopped(app, 1)
    halves.first_half(app)
    counted(app.run(("second_half",)), ROWS)
