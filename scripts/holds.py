#!/usr/bin/env python3
"""Checks what any change to the transport must keep, and fails if a figure is out of its bound.

The checks are simulated, unless --real runs those that need TCP or a kernel. Those need root.
docs/performance/order.md has the figures.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from scale import LINK_BYTES_PER_S, Json, Simulator, stage

CORE = ["--rack-hosts", "8", "--oversubscription", "4"]
DATAGRAMS = ["--chunk-kib", "0"]
# For 1,000 coflows at 25 Gbps: docs/protocol.md#turns.
WAIT_BOUND_MS = 690


@dataclass
class Figure:
    name: str
    value: float
    least: float | None = None
    most: float | None = None

    def holds(self) -> bool:
        return (self.least is None or self.value >= self.least) and (
            self.most is None or self.value <= self.most
        )

    def __str__(self) -> str:
        bounds = {"at least": self.least, "at most": self.most}
        said = [f"{word} {it:.3g}" for word, it in bounds.items() if it is not None]
        verdict = "ok  " if self.holds() else "MISS"
        return f"{verdict} {self.name}: {self.value:.3g} ({', '.join(said)})"


class OneThread(Simulator):
    def run(self, workload: Path, *flags: object) -> Json:
        return super().run(workload, "--threads", 1, *flags)


Check = Callable[[Simulator], Figure]


def mean_ms(report: Json) -> float:
    return float(report["summary"]["mean_ms"])


def at_gbps(gbps: float) -> list[object]:
    """Flags that give a written workload this rate, and leave its times as they are."""
    return ["--scale-link", gbps * 125_000_000 / LINK_BYTES_PER_S]


def uneven(sim: Simulator, seed: int, gbps: float, load: float) -> Path:
    seconds = 6 if gbps < 5 else 0.6
    shape = f"--link-gbps {gbps} --seconds {seconds} --load {load}"
    return sim.generate(f"shelf --hosts 24 --stages 300 --seed {seed} {shape}")


def control(seed: int) -> Iterator[Check]:
    """Small datagrams and open stages are the costliest form."""

    def share(gbps: float, rack_hosts: int, sim: Simulator) -> Figure:
        flags: list[object] = ["--datagram-bytes", 1472, "--batches", 4]
        flags += DATAGRAMS if gbps < 5 else ["--chunk-kib", 122]
        hosts, load = (3 * rack_hosts, 0.25) if rack_hosts else (48, 0.5)
        if rack_hosts:
            flags += ["--rack-hosts", rack_hosts, "--oversubscription", 4]
        seconds = max(0.3, 2 / gbps * 48 / hosts)
        shape = f"--hosts {hosts} --link-gbps {gbps} --seconds {seconds} --load {load}"
        report = sim.run(sim.generate(f"rack --seed {seed} {shape}"), *flags)
        place = f"racks of {rack_hosts}" if rack_hosts else "no racks"
        name = f"control bytes at {gbps} Gbps, {place}, % of the worst link"
        return Figure(name, 100 * report["control_share_max"], most=1)

    for gbps, sizes in {0.1: [0, 12, 40], 0.5: [12], 1: [12, 40], 25: [12]}.items():
        yield from (partial(share, gbps, size) for size in sizes)


def round_trips(seed: int) -> Iterator[Check]:
    def share(gbps: float, ms: int, sim: Simulator) -> Figure:
        workload = sim.write(2, [stage(0, [0], [1], 3 * LINK_BYTES_PER_S)])
        flags = "--seed", seed, "--round-trip-us", 1000 * ms, *at_gbps(gbps)
        name = f"one flow at {gbps} Gbps over {ms} ms, share of the link"
        return Figure(name, 3e3 / mean_ms(sim.run(workload, *flags)), least=0.85)

    for gbps, ms in (1, 2), (1, 20), (10, 20), (25, 5), (25, 20):
        yield partial(share, gbps, ms)


def loss(seed: int) -> Iterator[Check]:
    def slowdown(width: int, racks: list[str], sim: Simulator) -> Figure:
        mesh = stage(0, range(width), range(8, 8 + width), LINK_BYTES_PER_S)
        workload, flags = sim.write(16, [mesh]), ["--seed", seed, *at_gbps(1), *racks]
        lossy, clean = (sim.run(workload, *flags, "--loss", it) for it in (0.1, 0))
        name = f"10% loss, {width} by {width}{' across a core' * bool(racks)}, slowdown"
        return Figure(name, mean_ms(lossy) / mean_ms(clean), most=4)

    yield from (partial(slowdown, *it) for it in [(1, []), (4, []), (4, CORE)])


def shallow(seed: int) -> Iterator[Check]:
    def incast(gbps: float, kib: int, sim: Simulator) -> Figure:
        workload = sim.write(33, [stage(0, range(32), [32], LINK_BYTES_PER_S / 2)])
        report = sim.run(workload, "--seed", seed, "--queue-kib", kib, *at_gbps(gbps))
        name = (
            f"32 senders to one at {gbps} Gbps, queues of {kib} KiB, share of the link"
        )
        return Figure(name, 500 / mean_ms(report), least=0.85)

    def stages(gbps: float, kib: int, racks: list[str], sim: Simulator) -> Figure:
        # About an eighth over 0.2.0's. A queue of one burst at 25 Gbps loses 6% of the bytes.
        most = 1.35 if gbps < 5 else 2.0
        workload = uneven(sim, seed, gbps, 0.2 if racks else 0.5)
        small, usual = (
            mean_ms(sim.run(workload, *racks, *queue))
            for queue in (["--queue-kib", kib], DATAGRAMS)
        )
        name = f"stages at {gbps} Gbps{' in racks' * bool(racks)}, queues of {kib} KiB"
        return Figure(
            f"{name}, mean over that with usual ones", small / usual, most=most
        )

    for gbps, kib in (25, 256), (1, 64):
        yield partial(incast, gbps, kib)
        yield from (partial(stages, gbps, kib, racks) for racks in ([], CORE))


def stale(seed: int) -> Iterator[Check]:
    def change(racks: list[str], sim: Simulator) -> Figure:
        shape = f"--hosts 48 --stages 600 --seconds 0.04 --load {8 if racks else 30}"
        workload = sim.generate(f"crowd --seed {seed} {shape}")
        late, fresh = (sim.run(workload, *racks, "--stale-ms", it) for it in (50, 0))
        active = fresh["figures"]["peak_active_stages"]
        name = f"views 50 ms stale, {active:.0f} active{' in racks' * bool(racks)}"
        ratio = mean_ms(late) / mean_ms(fresh)
        return Figure(f"{name}, mean over that with fresh ones", ratio, most=1.05)

    yield from (partial(change, racks) for racks in ([], CORE))


def wait(seed: int) -> Iterator[Check]:
    def longest(senders: range, receivers: range, sim: Simulator) -> Figure:
        rng = random.Random(seed)

        def one() -> Json:
            ends = [rng.choice(senders)], [rng.choice(receivers)]
            return stage(rng.uniform(0, 20), *ends, rng.uniform(2e6, 40e6))

        workload = sim.write(16, [one() for _ in range(1000)])
        report = sim.run(workload, *DATAGRAMS, *CORE)
        name = f"1,000 coflows, {len(senders)} by {len(receivers)} across a core"
        value = report["longest_wait_ms"]
        return Figure(f"{name}, longest wait in ms", value, most=WAIT_BOUND_MS)

    for senders, receivers in (1, 1), (8, 1), (8, 8):
        yield partial(longest, range(senders), range(8, 8 + receivers))


SIMULATED = [control, round_trips, loss, shallow, stale, wait]
REAL = ["rtt-20", "loss-10", "beside", "ecn", "dscp"]


def real(program: str, case: str, runs: int) -> Iterator[Figure]:
    """Each figure is the median of the runs."""
    rows: list[Json] = []
    with tempfile.NamedTemporaryFile() as file:
        systems = "tagflow,cubic" if case.startswith("beside") else "tagflow"
        command = [program, "links", case, "--systems", systems, "--json", file.name]
        for _ in range(runs):
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            rows += json.loads(Path(file.name).read_text())["cases"]

    def median(name: str, key: str, system: str = "tagflow") -> float:
        own = (it for it in rows if (it["case"], it["system"]) == (name, system))
        return float(statistics.median(row[key] for row in own))

    for name in dict.fromkeys(row["case"] for row in rows):
        if name.startswith("loss"):
            yield Figure(f"{name}, slowdown", median(name, "slowdown"), most=4)
        else:
            least = 1 / 3 if "beside" in name else 0.85
            yield Figure(f"{name}, share", median(name, "share"), least=least)
        if name.startswith(("beside-core", "beside-mesh")):
            ours, tcp = (
                median(name, "greedy_share", it) for it in ("tagflow", "cubic")
            )
            # Two cubic flows split a link anywhere from 35:65 to 65:35, where half is due.
            yield Figure(f"{name}, the greedy flow's share", ours, least=min(tcp, 0.45))
        elif name == "ecn-on":
            yield Figure(f"{name}, drops", median(name, "queue_drops"), most=10)
        elif name == "dscp":
            yield Figure(
                f"{name}, packets with it", median(name, "dscp_share"), least=1
            )


def main() -> None:
    groups = {group.__name__.replace("_", "-"): group for group in SIMULATED}
    parser = argparse.ArgumentParser(description=__doc__)
    names = f"{', '.join(groups)}; or with --real, cases of `tagflow links`"
    parser.add_argument("check", nargs="*", help=f"all by default: {names}")
    parser.add_argument("--real", action="store_true")
    parser.add_argument("--runs", type=int, default=1, help="of each real case")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="simulations at once")
    parser.add_argument("--program", default="tagflow", help="the binary to run")
    args = parser.parse_args()
    if not args.real and set(args.check) - set(groups):
        parser.error(f"the simulated checks are {', '.join(groups)}")

    def simulate(check: Check) -> Figure:
        with tempfile.TemporaryDirectory() as folder:
            return check(OneThread(args.program, Path(folder)))

    misses = 0
    with ThreadPoolExecutor(args.jobs) as pool:
        if args.real:
            cases = (real(args.program, it, args.runs) for it in args.check or REAL)
            figures: Iterator[Figure] = (figure for case in cases for figure in case)
        else:
            chosen = (groups[name](args.seed) for name in args.check or groups)
            figures = pool.map(simulate, (it for group in chosen for it in group))
        for figure in figures:
            print(figure, flush=True)
            misses += not figure.holds()
    raise SystemExit(f"{misses} missed" if misses else 0)


if __name__ == "__main__":
    main()
