"""Ordeals in which kept maps outlive their hosts and their executors."""

import os
import re
import signal
import time
from contextlib import ExitStack

from harness import lost
from harness.application import Application, Outcome
from harness.kept import ALWAYS
from harness.ordeal import Ordeal, counted
from harness.testbed import Testbed, await_true, require

ROWS = 60_000
MAPS = 12
# Over half of what a worker offers, so that none has room for a second executor.
ONE_EACH = {"spark.executor.memory": "33g"}
ELASTIC = {
    "spark.dynamicAllocation.enabled": "true",
    "spark.dynamicAllocation.executorIdleTimeout": "2s",
    "spark.dynamicAllocation.maxExecutors": "3",
    "spark.scheduler.minRegisteredResourcesRatio": "0",
    "spark.tagflow.keep": "auto",
}


def start_reducing(bed: Testbed, app: Application) -> ExitStack:
    """Holds a job with random keys once some reducers have ended, until the result is closed."""
    gate = bed.folder / f"gate-{time.monotonic_ns()}"
    gate.mkdir()
    before = app.maps_kept()
    app.start(("salted_in_two_parts", ROWS, str(gate)))
    await_true("the later reducers", lambda: any(gate.glob("*.waiting")), 600)
    app.await_kept(before + MAPS)
    held = ExitStack()
    held.callback((gate / "open").touch)
    return held


def no_map_ran_again(outcome: Outcome) -> Outcome:
    events = counted(outcome, ROWS).events
    require(not events.maps_rerun, f"{events.maps_rerun} maps ran again")
    require(not events.task_ends["FetchFailed"], "there was a fetch failure")
    return outcome


def random_keys_outlive_crash(ordeal: Ordeal, crashes: int = 1) -> None:
    """A host dies with its files. On Spark 3.5, a map that ran again would change the rows."""
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    from_afar = 0
    for crash in range(crashes):
        with start_reducing(bed, app) as held:
            host = bed.busiest_worker()
            if crash % 2:
                held.close()
                time.sleep(0.01 * (crash % 10))
            bed.crash(host)
        from_afar += no_map_ran_again(app.finish()).events.bytes_from_afar > 0
        if crash + 1 < crashes:
            bed.daemon("restart", host)
            bed.start_worker(host)
            app.await_log("Registered executor", len(bed.workers) + crash + 1)
    require(from_afar > crashes / 2, f"only {from_afar} jobs missed the host's files")


def random_keys_outlive_50_crashes(ordeal: Ordeal) -> None:
    random_keys_outlive_crash(ordeal, 50)


def host_crashes_while_mapping(ordeal: Ordeal, newest: bool = False) -> None:
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    gate = bed.folder / "gate"
    app.start(("last_map_waits", ROWS, str(gate)))
    app.await_kept(MAPS - 1)
    executor = re.findall(r"from executor (\d+)", app.log())[-1]
    (folder,) = bed.logs.glob(f"executors-*/{app.id}/{executor}")
    last = int(folder.parts[-3].removeprefix("executors-"))
    bed.crash(last if newest else bed.busiest_worker())
    app.await_log("Lost executor")
    gate.touch()
    no_map_ran_again(app.finish())


def newest_maps_host_crashes(ordeal: Ordeal) -> None:
    """That map was kept when its stage had no task left to start."""
    host_crashes_while_mapping(ordeal, newest=True)


def silent_host_is_given_up(ordeal: Ordeal) -> None:
    bed, app = (
        ordeal.bed,
        ordeal.application(1, {**lost.GIVING_UP, **ALWAYS, **ONE_EACH}),
    )
    with start_reducing(bed, app):
        ordeal.cleanup.enter_context(lost.stopped(lost.processes(bed)))
    outcome = no_map_ran_again(app.finish())
    require(f"host {lost.HOST} is lost" in outcome.log, "it was left to Spark")


def frozen_host_has_cached_rows(ordeal: Ordeal) -> None:
    """Its maps are kept, but its part of a local checkpoint could not be made again."""
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    counted(app.run(("checkpointed", ROWS)), ROWS)
    with start_reducing(bed, app) as held, lost.stopped(lost.processes(bed)):
        held.close()
        time.sleep(15)
    no_map_ran_again(app.finish())
    counted(app.run(("checkpointed", ROWS)), ROWS)


