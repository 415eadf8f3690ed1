"""A host goes bad after its executor has left, as dynamic allocation makes executors do."""

from harness.application import Outcome
from harness.faults import REREAD, fell_back
from harness.judge import Judge
from harness.testbed import await_true, require

SHUFFLE_SERVICE = {
    "spark.shuffle.service.enabled": "true",
    "spark.tagflow.patience": None,
    # Kept blocks would come from their deposits, and not by stock shuffle.
    "spark.tagflow.keep": "never",
}
HOST = 2


def one_bad_host(judge: Judge) -> None:
    """It costs one wait, and only its own blocks go by stock shuffle."""
    bed = judge.bed
    judge.on_tagflow(judge.run(REREAD))
    outputs = bed.scratch(HOST).glob("*/*/blockmgr-*/*/shuffle_*.data")
    held = sum(path.stat().st_size for path in outputs)
    judge.app.run(("jvm_rdd", "retire", bed.hosts[HOST].address))
    await_true("the executor to exit", lambda: not bed.executors(HOST))
    judge.on_tagflow(judge.run(REREAD))

    def without_host(reason: str) -> Outcome:
        outcome = judge.run(REREAD)
        fell_back(judge, outcome, reason)
        stock = outcome.events.remote_bytes - outcome.events.tagflow_bytes
        require(stock == held, f"stock shuffle moved {stock} bytes, not {held}")
        return outcome

    def without_asking_host(reason: str) -> None:
        known = len(judge.app.coflows())
        without_host(reason)
        (coflow,) = judge.app.coflows()[known:]
        state = judge.final_state(coflow)
        require(state == "complete", f"the next stage's coflow is {state}")

    def await_return() -> None:
        await_true("the host's return", lambda: not judge.run(REREAD).fallbacks)

    bed.daemon("kill", HOST)
    waited = without_host("is silent").events.stages[-1].fetch_wait_ms
    require(waited > 5000, f"Spark saw a fetch wait of only {waited} ms")
    without_asking_host("is silent")
    bed.daemon("restart", HOST)
    await_return()

    bed.command(HOST, "drain")
    without_host("draining")
    without_asking_host("draining")
    bed.command(HOST, "drain", "--cancel")
    await_return()
