#!/usr/bin/env python3
"""Runs `tagflow replay`, starves its daemons and fabric of CPU for a while, and prints a time series.

They are confined to a few cores, beside processes that only spin. The replay's clients are not, so
stages keep arriving. Times count from the first saved byte. The rows go to standard output as CSV,
and the replay's own report goes to standard error. The daemons' metrics are means over this
machine's hosts. The last two columns come from the kernel, and are sums over daemons and fabric.
"""

import argparse
import contextlib
import os
import re
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STEP_S = 5
# A column, and the metric behind it. A counter is shown as a rate.
COLUMNS = {
    "saved_bytes_per_s": "flow_saved_bytes_total",
    "control_bytes_per_s": "control_sent_bytes_total",
    "repeats_per_s": "control_retransmits_total",
    "lapsed_grants_per_s": "grants_lapsed_total",
    "failed_per_s": "coflows_failed_total",
    "peers_silent": "peers_silent",
}
CPU_COLUMNS = ["cores_used", "threads_waiting"]

Metrics = dict[str, float]


def threads(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


def descendants(pid: int) -> Iterator[int]:
    for thread in threads(pid):
        with contextlib.suppress(OSError):
            for child in map(int, (thread / "children").read_text().split()):
                yield child
                yield from descendants(child)


def confine(replay: int, cores: list[int]) -> None:
    for pid in descendants(replay):
        for thread in threads(pid):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), cores)


@contextlib.contextmanager
def starved(replay: int, cores: int, spinners: int) -> Iterator[None]:
    allowed = sorted(os.sched_getaffinity(0))
    spin = [
        sys.executable,
        "-c",
        f"import os\nwhile os.getppid() == {os.getpid()}: pass",
    ]
    # Linux may share a core between sessions before it does between their threads.
    spinning = [
        subprocess.Popen(spin, start_new_session=True) for _ in range(cores * spinners)
    ]
    try:
        for spinner in spinning:
            os.sched_setaffinity(spinner.pid, allowed[-cores:])
        confine(replay, allowed[-cores:])
        yield
    finally:
        for spinner in spinning:
            spinner.kill()
        # A daemon that restarts meanwhile may inherit the few cores after the first pass has begun.
        confine(replay, allowed)
        confine(replay, allowed)
        for spinner in spinning:
            spinner.wait()


def find_cluster(replay: int) -> Path | None:
    for pid in descendants(replay):
        with contextlib.suppress(OSError):
            command = Path(f"/proc/{pid}/cmdline").read_text()
            if found := re.search(r"(/[^\0]+)/host-\d+/", command):
                return Path(found[1])
    return None


def read_metrics(path: Path) -> Metrics:
    """Empty if the host does not answer in time."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as api:
        api.settimeout(STEP_S / 2)
        api.connect(str(path))
        api.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        page = api.makefile().read()
        lines = re.findall(r"^tagflow_(\w+) (\S+)$", page, re.MULTILINE)
        return {name: float(value) for name, value in lines}
    return {}


class Series:
    """What a host did while it gave no answer counts in the row in which it answers again."""

    def __init__(self, cluster: Path) -> None:
        self.cluster = cluster
        self.latest: dict[Path, Metrics] = {}

    def sample(self) -> tuple[int, Metrics]:
        """How many hosts answered, and each column."""
        # Only the hosts that run on this machine have a log.
        hosts = [log.with_name("api.sock") for log in self.cluster.glob("host-*/log")]
        with ThreadPoolExecutor(len(hosts) or 1) as pool:
            answers = {h: m for h, m in zip(hosts, pool.map(read_metrics, hosts)) if m}
        row = dict.fromkeys(COLUMNS, 0.0)
        for host, metrics in answers.items():
            for column, name in COLUMNS.items():
                if name.endswith("_total"):
                    # A restart sets the counter back.
                    gain = metrics[name] - self.latest.get(host, {}).get(name, 0)
                    row[column] += (
                        (gain if gain >= 0 else metrics[name]) / STEP_S / len(hosts)
                    )
                else:
                    row[column] += metrics[name] / len(answers)
        self.latest |= answers
        return len(answers), row


class CpuAccount:
    """The kernel's word on whether the processes are starved."""

    def __init__(self, replay: int) -> None:
        self.replay = replay
        self.latest: dict[Path, list[int]] = {}
        self.sampled_at = time.monotonic()
        self.sample()

    def sample(self) -> Metrics:
        """How many threads ran on average since the last sample, and how many waited for a core."""
        before, self.latest = self.latest, {}
        for pid in descendants(self.replay):
            for thread in threads(pid):
                with contextlib.suppress(OSError, ValueError):
                    ran, waited, _ = map(
                        int, (thread / "schedstat").read_text().split()
                    )
                    self.latest[thread] = [ran, waited]
        then, self.sampled_at = self.sampled_at, time.monotonic()
        return {
            column: sum(
                nanos[n] - before.get(thread, [0, 0])[n]
                for thread, nanos in self.latest.items()
            )
            / (1e9 * (self.sampled_at - then))
            for n, column in enumerate(CPU_COLUMNS)
        }


def await_traffic(replay: "subprocess.Popen[bytes]") -> Series | None:
    while replay.poll() is None:
        if cluster := find_cluster(replay.pid):
            series = Series(cluster)
            if series.sample()[1]["saved_bytes_per_s"] > 0:
                return series
        time.sleep(1)
    return None


def watch(
    replay: "subprocess.Popen[bytes]", series: Series, plan: argparse.Namespace
) -> None:
    print("second", "starved", "hosts_answering", *COLUMNS, *CPU_COLUMNS, sep=",")
    start, starving, cpu = time.monotonic(), False, CpuAccount(replay.pid)
    with contextlib.ExitStack() as starvation:
        for second in range(0, plan.give_up, STEP_S):
            was_starving, starving = starving, 0 <= second - plan.at < plan.seconds
            if starving and not was_starving:
                starvation.enter_context(starved(replay.pid, plan.cores, plan.spinners))
            elif not starving:
                starvation.close()
            time.sleep(max(0, start + second + STEP_S - time.monotonic()))
            if replay.poll() is not None:
                return
            used = cpu.sample()
            answering, row = series.sample()
            cells = (f"{value:.2f}" for value in (row | used).values())
            print(
                second + STEP_S, int(starving), answering, *cells, sep=",", flush=True
            )
    print(f"The replay has not ended after {plan.give_up} s.", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default, meaning in [
        ("--at", 20, "the second at which the starving starts"),
        ("--seconds", 60, "how long it lasts"),
        ("--cores", 1, "the cores that are left meanwhile"),
        ("--spinners", 4, "processes that spin on each of those"),
        ("--give-up", 600, "the second at which to stop a replay that has not ended"),
    ]:
        parser.add_argument(
            flag, type=int, default=default, help=f"{meaning} ({default})"
        )
    parser.add_argument("command", nargs="+", help="-- tagflow replay ...")
    plan = parser.parse_args()
    with subprocess.Popen(plan.command, stdout=sys.stderr) as replay:
        try:
            if series := await_traffic(replay):
                watch(replay, series, plan)
        finally:
            replay.terminate()
    sys.exit(replay.returncode != 0)


if __name__ == "__main__":
    main()