def last_copy_is_awaited(ordeal: Ordeal) -> None:
    """After a crash, another host's daemon is away for three times the patience."""
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    with start_reducing(bed, app):
        bed.crash(1)
        bed.daemon("kill", 2)
    time.sleep(15)
    bed.daemon("restart", 2)
    no_map_ran_again(app.finish())


def draining_host_reads_kept_maps(ordeal: Ordeal) -> None:
    """Its executor still runs tasks, and they need the copies of a host that has crashed."""
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    with start_reducing(bed, app):
        bed.crash(1)
        bed.command(2, "drain")
        await_true("its copies to move", lambda: "from host 2 to" in app.log())
    no_map_ran_again(app.finish())


def host_crashes_after_a_move(ordeal: Ordeal) -> None:
    """The daemons move another host's copies, and none may stay on the host of its source."""
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    with start_reducing(bed, app):
        bed.command(1, "drain", "--move")
        time.sleep(10)
        bed.command(1, "drain", "--cancel")
        time.sleep(10)
        bed.crash(2)
    no_map_ran_again(app.finish())


def both_copies_are_lost(ordeal: Ordeal) -> None:
    """That is a fetch failure, long before a read would stop waiting for its last copy."""
    patient = {"spark.network.timeout": "600s"}
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH | patient)
    counted(app.run(("reread", ROWS)), ROWS)
    app.await_kept(1)
    sender = bed.busiest_worker()
    bed.crash(sender)
    bed.crash(sender % len(bed.workers) + 1)
    app.start(("reread", ROWS))
    await_true("the job to end", lambda: not app.running(), 300)
    require(counted(app.finish(), ROWS).events.maps, "no map ran again")


def executors_leave(ordeal: Ordeal) -> None:
    """Dynamic allocation with no shuffle service gives them all back. Then a host dies too."""
    bed, app = ordeal.bed, ordeal.application(1, ELASTIC)
    job = ("reread_salted", ROWS)
    counted(app.run(job), ROWS)
    await_true("every executor to go", lambda: not any(map(bed.executors, bed.workers)))
    bed.crash(max(bed.workers, key=lambda host: bed.host_info(host)["stored_bytes"]))
    require(not no_map_ran_again(app.run(job)).events.maps, "maps ran again")


def hosts_are_decommissioned(ordeal: Ordeal) -> None:
    """Two in turn, each killed once its daemon holds nothing."""
    settings = {"spark.decommission.enabled": "true"}
    bed, app = ordeal.bed, ordeal.application(1, ONE_EACH | settings | ALWAYS)
    job = ("reread_salted", ROWS)
    counted(app.run(job), ROWS)
    app.await_kept(MAPS)

    def retire(host: int) -> None:
        os.kill(bed.worker_pids[host], signal.SIGPWR)
        await_true(
            "its copies to move", lambda: not bed.host_info(host)["stored_bytes"]
        )
        bed.command(host, "leave")
        bed.crash(host)
        require(not no_map_ran_again(app.run(job)).events.maps, "maps ran again")

    retire(1)
    retire(2)


def spare_copies_make_room(ordeal: Ordeal) -> None:
    """A stage passes a host's quota. The copies whose sources live go, and the last ones stay."""
    bed, app = ordeal.bed, ordeal.application(1, ALWAYS | ONE_EACH)
    job = ("reread_salted", ROWS)
    counted(app.run(job), ROWS)
    app.await_kept(MAPS)
    bed.kill_executors(1)
    app.await_log("Lost executor")
    config = bed.config_file(2)
    limit = "[limits]\ntenant_bytes = 3_000_000"
    config.write_text(config.read_text().replace("[limits]", limit))
    bed.command(2, "reload")
    counted(app.run(("spread", 500_000)), 500_000)
    app.await_log("host 2 is short of room")
    require(not no_map_ran_again(app.run(job)).events.maps, "maps ran again")
