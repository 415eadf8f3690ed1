"""Checks that Spark gives the same rows on Tagflow as on stock shuffle, with and without faults."""

import argparse
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness import (
    batches,
    departed,
    driver_side,
    faults,
    install,
    isolation,
    kept,
    lost,
    network,
    versions,
    width,
)
from harness.application import PLUGIN, Application, Job, Outcome, Settings
from harness.judge import BULK, GATE, Judge
from harness.testbed import QUICK_JAVA, Failure, Testbed, in_time, require, testbed

# Slow enough for a fault to land inside a transfer.
LINK_GBPS = 0.2

SETTINGS = PLUGIN | {
    # Tasks then also run far from their input, so even "local" reads cross hosts.
    "spark.locality.wait": "0",
    "spark.tagflow.lease": "30s",
    # A restart of every daemon on a busy machine is still a restart.
    "spark.tagflow.patience": "30s",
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


def row_sizes(judge: Judge) -> None:
    judge.on_tagflow(judge.run(("row_sizes",)))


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

    def pull() -> tuple[int, int, Outcome] | None:
        """A stage that finds all its blocks in deposits has no coflow."""
        known, before = len(judge.app.coflows()), judge.bed.counter("bytes_saved")
        outcome = judge.on_tagflow(judge.run(BULK))
        if judge.app.coflows()[known:]:
            return known, before, outcome
        remote, of_kept = outcome.events.remote_bytes, outcome.events.kept_bytes
        require(of_kept >= remote, f"no coflow, with {of_kept} of {remote} bytes kept")
        return None

    known, before, outcome = in_time("it had a coflow", pull)
    events = outcome.events
    (stage,) = events.shuffle_stages
    stock = judge.expected(BULK).events.stages[-1]
    require(
        stage.records == stock.records, f"{stage.records} records, not {stock.records}"
    )
    require(stage.fetch_wait_ms > 0, "no fetch wait time")
    saved = judge.bed.counter("bytes_saved") - before
    require(
        1 <= saved / stage.remote_bytes < 1.01
        or judge.keeps
        and saved > stage.remote_bytes,
        f"saved {saved}, read {stage.remote_bytes}",
    )
    (coflow,) = judge.app.coflows()[known:]
    judge.await_stages_release()
    state = judge.bed.call(1, "GET", f"/v1/coflows/{coflow}")[1]["state"]
    require(state == "complete", f"the stage's coflow is {state}")


Group = tuple[str, Settings, list[Scenario]]
"""An application's name, how its settings differ from `SETTINGS`, and what it runs."""


def groups(spark: install.Spark, short: bool) -> list[Group]:
    main: list[Scenario] = [
        queries(SHORT_QUERIES if short else list(range(1, 23))),
        sort,
        row_sizes,
        adaptive_execution,
        rdds,
        metrics_and_verdicts,
        driver_side.partial_stage,
        driver_side.priorities,
        width.small_blocks,
        width.pack_is_damaged,
        faults.daemons_restart,
        faults.daemon_restarts_inside_a_block,
        faults.labels,
        faults.strangers_and_cancellation,
        faults.map_output_is_lost,
        faults.executor_is_lost,
        faults.deposits_are_interrupted,
    ]
    if short:
        return [
            ("main", faults.AWKWARD_NAME, main),
            ("kept", kept.ALWAYS, [kept.plans_outlive_executors]),
            (
                "unkept",
                kept.NEVER,
                [width.small_blocks, faults.drain_waits_for_a_stage],
            ),
        ]
    encrypted = {
        "spark.io.encryption.enabled": "true",
        "spark.io.compression.codec": "zstd",
    }
    attempts: list[Scenario] = [kept.only_winning_attempts_count]
    fallbacks = [*faults.FALLBACKS, width.daemon_dies_inside_a_pack]
    fallbacks.append(versions.block_changes_before_fallback)
    return [
        ("main", faults.AWKWARD_NAME, main),
        (
            "encrypted",
            encrypted,
            [row_sizes, adaptive_execution, rdds, width.uneven_packs],
        ),
        ("kept", kept.ALWAYS, [*kept.SCENARIOS]),
        ("unkept", kept.NEVER, [*kept.SCENARIOS]),
        ("kept-encrypted", kept.ALWAYS | encrypted, [kept.plans_outlive_executors]),
        ("kept-eager", kept.ALWAYS | kept.EAGER_SPECULATION, attempts),
        ("unkept-eager", kept.NEVER | kept.EAGER_SPECULATION, attempts),
        ("wide", {}, [width.uneven_packs, width.packed_output_is_lost, width.widest]),
        # These scenarios require more where there are no deposits.
        ("unkept-wide", kept.NEVER, [width.small_blocks, width.widest]),
        (
            "unkept-drain",
            kept.NEVER,
            [metrics_and_verdicts, faults.drain_waits_for_a_stage],
        ),
        (
            "unkept-bereft",
            {**lost.GIVING_UP, **kept.NEVER},
            [lost.executor_pauses_with_no_daemon],
        ),
        ("serial", width.SMALL_COFLOWS, [width.coflows_in_turn, width.many_batches]),
        ("jars", driver_side.by_jars(spark), [driver_side.loaded_by_jars]),
        ("deaf", driver_side.SMALL_EVENT_QUEUE, [driver_side.events_are_dropped]),
        ("no-plugin", driver_side.NO_PLUGIN, [driver_side.half_configured]),
        ("no-manager", driver_side.NO_MANAGER, [driver_side.half_configured]),
        ("changing", {}, [versions.flow_changes_between_resumes]),
        ("wiped", {}, [versions.flow_changes_as_all_disks_go]),
        ("speculative", faults.SPECULATION, [faults.retry_and_speculation]),
        ("impatient", faults.IMPATIENCE, fallbacks),
        ("unkept-impatient", faults.IMPATIENCE | kept.NEVER, [faults.one_daemon_dies]),
        ("elastic", departed.SHUFFLE_SERVICE, [departed.one_bad_host]),
        ("bereft", lost.GIVING_UP, [*lost.SCENARIOS]),
        ("orphan", {}, [faults.no_daemon_at_start]),
        ("doomed", {"spark.tagflow.lease": "3s"}, [faults.driver_dies]),
    ]


ISOLATED_GROUPS: list[Group] = [
    ("packaged", {}, [isolation.separate_users, isolation.unreadable_outputs]),
    ("unlisted", {}, [isolation.unlisted_user]),
    ("token", isolation.WITH_TOKEN, [isolation.tenants_token]),
    ("unmapped", isolation.WITHOUT_MOUNTS, [isolation.unmapped_paths]),
]


def chosen(every: list[Group], only: list[str]) -> list[Group]:
    kept = [
        (name, settings, [s for s in scenarios if not only or s.__name__ in only])
        for name, settings, scenarios in every
    ]
    return [group for group in kept if group[2]]


def run(
    bed: Testbed, tpch: Path, wanted: list[Group], keep: str, *options: str
) -> None:
    """Takes each scenario out of `wanted` as it starts, so a failure leaves those yet to run."""
    bed.start_tagflow(LINK_GBPS, "--set", "limits.host_timeout_ms=20000", *options)
    bed.start_spark()
    (bed.folder / GATE).mkdir()
    (bed.folder / GATE).chmod(0o777)
    stock = Application(bed, "stock", tpch, 2, {"spark.master": "local[4]"})
    for name, settings, scenarios in list(wanted):
        if settings is departed.SHUFFLE_SERVICE:
            bed.start_shuffle_service()
        merged = {**SETTINGS, "spark.tagflow.keep": keep, **settings}
        app = Application(bed, name, tpch, 2, merged)
        judge = Judge(bed, stock, app, merged["spark.tagflow.keep"] != "never")
        while scenarios:
            scenario = scenarios.pop(0)
            if not scenarios:
                wanted.pop(0)
            start = time.monotonic()
            title = f"Spark {bed.spark.version} {name}: {scenario.__name__}"
            print(title, end="", flush=True)
            scenario(judge)
            print(f" ok ({time.monotonic() - start:.0f} s)", flush=True)
        app.stop()
        judge.await_release()


def check_units(spark: install.Spark) -> None:
    classes = install.TARGET / f"unit-classes-{spark.version}"
    path = f"{classes}:{spark.plugin}:{spark.home}/jars/*"
    sources = Path(__file__).with_name("unit").glob("*.java")
    subprocess.run(
        ["javac", "-proc:none", "-cp", path, "-d", classes, *sources], check=True
    )
    subprocess.run(["java", "-cp", path, "tagflow.spark.AddressCheck"], check=True)
    small_heap = ["java", "-Xmx128m", "-XX:+UseG1GC"]
    # For Kryo, as Spark's launcher does.
    for package in "lang", "lang.invoke", "nio", "util":
        small_heap.append(f"--add-opens=java.base/java.{package}=ALL-UNNAMED")
    subprocess.run([*small_heap, "-cp", path, "tagflow.spark.ObjectCheck"], check=True)
    cases = [word for case in batches.cases() for word in case]
    subprocess.run(
        ["java", "-cp", path, "tagflow.spark.TallyCheck", *cases], check=True
    )


def check(
    spark: install.Spark,
    tagflow: Path,
    tpch: Path,
    short: bool,
    keep: str,
    only: list[str],
) -> int:
    """Gives the number of failures. After each, the other scenarios go on in a new test bed."""
    failures = 0

    def run_all(wanted: list[Group], kind: type[Testbed], *options: str) -> None:
        nonlocal failures
        left = None
        # A test bed that cannot start runs no scenario, and is not tried again.
        while wanted and left != (left := sum(len(group[2]) for group in wanted)):
            name = f"{kind.__name__.lower()}-{failures}"
            try:
                with testbed(spark, tagflow, network.loopback(4), kind, name) as bed:
                    if short:
                        bed.java_options = QUICK_JAVA
                    run(bed, tpch, wanted, keep, *options)
            except Failure as failure:
                logs = install.TARGET / "logs" / spark.version / name
                print(f" FAILED: {failure}\nLogs are in {logs}", flush=True)
                failures += 1

    check_units(spark)
    run_all(chosen(groups(spark, short), only), Testbed)
    if not short and (wanted := chosen(ISOLATED_GROUPS, only)):
        if obstacle := isolation.obstacle():
            print(f"Skipped the scenarios with several users: {obstacle}")
        else:
            run_all(wanted, isolation.IsolatedTestbed, "--set", isolation.TENANTS)
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(prog="check", description=__doc__)
    parser.add_argument(
        "--short", action="store_true", help="one Spark, little data, for CI"
    )
    install.add_tagflow_option(parser)
    parser.add_argument(
        "--spark", action="append", help="a version of the pyspark package"
    )
    parser.add_argument(
        "--keep",
        choices=["always", "auto", "never"],
        default="auto",
        help="unless a scenario says",
    )
    parser.add_argument("only", nargs="*", metavar="SCENARIO", help="run only these")
    args = parser.parse_args()
    tagflow = install.tagflow(args.tagflow)
    tpch = install.tpch(0.05 if args.short else 1)
    failures = sum(
        check(
            install.with_class_archive(install.spark(version)),
            tagflow,
            tpch,
            args.short,
            args.keep,
            args.only,
        )
        for version in args.spark or install.VERSIONS[: 1 if args.short else None]
    )
    if failures:
        sys.exit(f"{failures} failed")


if __name__ == "__main__":
    main()
