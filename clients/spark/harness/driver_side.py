"""How the plugin is loaded, and what the driver makes of Spark's scheduler."""

import re

from harness.application import Settings
from harness.install import Spark
from harness.judge import Judge
from harness.testbed import Failure, require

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
    judge.await_release()


def partial_stage(judge: Judge) -> None:
    """`take(1)` reads one partition of 200, and its coflow is ranked by that."""
    outcome = judge.on_tagflow(judge.run(("jvm_rdd", "first")))
    (estimate,) = map(int, re.findall(r"of about (\d+) bytes", outcome.log))
    read = outcome.events.remote_bytes
    require(read / 4 < estimate < read * 4, f"{read} bytes were taken for {estimate}")


def said_once(judge: Judge, reason: str) -> None:
    lines = re.findall(r"WARN .*(?:Tagflow|stock shuffle).*", judge.app.log())
    require(
        len(lines) == 1 and "Tagflow is not in use" in lines[0] and reason in lines[0],
        f"the driver's warnings: {lines}",
    )


def half_configured(judge: Judge) -> None:
    judge.undisturbed(judge.run(("jvm_rdd", "operators")))
    said_once(judge, "spark.plugins" if "plugin" in judge.app.name else "manager")
