"""How the plugin is loaded, and what the driver makes of Spark's scheduler."""

import re

from harness.application import Job, Settings
from harness.install import Spark
from harness.judge import BULK, Judge
from harness.testbed import Failure, in_time, require

SMALL_EVENT_QUEUE = {"spark.scheduler.listenerbus.eventqueue.shared.capacity": "2"}
NO_PLUGIN = {"spark.plugins": None}
NO_MANAGER = {"spark.shuffle.manager": None}


def by_jars(spark: Spark) -> Settings:
    """What `--jars` does."""
    return {
        "spark.jars": str(spark.plugin),
        "spark.driver.extraClassPath": str(spark.job_classes),
        "spark.executor.extraClassPath": "",
    }


def loaded_by_jars(judge: Judge) -> None:
    """Spark 3 cannot do this, so there the application stops at its start."""
    if judge.bed.spark.version.startswith("3."):
        try:
            judge.app.start(("skewed_join",))
        except Failure:
            cause = "cannot load a shuffle manager from --jars"
            require(cause in judge.app.log(), "it stopped without giving the cause")
        else:
            raise Failure("the application started")
    else:
        judge.on_tagflow(judge.run(("skewed_join",)))


def events_are_dropped(judge: Judge) -> None:
    outcome = judge.run(("jvm_rdd", "unheard"), like=("jvm_rdd", "operators"))
    judge.on_tagflow(outcome)
    require("Dropping event" in judge.app.log(), "Spark dropped no event")
    judge.await_stages_release()


def partial_stage(judge: Judge) -> None:
    """`take(1)` reads one partition of 200, and its coflow is ranked by that."""
    outcome = judge.on_tagflow(judge.run(("jvm_rdd", "first")))
    (estimate,) = map(int, re.findall(r"of about (\d+) bytes", outcome.log))
    read = outcome.events.remote_bytes
    require(read / 4 < estimate < read * 4, f"{read} bytes were taken for {estimate}")


def priorities(judge: Judge) -> None:
    """A job's priority reaches the links. One that cannot be had costs only a warning."""
    ask: Job = ("with_property", "spark.tagflow.priority")
    known = len(judge.app.coflows())

    def is_queued() -> bool:
        ours = judge.app.coflows()[known:]
        # Any one host may have all of its blocks in deposits already.
        found = {
            queued["priority"]
            for host in judge.bed.workers
            for queued in judge.bed.call(host, "GET", "/v1/host?queue=9")[1]["downlink"]
            if queued.get("coflow") in ours
        }
        require(found <= {-2}, f"the coflow is queued with priorities {found}")
        return bool(found)

    def is_seen() -> bool:
        judge.app.start((*ask, "-2", *BULK))
        was_queued = judge.app.while_running("the priority to show", is_queued)
        judge.on_tagflow(judge.finish(BULK))
        return was_queued

    in_time("its priority showed", is_seen)
    job: Job = ("jvm_rdd", "operators")
    for value, cause in [("3", "at most 0"), ("high", "not a whole number")]:
        log = judge.on_tagflow(judge.run((*ask, value, *job), like=job)).log
        require(log.count(cause) == 1, f"the driver did not say '{cause}' once")


def said_once(judge: Judge, reason: str) -> None:
    lines = re.findall(r"WARN .*(?:Tagflow|stock shuffle).*", judge.app.log())
    require(
        len(lines) == 1 and "Tagflow is not in use" in lines[0] and reason in lines[0],
        f"the driver's warnings: {lines}",
    )


def half_configured(judge: Judge) -> None:
    judge.undisturbed(judge.run(("jvm_rdd", "operators")))
    said_once(judge, "spark.plugins" if "plugin" in judge.app.name else "manager")
