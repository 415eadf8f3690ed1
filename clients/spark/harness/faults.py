"""The scenarios in which something goes wrong."""

import os
import re
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness.application import Job, Outcome
from harness.driver_side import said_once
from harness.judge import BULK, GATE, Judge
from harness.testbed import await_true, in_time, require

SPECULATION = {"spark.speculation": "true", "spark.speculation.quantile": "0.5"}
IMPATIENCE = {"spark.tagflow.patience": "4s"}
AWKWARD_NAME = {"spark.app.name": "nightly\tetl " + "\u20ac" * 100}
REREAD: Job = ("jvm_rdd", "reread")
# The plugin still has the bytes that it handed out of the block, or only a digest of them.
EARLY_IN_A_BLOCK: Job = ("jvm_rdd", "gated", 50)
LATE_IN_A_BLOCK: Job = ("jvm_rdd", "gated", 300)
# Its blocks are too small to be read from deposits, so its stage's coflow is sure to have flows.
ALWAYS_PULLED: Job = ("jvm_rdd", "held")


def daemons_restart(judge: Judge) -> None:
    """Each daemon in turn and then all at once, in mid-transfer. Spark must not notice."""

    def crash(hosts: list[int]) -> bool:
        for host in hosts:
            judge.bed.daemon("kill", host)
        time.sleep(1)
        was_missed = hosts == [0] or judge.app.running()
        for host in hosts:
            judge.bed.daemon("restart", host)
        return was_missed

    everyone = list(range(len(judge.bed.hosts)))
    for hosts in [*([host] for host in everyone), everyone]:
        judge.on_tagflow(judge.interrupt(BULK, partial(crash, hosts)))


def at_gate(
    judge: Judge, action: Callable[[], object], job: Job = EARLY_IN_A_BLOCK
) -> Outcome:
    """Acts while a task is held in the middle of a block from another host."""
    gate = judge.bed.folder / GATE
    job = (*job, str(gate))
    (gate / "open").touch()
    judge.expected(job)
    for sign in gate.iterdir():
        sign.unlink()

    def act() -> None:
        await_true("the task to reach the gate", (gate / "reached").exists)
        action()
        (gate / "open").touch()

    return judge.run(job, act)


def each_worker(judge: Judge, action: str) -> None:
    for host in judge.bed.workers:
        judge.bed.daemon(action, host)


def daemon_restarts_inside_a_block(judge: Judge) -> None:
    def interruptions() -> int:
        return judge.app.executor_logs().count("Repeating an interrupted call")

    before = interruptions()
    judge.on_tagflow(at_gate(judge, partial(each_worker, judge, "restart")))
    require(interruptions() > before, "the read was not interrupted")


def labels(judge: Judge) -> None:
    """An operator sees the application and the stage, however awkward the application's name."""

    def ask(*command: str) -> str:
        return "".join(judge.bed.command(host, *command) for host in judge.bed.workers)

    def require_label(command: str, said: str) -> None:
        label = f"{newest_stage(judge)}: nightly etl"
        require(label in said, f"{command} does not show '{label}': {said}")

    def look() -> None:
        coflow = judge.app.coflows()[-1]
        # Before that, only its steward lists it, and that may be no worker.
        await_true(
            "a saved flow",
            lambda: judge.bed.call(0, "GET", f"/v1/coflows/{coflow}")[1]["flows_saved"],
        )
        for command in (["status", coflow], ["why", coflow], ["list"]):
            require_label(command[0], ask(*command))

    def watch() -> bool:
        """`top` lists a coflow only while it has bytes to move."""
        said = ask("top", "--once")
        if is_listed := judge.app.coflows()[-1] in said:
            require_label("top", said)
        return is_listed

    judge.on_tagflow(at_gate(judge, look, ALWAYS_PULLED))
    judge.on_tagflow(judge.interrupt(("bulk_sort", 200), watch))


def newest_stage(judge: Judge) -> str:
    """How its coflow's label starts."""
    stage = re.findall(r"Stage (\S+) is coflow", judge.app.log())[-1]
    return f"{judge.app.id} stage {stage}"


