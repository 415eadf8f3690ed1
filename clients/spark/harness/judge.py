"""Runs a job on Tagflow and on stock shuffle, and compares."""

import re
from collections.abc import Callable

from harness.application import Application, Job, Outcome
from harness.testbed import Testbed, await_true, in_time, require

BULK: Job = ("bulk_sort", 100)
GATE = "gate"


class Judge:
    def __init__(
        self, bed: Testbed, stock: Application, app: Application, keeps: bool
    ) -> None:
        self.keeps = keeps
        self.bed = bed
        self.app = app
        self._stock = stock
        self._expected: dict[Job, Outcome] = {}

    def expected(self, job: Job) -> Outcome:
        if job not in self._expected:
            outcome = self._stock.run(job)
            require(
                outcome.rows, f"{job} gave no rows on stock shuffle: {outcome.error}"
            )
            self._expected[job] = outcome
        return self._expected[job]

    def run(
        self,
        job: Job,
        meanwhile: Callable[[], object] | None = None,
        like: Job | None = None,
    ) -> Outcome:
        """Requires the rows that `like`, or else the job itself, gives on stock shuffle."""
        self.expected(like or job)
        self.app.start(job)
        if meanwhile:
            meanwhile()
        return self.finish(like or job)

    def interrupt(self, job: Job, act: Callable[[], object]) -> Outcome:
        """Acts in mid-transfer. The job runs again if it had none, or if `act` gives False."""

        def attempt() -> Outcome | None:
            self.app.start(job)
            if self.app.await_transfer() and act() is not False:
                return self.finish(job)
            self.on_tagflow(self.finish(job))
            return None

        self.expected(job)
        return in_time("it could be interrupted", attempt)

    def finish(self, job: Job) -> Outcome:
        """Waits for the running job, and requires the rows that `job` gives on stock shuffle."""
        expected = self.expected(job)
        outcome = self.app.finish()
        require(not outcome.error, f"{job} failed: {outcome.error[:3000]}")
        require(
            outcome.digest == expected.digest,
            f"{job} gave {outcome.rows} rows that differ from stock shuffle's {expected.rows}",
        )
        return outcome

    def undisturbed(self, outcome: Outcome) -> Outcome:
        """Requires that Spark saw nothing go wrong."""
        ends = outcome.events.task_ends
        # Adaptive execution kills the tasks of stages that it no longer needs.
        require(set(ends) <= {"Success", "TaskKilled"}, f"tasks ended as {dict(ends)}")
        require(not outcome.events.retried_stages, "a stage ran again")
        return outcome

    def on_tagflow(self, outcome: Outcome) -> Outcome:
        """Also requires that bytes went between hosts, and all of them by Tagflow."""
        remote, ours = outcome.events.remote_bytes, outcome.events.tagflow_bytes
        require(not outcome.fallbacks, f"it fell back: {outcome.fallbacks}")
        require(0 < ours == remote, f"Tagflow moved {ours} of {remote} bytes")
        return self.undisturbed(outcome)

    def final_state(self, coflow: str) -> str:
        pattern = f"Released coflow {coflow} .*: (\\w+)\n"
        found = await_true("a release", lambda: re.search(pattern, self.app.log()))
        return found[1]

    def await_stages_release(self) -> None:
        """Kept maps stay for as long as their shuffles."""

        def only_kept() -> bool:
            lists = [
                self.bed.call(n, "GET", "/v1/coflows")[1] for n in self.bed.workers
            ]
            return all("kept maps" in each["label"] for some in lists for each in some)

        if self.keeps:
            await_true("every stage's coflow to be released", only_kept, 20)
        else:
            self.await_release()

    def await_release(self, seconds: float = 20) -> None:
        """The default is less than the lease, so that only a release is quick enough."""

        def empty() -> bool:
            hosts = map(self.bed.host_info, range(len(self.bed.hosts)))
            return not any(
                host["live_coflows"] or host["stored_bytes"] for host in hosts
            )

        await_true("every coflow to be released", empty, seconds)
