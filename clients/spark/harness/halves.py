"""What the ordeals share that read one shuffle in two jobs, with trouble in between."""

from pathlib import Path
from tempfile import mkdtemp

from harness.application import Application, Outcome, Settings
from harness.ordeal import Ordeal
from harness.outliving import ONE_EACH, ROWS, no_map_ran_again
from harness.testbed import Testbed, await_true, require

ELASTIC = {
    "spark.dynamicAllocation.enabled": "true",
    "spark.dynamicAllocation.executorIdleTimeout": "5s",
    "spark.dynamicAllocation.initialExecutors": "3",
    "spark.scheduler.minRegisteredResourcesRatio": "0",
}
DECOMMISSIONING = {"spark.decommission.enabled": "true"}


def application(
    ordeal: Ordeal, settings: Settings, gbps: float | None = 1, cores: int = 1
) -> Application:
    """Returns once each worker has an executor."""
    settings = {**ONE_EACH, "spark.locality.wait": "0", **settings}
    app = ordeal.application(cores, settings, gbps)
    if cores == 1:
        passed(app.run(("summon", len(ordeal.bed.workers))))
    return app


def passed(outcome: Outcome) -> Outcome:
    require(not outcome.error, f"the job failed: {outcome.error[:1000]}")
    return outcome


def stopped_for_its_rows(outcome: Outcome) -> None:
    said = outcome.error or outcome.first
    require("ran again, and its rows changed" in said, f"the job gave {said[:1000]}")


def first_half(app: Application, kind: str = "salted", padding: int = 0) -> None:
    passed(app.run(("first_half", ROWS, kind, padding)))


def second_half(app: Application, executors: int = 1) -> Outcome:
    """So many executors each read some of it. No map may run again."""
    outcome = no_map_ran_again(app.run(("second_half", executors)))
    require(not outcome.events.maps, f"{len(outcome.events.maps)} maps ran again")
    return outcome


def new_gate(bed: Testbed) -> Path:
    return Path(mkdtemp(dir=bed.folder))


def await_tasks(gate: Path, count: int) -> None:
    await_true(
        "tasks at the gate", lambda: len(list(gate.glob("*.waiting"))) >= count, 600
    )


def await_executors(bed: Testbed, most: int) -> None:
    def count() -> int:
        return sum(len(bed.executors(host)) for host in bed.workers)

    await_true("executors to be given back", lambda: count() <= most)
