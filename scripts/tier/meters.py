"""What a machine does meanwhile, how fast its disk syncs, and how its clock differs from the first machine's."""

import os
import socket
import statistics
import struct
import threading
import time
from pathlib import Path

CLOCK_PORT = 7399
# After the time, a sample has these running totals. All but the last two are seconds.
TOTALS = ("daemons", "busy", "stolen", "queued", "disk", "bytes_in", "bytes_out")


def sample(pids: list[int]) -> list[float]:
    def rows(path: str) -> list[list[str]]:
        return [line.split() for line in Path(path).read_text().splitlines()]

    ticks = [int(it) / os.sysconf("SC_CLK_TCK") for it in rows("/proc/stat")[0][1:9]]
    idle, stolen = ticks[3] + ticks[4], ticks[7]
    links = [row for row in rows("/proc/net/dev")[2:] if row[0] != "lo:"]
    totals = [
        time.time(),
        sum(time.clock_gettime(~pid << 3 | 2) for pid in pids),
        sum(ticks) - idle - stolen,
        stolen,
        int(rows("/proc/pressure/cpu")[0][4].removeprefix("total=")) / 1e6,
        max(int(row[12]) for row in rows("/proc/diskstats")) / 1e3,
        max((int(row[1]) for row in links), default=0),
        max((int(row[9]) for row in links), default=0),
    ]
    return [round(total, 3) for total in totals]


def sync_seconds(folder: Path) -> float:
    """The median time to overwrite a block, and sync it."""
    with open(folder / "block", "wb", buffering=0) as file:
        times = []
        for _ in range(21):
            began = time.monotonic()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            times.append(time.monotonic() - began)
    return statistics.median(times)


def serve_clock(address: str) -> None:
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, CLOCK_PORT))

    def serve() -> None:
        while True:
            asked, peer = server.recvfrom(8)
            server.sendto(asked + struct.pack("d", time.time()), peer)

    threading.Thread(target=serve, daemon=True).start()


def compare_clock(address: str) -> tuple[float, float, float]:
    """The time, what to add to it, and the round trip, by the quickest exchange of many."""
    readings = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.1)
        for _ in range(30):
            client.sendto(struct.pack("d", time.time()), (address, CLOCK_PORT))
            try:
                sent, theirs = struct.unpack("dd", client.recv(16))
            except TimeoutError:
                continue
            now = time.time()
            readings.append((now, theirs - (sent + now) / 2, now - sent))
            time.sleep(0.03)
    return min(readings, key=lambda reading: reading[2])