def strangers_and_cancellation(judge: Judge) -> None:
    """Another key cannot touch a live coflow. Cancelling the job ends the coflow."""
    calls = [("GET", ""), ("GET", "/flows/0/0"), ("POST", "/seal"), ("POST", "/cancel")]

    def newest() -> str:
        return f"/v1/coflows/{judge.app.coflows()[-1]}"

    def cancel() -> str:
        judge.app.start(("bulk_sort", 200))
        if not judge.app.await_transfer():
            return judge.app.finish().error
        for host in range(len(judge.bed.hosts)):
            for method, suffix in [*calls, ("DELETE", "")]:
                status, answer = judge.bed.call(
                    host, method, newest() + suffix, "another application"
                )
                require(status == 403, f"a stranger's {method} {suffix} got {answer}")
        cancelled_ms = judge.app.cancel()
        outcome = judge.app.finish()
        late_ms = outcome.events.last_task_end_ms - cancelled_ms
        require(
            outcome.error or late_ms <= 0,
            f"the job succeeded {late_ms} ms after it was cancelled",
        )
        return outcome.error

    error = in_time("its cancellation", cancel)
    require("cancelled" in error, f"the job was not cancelled: {error[:500]}")
    judge.await_stages_release()
    state = judge.bed.call(1, "GET", newest())[1]["state"]
    require(state == "failed", f"the cancelled stage's coflow is {state}")
    judge.on_tagflow(judge.run(("skewed_join",)))


def map_output_is_lost(judge: Judge) -> None:
    """A deleted or corrupt map output is a true fetch failure, so Spark runs the map again."""
    judge.on_tagflow(judge.run(REREAD))
    damage_in_turn(judge, REREAD)


def written_at(path: Path) -> int:
    """Spark may be deleting an earlier job's files."""
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return 0


def damage_in_turn(judge: Judge, job: Job) -> None:
    for damage in ("corrupt", "delete"):
        outputs = judge.bed.folder.glob("scratch-*/*/*/blockmgr-*/*/shuffle_*.data")
        newest = max(outputs, key=written_at)
        if damage == "corrupt":
            newest.write_bytes(bytes(byte ^ 1 for byte in newest.read_bytes()))
        else:
            newest.unlink()
        events = judge.run(job).events
        require(
            events.retried_stages or events.kept_bytes,
            f"no stage ran again after the {damage}",
        )
        require(events.stages[-1].tagflow_bytes, "the new attempt did not use Tagflow")


def executor_is_lost(judge: Judge) -> None:
    """With its map outputs, in mid-transfer, while another host's daemon restarts."""

    def lose() -> None:
        judge.bed.kill_executors(1)
        judge.bed.daemon("restart", 2)

    events = judge.interrupt(BULK, lose).events
    require(events.retried_stages or events.kept_bytes, "no stage ran again")
    require(events.stages[-1].tagflow_bytes, "the last attempt did not use Tagflow")
    # A successor that started while the next scenario restarts its daemon would rightly fall back.
    error = judge.app.run(("summon", len(judge.bed.workers), 2)).error
    require(not error, f"the successor ran no task: {error[:1000]}")


def deposits_are_interrupted(judge: Judge) -> None:
    """The daemons restart as a job's first bytes move. In the next job, an executor is lost then."""
    bed = judge.bed

    def restart() -> None:
        bed.await_bytes(bed.counter("bytes_received"))
        each_worker(judge, "restart")

    def lose() -> None:
        bed.await_bytes(bed.counter("bytes_received"))
        bed.kill_executors(3)
        bed.daemon("restart", 2)

    judge.on_tagflow(judge.run(BULK, restart))
    judge.run(BULK, lose)


def retry_and_speculation(judge: Judge) -> None:
    outcome = judge.run(("jvm_rdd", "unruly", True), like=("jvm_rdd", "unruly", False))
    events = outcome.events
    require(
        events.task_ends["ExceptionFailure"] == 1, f"tasks ended as {events.task_ends}"
    )
    require(events.speculative_tasks, "no task was speculative")
    require(
        events.tagflow_bytes and not outcome.fallbacks,
        f"it fell back: {outcome.fallbacks}",
    )


def fell_back(judge: Judge, outcome: Outcome, reason: str) -> None:
    judge.undisturbed(outcome)
    require(
        any(reason in line for line in outcome.fallbacks),
        f"reasons: {outcome.fallbacks}",
    )


def await_return(judge: Judge) -> None:
    """Executors notice a daemon's return within a few seconds."""
    await_true(
        "Tagflow to be used again", lambda: not judge.run(("skewed_join",)).fallbacks
    )


def daemon_dies_inside_a_block(judge: Judge) -> None:
    """Stock shuffle goes on from the same byte, and serves later jobs until the daemon is back."""
    for job in EARLY_IN_A_BLOCK, LATE_IN_A_BLOCK:
        outcome = at_gate(judge, partial(each_worker, judge, "kill"), job)
        fell_back(judge, outcome, "no daemon answers")
        events = outcome.events
        require(
            0 < events.tagflow_bytes < events.remote_bytes, "the read was not split"
        )
        fell_back(judge, judge.run(("jvm_rdd", "operators")), "no daemon answers")
        each_worker(judge, "restart")
        await_return(judge)


