"""Checks that Spark gives the same rows on Tagflow as on stock shuffle, with and without faults."""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness import faults, install, network
from harness.application import PLUGIN, Application, Job
from harness.judge import BULK, GATE, Judge
from harness.testbed import Failure, Testbed, require, testbed

# Slow enough for a fault to land inside a transfer.
LINK_GBPS = 0.2

SETTINGS = PLUGIN | {
    # Tasks then also run far from their input, so even "local" reads cross hosts.
    "spark.locality.wait": "0",
    "spark.tagflow.lease": "30s",
    # A true fetch failure then shows at once, and holds no cores during the next scenario.
    "spark.shuffle.io.maxRetries": "0",
}
SHORT_QUERIES = [3, 13, 18]
Scenario = Callable[[Judge], None]


def queries(numbers: list[int]) -> Scenario:
    def tpch(judge: Judge) -> None:
        for number in numbers:
            judge.on_tagflow(judge.run(("tpch", f"q{number}")))

    return tpch


def sort(judge: Judge) -> None:
    judge.on_tagflow(judge.run(("sort",)))


def adaptive_execution(judge: Judge) -> None:
    forced: list[tuple[Job, str]] = [
        (("skewed_join",), "AQEShuffleRead coalesced and skewed"),
        (("local_reads",), "AQEShuffleRead local"),
        (("many_partitions",), "AQEShuffleRead coalesced"),
    ]
    for job, step in forced:
        outcome = judge.on_tagflow(judge.run(job))
        require(
            step in outcome.plan, f"the plan of {job} lacks '{step}':\n{outcome.plan}"
        )


def rdds(judge: Judge) -> None:
    judge.on_tagflow(judge.run(("jvm_rdd", "operators")))
    judge.on_tagflow(judge.run(("python_rdd",)))


def metrics_and_verdicts(judge: Judge) -> None:
    """Spark's counts agree with stock shuffle's and the daemons', and each stage is one coflow."""
    known, before = len(judge.app.coflows()), judge.bytes_saved()
    events = judge.on_tagflow(judge.run(BULK)).events
    (stage,) = events.shuffle_stages
    stock = judge.expected(BULK).events.stages[-1]
    require(
        stage.records == stock.records, f"{stage.records} records, not {stock.records}"
    )
    require(stage.fetch_wait_ms > 0, "no fetch wait time")
    saved = judge.bytes_saved() - before
    require(
        1 <= saved / stage.remote_bytes < 1.01,
        f"saved {saved}, read {stage.remote_bytes}",
    )
    (coflow,) = judge.app.coflows()[known:]
    judge.await_release()
    state = judge.bed.call(1, "GET", f"/v1/coflows/{coflow}")[1]["state"]
    require(state == "complete", f"the stage's coflow is {state}")


def check(bed: Testbed, tpch: Path, short: bool, only: list[str]) -> None:
    main: list[Scenario] = [
        queries(SHORT_QUERIES if short else list(range(1, 23))),
        sort,
        adaptive_execution,
        rdds,
        metrics_and_verdicts,
        faults.daemons_restart,
        faults.daemon_restarts_inside_a_block,
        faults.strangers_and_cancellation,
        faults.map_output_is_lost,
        faults.executor_is_lost,
    ]
    groups = [("main", SETTINGS, main)]
    if not short:
        encrypted = {
            "spark.io.encryption.enabled": "true",
            "spark.io.compression.codec": "zstd",
        }
        groups += [
            ("encrypted", SETTINGS | encrypted, [adaptive_execution, rdds]),
            (
                "speculative",
                SETTINGS | faults.SPECULATION,
                [faults.retry_and_speculation],
            ),
            ("impatient", SETTINGS | faults.IMPATIENCE, faults.FALLBACKS),
            ("orphan", SETTINGS, [faults.no_daemon_at_start]),
            ("doomed", SETTINGS | {"spark.tagflow.lease": "3s"}, [faults.driver_dies]),
        ]
    (bed.folder / GATE).mkdir()
    stock = Application(bed, "stock", tpch, 2, {"spark.master": "local[4]"})
    for name, settings, scenarios in groups:
        scenarios = [each for each in scenarios if not only or each.__name__ in only]
        if scenarios:
            judge = Judge(bed, stock, Application(bed, name, tpch, 2, settings))
            for scenario in scenarios:
                start = time.monotonic()
                print(
                    f"Spark {bed.spark.version} {name}: {scenario.__name__}",
                    end="",
                    flush=True,
                )
                scenario(judge)
                print(f" ok ({time.monotonic() - start:.0f} s)", flush=True)
            judge.app.stop()
            judge.await_release()


def main() -> None:
    parser = argparse.ArgumentParser(prog="check", description=__doc__)
    parser.add_argument(
        "--short", action="store_true", help="one Spark, little data, for CI"
    )
    install.add_tagflow_option(parser)
    parser.add_argument(
        "--spark", action="append", help="a version of the pyspark package"
    )
    parser.add_argument("only", nargs="*", metavar="SCENARIO", help="run only these")
    args = parser.parse_args()
    tagflow = install.tagflow(args.tagflow)
    tpch = install.tpch(0.05 if args.short else 1)
    for version in args.spark or install.VERSIONS[: 1 if args.short else None]:
        try:
            with testbed(install.spark(version), tagflow, network.loopback(4)) as bed:
                if args.short:
                    bed.java_options = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1"
                bed.start_tagflow(LINK_GBPS, "--set", "limits.host_timeout_ms=20000")
                bed.start_spark()
                check(bed, tpch, args.short, args.only)
        except Failure as failure:
            sys.exit(
                f" FAILED: {failure}\nLogs are in {install.TARGET / 'logs' / version}"
            )


if __name__ == "__main__":
    main()
