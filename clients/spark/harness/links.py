"""How full the workers' links are, from the kernel's counters. Only for network namespaces."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import fmean

PERIOD_SECONDS = 0.2
# A link that carries this share of its rate for a whole period has a queue.
FULL = 0.9


def counters(pids: list[int]) -> list[int]:
    """Bytes received and sent in each process's namespace."""
    found = []
    for pid in pids:
        table = Path(f"/proc/{pid}/net/dev").read_text()
        fields = table.partition("eth0:")[2].split()
        found += [int(fields[0]), int(fields[8])]
    return found


@contextmanager
def watch(pids: list[int], gbps: float, title: str) -> Iterator[None]:
    """Prints the time taken, and the load on the links of these processes' hosts."""
    loads: list[list[float]] = []
    start, done = time.monotonic(), threading.Event()

    def sample() -> None:
        then, before = time.monotonic(), counters(pids)
        while not done.wait(PERIOD_SECONDS):
            now, after = time.monotonic(), counters(pids)
            room = (now - then) * gbps * 1e9 / 8
            loads.append([(b - a) / room for a, b in zip(before, after, strict=True)])
            then, before = now, after

    thread = threading.Thread(target=sample)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
    line = f"{title}: {time.monotonic() - start:.0f} s"
    if pids:
        mean, full = fmean(map(fmean, loads)), fmean(max(n) > FULL for n in loads)
        line += f", links {mean:.0%} used, one full {full:.0%} of the time"
    print(line, flush=True)