def daemons_freeze(judge: Judge) -> None:
    freeze = partial(each_worker, judge, "pause")
    fell_back(judge, judge.interrupt(BULK, freeze), "no daemon answers")
    each_worker(judge, "resume")
    await_return(judge)


def executors_pause(judge: Judge) -> None:
    """A pause longer than the patience, as for garbage collection, is no fault of the daemon's."""

    def pause() -> None:
        pids = [
            int(pid) for host in judge.bed.workers for pid in judge.bed.executors(host)
        ]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(6)
        (judge.bed.folder / GATE / "open").touch()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    judge.on_tagflow(at_gate(judge, pause))


def drivers_daemon_is_absent(judge: Judge) -> None:
    judge.bed.daemon("kill", 0)
    fell_back(judge, judge.run(("skewed_join",)), "no daemon answers")
    judge.bed.daemon("restart", 0)
    await_return(judge)


def quota_refuses(judge: Judge) -> None:
    config = judge.bed.config_file(2)
    before = config.read_text()
    config.write_text(before.replace("[limits]", "[limits]\ntenant_bytes = 1_000_000"))
    judge.bed.command(2, "reload")
    fell_back(judge, judge.run(BULK), "over_quota")
    config.write_text(before)
    judge.bed.command(2, "reload")
    judge.on_tagflow(judge.run(BULK))


def one_daemon_dies(judge: Judge) -> None:
    """Its own tasks and the others' give up on it after the patience."""
    kill = partial(judge.bed.daemon, "kill", 2)
    outcome = judge.interrupt(BULK, kill)
    # With its maps all kept, only its own tasks need give up on it.
    is_own = judge.keeps and any("no daemon answers" in it for it in outcome.fallbacks)
    fell_back(judge, outcome, "no daemon answers" if is_own else "is silent")
    events = judge.undisturbed(judge.run(BULK)).events
    require(events.tagflow_bytes, "the hosts that are left do not use Tagflow")
    judge.bed.daemon("restart", 2)
    await_return(judge)


def daemon_drains(judge: Judge) -> None:
    judge.bed.command(2, "drain")
    fell_back(judge, judge.run(("skewed_join",)), "draining")
    judge.bed.command(2, "drain", "--cancel")
    await_return(judge)


def drain_waits_for_a_stage(judge: Judge) -> None:
    """It names the stage, and ends when that does."""
    with ThreadPoolExecutor(1) as thread:
        drains = []

        def drain() -> None:
            # Kept maps would hold up a plain drain for as long as their shuffles.
            options = ["--wait", "--move"] if judge.keeps else ["--wait"]
            drains.append(thread.submit(judge.bed.command, 2, "drain", *options))
            await_true("the drain", lambda: judge.bed.host_info(2)["draining"])
            time.sleep(1)
            require(not drains[0].done(), "the drain ended before the stage")

        judge.on_tagflow(at_gate(judge, drain))
        said = drains[0].result()
    # A move only counts its coflows.
    is_named = newest_stage(judge) in said or judge.keeps
    require(is_named and "is drained" in said, f"it said: {said}")
    judge.bed.command(2, "drain", "--cancel")
    await_return(judge)


FALLBACKS: list[Callable[[Judge], None]] = [
    executors_pause,
    quota_refuses,
    daemon_drains,
    drain_waits_for_a_stage,
    one_daemon_dies,
    daemon_dies_inside_a_block,
    daemons_freeze,
    drivers_daemon_is_absent,
]


def no_daemon_at_start(judge: Judge) -> None:
    """The daemons go while the application's JVMs are still starting."""
    everyone = range(len(judge.bed.hosts))
    for host in everyone:
        judge.bed.daemon("kill", host)
    outcome = judge.run(("skewed_join",))
    fell_back(judge, outcome, "no daemon answers")
    require(
        "Repeating" not in outcome.log, "it waited for a daemon that it had never seen"
    )
    judge.run(("jvm_rdd", "operators"))
    said_once(judge, "no daemon answers")
    for host in everyone:
        judge.bed.daemon("restart", host)
    await_return(judge)


def driver_dies(judge: Judge) -> None:
    """The driver's renewals carry a stage past its lease. When they stop, the data goes."""

    def outlast_lease() -> None:
        time.sleep(7)

    def transfers() -> bool:
        judge.app.start(BULK)
        if judge.app.await_transfer():
            return True
        judge.on_tagflow(judge.finish(BULK))
        return False

    judge.on_tagflow(at_gate(judge, outlast_lease))
    in_time("a transfer", transfers)
    judge.app.kill()
    judge.await_release()
