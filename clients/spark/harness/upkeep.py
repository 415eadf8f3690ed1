"""Ordeals in which maps must become kept, or stay so, while no job asks for them."""

import os
import re
import signal
import time

from harness import halves, network
from harness.halves import DECOMMISSIONING, ELASTIC
from harness.kept import ALWAYS
from harness.ordeal import Ordeal, counted
from harness.outliving import MAPS, ROWS, no_map_ran_again, start_reducing
from harness.testbed import await_true, require

SLOW_GBPS = 0.05


def idle_executor_is_decommissioned(ordeal: Ordeal) -> None:
    """Its maps take the link far longer than Spark would let it stay."""
    bed, app = ordeal.bed, halves.application(ordeal, DECOMMISSIONING, SLOW_GBPS)
    # So that none is kept before the notice.
    bed.command(1, "drain")
    halves.first_half(app, padding=3000)
    bed.command(1, "drain", "--cancel")
    # The executor asks its daemon once a second.
    time.sleep(3)
    os.kill(bed.worker_pids[1], signal.SIGPWR)
    await_true("the executor to exit", lambda: not bed.executors(1))
    halves.second_half(app)


def copies_expire(ordeal: Ordeal) -> None:
    """The driver's daemon is down for longer than the lease, and then than the idle timeout."""
    bed = ordeal.bed
    bed.start_tagflow(1, "--set", "limits.host_timeout_ms=6000")
    brief = {
        "spark.tagflow.lease": "10s",
        "spark.dynamicAllocation.executorIdleTimeout": "35s",
    }
    app = halves.application(ordeal, ALWAYS | ELASTIC | brief, None)
    halves.first_half(app)
    app.await_kept(MAPS)
    bed.daemon("kill", 0)
    time.sleep(45)
    bed.daemon("restart", 0)
    halves.second_half(app)


def unrelated_disk_is_full(ordeal: Ordeal) -> None:
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    halves.first_half(app)
    app.await_kept(MAPS)
    outcome = halves.passed(app.run(("write_once", "/dev/full")))
    require("No space left" in outcome.log, "no task met the disk")
    bed.crash(bed.busiest_worker())
    halves.second_half(app)


def host_dies_between_jobs(ordeal: Ordeal) -> None:
    """The copies that it held are made again, before an executor elsewhere dies too."""
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    halves.first_half(app)
    app.await_kept(MAPS)
    (folder,) = bed.logs.glob(f"executors-2/{app.id}/*")
    deposits = re.findall(rf"from executor {folder.name} in (\S+)", app.log())
    bed.crash(1)

    def is_whole(deposit: str) -> bool:
        stocks = bed.call(0, "GET", f"/v1/coflows/{deposit}/flows")[1].get("receivers")
        return bool(stocks) and all(
            any(
                holder["state"] == "whole" and holder["host"] != 1
                for holder in lot["holders"]
            )
            for stock in stocks
            for lot in stock.get("lots", [stock])
        )

    await_true("new copies", lambda: all(map(is_whole, deposits)))
    bed.kill_executors(2)
    app.await_log("Lost executor", 2)
    halves.second_half(app)


def service_outlives_executor(ordeal: Ordeal) -> None:
    """The executor dies before its maps are kept, and its host only later."""
    bed = ordeal.bed
    bed.start_tagflow(SLOW_GBPS)
    bed.start_shuffle_service()
    service = {"spark.shuffle.service.enabled": "true"}
    app = halves.application(ordeal, ALWAYS | service, None)
    app.start(("first_half", ROWS, "salted", 1500))
    await_true("the maps to end", app.coflows, 600)
    host = bed.busiest_worker()
    os.kill(int(bed.executors(host)[0]), signal.SIGKILL)
    halves.passed(app.finish())
    await_true("every map to be kept", lambda: app.maps_kept() >= MAPS)
    bed.crash(host)
    halves.second_half(app)


def holder_is_overloaded(ordeal: Ordeal) -> None:
    """It refuses a stage's coflow, which says nothing of its room."""
    bed = ordeal.bed
    bed.start_tagflow(1, "--set", "limits.max_host_flows=100")
    app = halves.application(ordeal, ALWAYS, None)
    halves.first_half(app)
    app.await_kept(MAPS)
    gate = halves.new_gate(bed)
    (gate / "open").touch()
    log = counted(app.run(("stepped", 15_000, str(gate))), 15_000).log
    require("takes no more flows: overloaded" in log, "no coflow met the limit")
    bed.kill_executors(2)
    halves.second_half(app)


def drivers_daemon_is_away(ordeal: Ordeal) -> None:
    """Two holders of last copies have lost their workers, so only trials speak for them."""
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    with start_reducing(bed, app):
        for host in 1, 2:
            os.killpg(bed.worker_pids[host], signal.SIGKILL)
        bed.daemon("kill", 0)
        time.sleep(20)
        bed.daemon("restart", 0)
    no_map_ran_again(app.finish())


def holder_is_cut_off_from_sender(ordeal: Ordeal) -> None:
    """Every other daemon hears both, so neither is silent."""
    bed = ordeal.bed
    bed.start_tagflow(1, "--set", "limits.host_timeout_ms=6000")
    app = halves.application(ordeal, ALWAYS, None)
    for host in bed.workers:
        bed.command(host, "drain")
    counted(app.run(("reread", ROWS)), ROWS)
    outputs = "*/*/*/*/shuffle_0_*.data"
    sender = next(n for n in bed.workers if any(bed.scratch(n).glob(outputs)))
    ends = bed.hosts[sender], bed.hosts[sender % 3 + 1]
    for near, far in ends, ends[::-1]:
        network.drop_datagrams(near, f"ip saddr {far.address}")
    for host in sorted(bed.workers, key=sender.__eq__):
        bed.command(host, "drain", "--cancel")
    await_true("the map to be kept", app.maps_kept)


def file_is_missing_for_a_while(ordeal: Ordeal) -> None:
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    bed.command(1, "drain")
    halves.first_half(app)
    file = next(bed.scratch(1).glob("*/*/*/*/shuffle_*.data"))
    hidden = file.rename(file.with_name("hidden"))
    bed.command(1, "drain", "--cancel")
    app.await_log("source_missing")
    hidden.rename(file)
    await_true("every map to be kept", lambda: app.maps_kept() >= MAPS)
