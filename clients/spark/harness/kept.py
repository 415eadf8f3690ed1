"""Spark's hard cases after executors are lost with their files, with keeping on and off."""

import re

from harness.application import Job, Outcome
from harness.judge import Judge
from harness.testbed import require

ALWAYS = {"spark.tagflow.keep": "always"}
NEVER = {"spark.tagflow.keep": "never"}
EAGER_SPECULATION = {
    "spark.speculation": "true",
    "spark.speculation.quantile": "0.5",
    "spark.speculation.efficiency.enabled": "false",
}
# Each with a step that its plan must have.
PLANS: list[tuple[Job, str]] = [
    (("skewed_join",), "AQEShuffleRead coalesced and skewed"),
    (("local_reads",), "AQEShuffleRead local"),
    (("many_partitions",), "AQEShuffleRead coalesced"),
    (("self_join",), "ReusedExchange"),
]
RDDS: list[Job] = [("jvm_rdd", "reread"), ("jvm_rdd", "rereadMany")]


def lose_every_executor(judge: Judge) -> None:
    lost = judge.app.log().count("Lost executor")
    for host in judge.bed.workers:
        judge.bed.kill_executors(host)
    judge.app.await_log("Lost executor", lost + len(judge.bed.workers))


def spared(judge: Judge, outcome: Outcome) -> None:
    """Requires that maps ran again just if they were not kept."""
    if judge.keeps:
        require(not outcome.events.maps, "kept maps ran again")
        judge.on_tagflow(outcome)
    else:
        require(outcome.events.maps, "no map ran again, so nothing was lost")


def plans_outlive_executors(judge: Judge) -> None:
    """Each plan's last stage runs again, beside the maps' files and then without them."""
    again: list[tuple[Job, Job]] = [(job, job) for job in RDDS]
    maps = sum(len(judge.run(job).events.maps) for job in RDDS)
    for job, step in PLANS:
        outcome = judge.run(("remembered", *job), like=job)
        require(step in outcome.plan, f"{job} lacks '{step}':\n{outcome.plan}")
        maps += len(outcome.events.maps)
        again.append((("remembered", *job), job))
    if judge.keeps:
        judge.app.await_kept(maps)
        outcomes = [judge.undisturbed(judge.run(job, like=like)) for job, like in again]
        in_place = sum(outcome.events.bytes_in_place for outcome in outcomes)
        require(in_place, "no reducer used the copies on its own host")
    lose_every_executor(judge)
    for job, like in again:
        spared(judge, judge.run(job, like=like))


def only_winning_attempts_count(judge: Judge) -> None:
    """Each attempt of a map gives its rows other keys. One fails, and another is overtaken."""
    job: Job = ("jvm_rdd", "fickle", True)
    like: Job = ("jvm_rdd", "fickle", False)
    before = judge.app.maps_kept()
    events = judge.run(job, like=like).events
    require(events.task_ends["ExceptionFailure"], "no map failed")
    require(events.speculative_tasks, "no map was speculative")
    if judge.keeps:
        judge.app.await_kept(before + len(events.maps))
    lose_every_executor(judge)
    outcome = judge.run(job, like=like)
    require(bool(outcome.events.maps) != judge.keeps, f"it ran {outcome.events.maps}")


def indeterminate_stage_rolls_back(judge: Judge) -> None:
    """One executor's part of a repartition is lost with its copies, so all of it must run again."""
    job: Job = ("jvm_rdd", "dealt")
    before, logged = judge.app.maps_kept(), len(judge.app.log())
    maps = judge.run(job).events.maps
    if judge.keeps:
        judge.app.await_kept(before + len(maps))
        pattern = r"of shuffle (\d+) from executor \d+ in (\S+)"
        found = re.findall(pattern, judge.app.log()[logged:])
        # Spark numbers a job's shuffles from the last to the first.
        _, deposit = min(found, key=lambda each: int(each[0]))
        judge.bed.command(0, "release", deposit)
    lose_every_executor(judge)
    rerun = judge.run(job).events.maps
    wanted = len(maps) // 2 if judge.keeps else len(maps)
    require(len(rerun) == wanted, f"{len(rerun)} maps ran again, not {wanted}")


SCENARIOS = [plans_outlive_executors, indeterminate_stage_rolls_back]
