"""What both sides of a comparison share: the machine, the network, the source and the disks."""

import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import pairwise
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from network import Network
from options import MEMORY, Options
from workload import SOURCE_BYTES, Workload, mapped

LIVE_READERS = 64  # Enough that a stage seldom waits for one.

Process = subprocess.Popen[str]


@dataclass(frozen=True)
class Bed:
    options: Options
    workload: Workload
    network: Network
    source: Path
    programs: Path
    readers: ProcessPoolExecutor

    def start(self, stack: ExitStack, host: int, *command: object, **how: Any) -> Process:
        words = ["ip", "netns", "exec", self.network.namespaces[host], *map(str, command)]
        process = subprocess.Popen(words, text=True, **how)
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    @contextmanager
    def stolen_from(self, processes: list[Process]) -> Iterator[None]:
        with ExitStack() as stack:
            if self.options.steal and processes:
                words = self.programs / "steal", self.options.steal, *(process.pid for process in processes)
                stack.callback(stack.enter_context(subprocess.Popen(list(map(str, words)))).terminate)
            yield

    def set_disk_share(self, directory: Path, share: float | None) -> None:
        """Holds writes to a share of the link's rate, by a switch that both sides obey in the same way."""
        switch = directory / "faults/slow"
        switch.parent.mkdir(parents=True, exist_ok=True)
        if share is None:
            switch.unlink(missing_ok=True)
        else:
            switch.with_suffix(".new").write_text(f"{self.network.link_rate * share:.0f}")
            switch.with_suffix(".new").rename(switch)


@contextmanager
def prepared(options: Options, workload: Workload, network: Network) -> Iterator[Bed]:
    with ExitStack() as stack:
        work = Path("/tmp/eng-work"); work.mkdir(exist_ok=True); fresh = not (work/"sources/source").exists()
        source = work / "sources/source"
        for name in ("tcp.rs", "pooled.rs") if fresh else ():
            flags = "-O", "--edition=2021", "-Cpanic=abort", "--out-dir", str(work)
            subprocess.run(["rustc", *flags, Path(__file__).with_name(name)], check=True)
        steal = Path(__file__).with_name("steal.c")
        fresh and subprocess.run(["cc", "-O2", steal, "-o", work / "steal", "-lm", "-pthread"], check=True)
        source.parent.mkdir(exist_ok=True)
        with source.open("ab") as file:
            file.writelines(os.urandom(1 << 20) for _ in range(fresh * SOURCE_BYTES >> 20))
            os.fsync(file.fileno())
        stack.enter_context(network.built())
        count = LIVE_READERS if options.read else min(16, len(os.sched_getaffinity(0)))
        readers = stack.enter_context(ProcessPoolExecutor(count, get_context("forkserver"), mapped, (source,)))
        list(readers.map(time.sleep, [count / 32] * count))
        for thread in threading.enumerate():  # The pool's threads must not hold the interpreter's lock while starved.
            if thread is not threading.current_thread() and thread.native_id:
                hurry(thread=thread.native_id)
        bed = Bed(options, workload, network, source, work, readers)
        for _ in range(options.busy):
            bed.start(stack, 0, "sh", "-c", "while :; do :; done")
        yield bed


def warm(size: int) -> None:
    """Touches the memory that a run's files or their cache will fill: a virtual machine's first touch is very slow."""
    size = min(size, shutil.disk_usage(MEMORY).free * 9 // 10)
    with ExitStack() as stack, ThreadPoolExecutor(16) as pool:
        files = [stack.enter_context(tempfile.TemporaryFile(dir=MEMORY)) for _ in range(16)]
        list(pool.map(lambda file: os.posix_fallocate(file.fileno(), 0, size // len(files)), files))
        list(pool.map(lambda file: file.close(), files))


def hurry(yes: bool = True, thread: int = 0) -> None:
    """Keeps a thread of the driver, by default this one, ahead of busy cores, so that stages start on time."""
    policy = os.SCHED_RR if yes else os.SCHED_OTHER
    os.sched_setscheduler(thread, policy | os.SCHED_RESET_ON_FORK, os.sched_param(int(yes)))


def sleep_until(moment: float) -> None:
    if (left := moment - time.time()) > 0:
        time.sleep(left)


def cpu_seconds(processes: list[Process]) -> float:
    """Counts a killed process too, as long as nobody has waited for it."""
    fields = (Path(f"/proc/{p.pid}/stat").read_text().rsplit(")", 1)[1].split() for p in processes)
    return sum(int(f[11]) + int(f[12]) for f in fields) / os.sysconf("SC_CLK_TCK")


def machine_load(start: float, seconds: float, stop: threading.Event) -> dict[str, float]:
    """How busy all cores were, and how much was stolen from them. A run near 1 measures the machine."""
    samples: list[list[int]] = []
    for second in range(int(seconds) + 2):
        if stop.wait(start + second - time.time()) and len(samples) > 1:
            break
        samples.append([int(n) for n in Path("/proc/stat").read_text().split()[1:9]])
    spans = [[b - a for a, b in zip(*pair)] for pair in pairwise(samples)]
    busy = [1 - (span[3] + span[4] + span[7]) / sum(span) for span in spans if sum(span)] or [0.0]
    steal = sum(span[7] for span in spans) / max(1, sum(map(sum, spans)))
    return {"busy_share": sum(busy) / len(busy), "busy_share_max": max(busy), "steal_share": steal}
