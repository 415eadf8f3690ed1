"""Ordeals of the default: a map whose rows could change is kept before anything reads it."""

import random
import re
import time

from harness import halves, reruns
from harness.ordeal import Ordeal, counted
from harness.outliving import MAPS, ROWS
from harness.testbed import await_true, require
from harness.upkeep import SLOW_GBPS

# So that the maps take the links several seconds.
PADDING = 1000


def only_plain_scans_are_repeatable(ordeal: Ordeal) -> None:
    app = ordeal.application(2, {"spark.master": "local[2]"})
    wanted = {
        "range": ["is"],
        "files": ["is"],
        "written": ["is"],
        "twice": ["is", "is not"],
        "summed": ["is not", "is not"],
        "first": ["is not", "is not"],
        "random": ["is not"],
        "decoded": ["is"],
        "encrypted": ["is not"],
        "function": ["is not"],
        "cached": ["is not"],
        "from_rdd": ["is not"],
        "rdd": ["is not"],
    }
    for kind, verdicts in wanted.items():
        log = halves.passed(app.run(("shuffle_of", kind))).log
        found = re.findall(r"Shuffle \d+ (is|is not) repeatable", log)
        require(found == verdicts, f"the shuffles of '{kind}' were judged {found}")
    said = app.log().count("Tagflow's plugin is on")
    require(said == 1, f"the plugin said {said} times that it is on")


def only_slow_scans_are_kept(ordeal: Ordeal) -> None:
    """Tasks that took long earn nothing for a later shuffle."""
    app = halves.application(ordeal, {}, 10)
    log = halves.passed(app.run(("sifted", 18_000_000))).log
    require("Shuffle 0 is repeatable" in log, "the slow maps were kept as a duty")
    await_true("a slow map to be kept", lambda: app.maps_kept(0))
    outcome = halves.passed(app.run(("etl", 100, 2, 2, 0, 0)))
    (shuffle,) = re.findall(r"Shuffle (\d+) is repeatable", outcome.log)
    seconds = outcome.events.stages[0].seconds
    require(
        not app.maps_kept(int(shuffle)) or seconds > 5,
        f"a map of 50 MB was kept, though its stage took {seconds} s",
    )


def host_crashes_at_the_first_result(ordeal: Ordeal) -> None:
    bed, app = ordeal.bed, halves.application(ordeal, {}, SLOW_GBPS)
    halves.passed(app.run(("first_partition", ROWS, PADDING)))
    kept = app.maps_kept()
    bed.crash(bed.busiest_worker())
    require(kept == MAPS, f"a result came with {kept} maps kept")
    outcome = counted(app.run(("later_partitions",)), ROWS)
    require(not outcome.events.maps, f"{len(outcome.events.maps)} maps ran again")


def host_crashes_while_readers_wait(ordeal: Ordeal) -> None:
    """Its maps run again with other rows, and no reader has had the old ones."""
    bed, app = ordeal.bed, halves.application(ordeal, {}, SLOW_GBPS)
    app.start(("first_partition", ROWS, 3 * PADDING))
    await_true("the reader", lambda: "wait for its maps" in app.log(), 600)
    bed.crash(bed.busiest_worker())
    require(halves.passed(app.finish()).events.maps_rerun, "no map ran again")
    counted(app.run(("later_partitions",)), ROWS)


def ordinary_jobs_outlive_40_crashes(ordeal: Ordeal) -> None:
    """A host dies with its files at a random moment of each query."""
    bed, app = ordeal.bed, halves.application(ordeal, {})
    halves.passed(app.run(("make_tables", 900_000)))
    queries = ["revenue", "deduplicated", "dollars", "baskets", "medians"]
    seconds, right = {}, {}
    for query in 2 * queries:
        seconds[query] = halves.passed(app.run((query,))).seconds
        right[query] = halves.passed(app.run(("result",))).first
    dice, crashes, failed = random.Random(1), 0, []
    while crashes < 40:
        query, host = queries[crashes % len(queries)], dice.choice(bed.workers)
        app.start((query,))
        time.sleep(dice.uniform(0, seconds[query]))
        if not app.running():
            seconds[query] = halves.passed(app.finish()).seconds
            continue
        bed.crash(host)
        crashes += 1
        if error := app.finish().error:
            failed.append(f"{query}: {error[:500]}")
        bed.daemon("restart", host)
        bed.start_worker(host)
        found = right[query] if error else app.run(("result",)).first
        require(found == right[query], f"{query} gave {found}, not {right[query]}")
        halves.passed(app.run(("summon", len(bed.workers))))
    require(not failed, f"{len(failed)} jobs failed: {failed}")


def sound_jobs_outlive_executors(ordeal: Ordeal) -> None:
    """Each of these is stopped if it loses a map."""
    kinds = [*reruns.CHANGING, *reruns.CHANGING_BY_CHANCE, "salted"]
    app = reruns.in_mid_iteration(ordeal, kinds, {"spark.shuffle.io.maxRetries": "0"})
    for number in range(len(kinds)):
        counted(app.run(("end_iterator", number)), ROWS)
