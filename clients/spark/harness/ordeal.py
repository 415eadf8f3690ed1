"""What the ordeals share."""

from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from harness.application import PLUGIN, Application, Outcome, Settings
from harness.testbed import Testbed, require


class Skipped(Exception):
    pass


class ExpectedFailure(Exception):
    """One of the README's known issues has shown."""


@dataclass
class Ordeal:
    bed: Testbed
    tpch: Path
    cleanup: ExitStack
    keep: str | None

    def application(
        self, cores: int, settings: Settings, gbps: float | None = 1, host: int = 0
    ) -> Application:
        """With no `gbps`, the daemons are running already."""
        if gbps:
            self.bed.start_tagflow(gbps)
        self.bed.start_spark()
        settings = {**PLUGIN, "spark.tagflow.keep": self.keep, **settings}
        return Application(self.bed, "app", self.tpch, cores, settings, host)


def counted(outcome: Outcome, rows: int) -> Outcome:
    """Requires the count and the sum of the numbers below `rows`."""
    require(not outcome.error, f"the job failed: {outcome.error[:1000]}")
    right = str((rows, rows * (rows - 1) // 2))
    require(outcome.first == right, f"the job gave {outcome.first}, not {right}")
    return outcome


def no_task_failed(outcome: Outcome) -> None:
    ends = outcome.events.task_ends
    require(set(ends) == {"Success"}, f"tasks ended as {dict(ends)}")
