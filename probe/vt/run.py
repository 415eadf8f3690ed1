#!/usr/bin/env python3
"""Run one workload on Tagflow and on plain kernel TCP, under the same kernel-enforced conditions.

Each host is a network namespace with a rate cap and a drop-tail queue each way. Needs root.
Tagflow is driven through its public API only, and every byte that either side saved is checked.
Senders are never late here, and flows within one host are left out.
"""

import gc
import json
import resource
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import faults
from bed import Bed, machine_load, prepared, warm
from daemons import run_tagflow
from ideal import run_ideal
from network import Network
from options import TCP_SYSTEMS, parse
from plain_tcp import run_tcp
from report import Result, line, spread, summarize
from workload import load, other_traffic


def measure(bed: Bed, system: str, fault: faults.Fault | None) -> Result:
    options, network, stages = bed.options, bed.network, bed.workload.stages
    others = other_traffic(bed.workload, options.beside)
    warm(sum(stage.size for stage in stages) + 2_000_000_000)
    subprocess.run(["sync", "--file-system", options.data], check=True)
    import os
    for k in [k for k in os.environ if k.startswith("P_")]: del os.environ[k]
    if system not in TCP_SYSTEMS:
        name, *kv = system.split(":"); os.environ.update({"P_"+x.split("=")[0]: x.split("=")[1] for x in kv})
        system = "fifo-tiers"; object.__setattr__(options, "tagflow", Path(os.environ.get("BINS", "/tmp/eng/bin"), name).resolve())
    program = "pooled" if system == "pooled" else "tcp"
    network.set_congestion_control(system if system in TCP_SYSTEMS and program == "tcp" else "cubic")
    drops, over = network.drops(), threading.Event()
    start = time.time() + 2.5 + len(network.hosts) / 16 + sum(len(stage.flows) for stage in stages) / 50_000
    with tempfile.TemporaryDirectory(dir=options.data) as data, ThreadPoolExecutor(2) as aside:
        machine = aside.submit(machine_load, start, stages[-1].arrival, over)
        beside = aside.submit(run_tcp, bed, "tcp", others, start, 7501) if others else None
        try:
            if system in TCP_SYSTEMS:
                result = run_tcp(bed, program, stages, start, 7500, Path(data), fault)
            else:
                result = run_tagflow(bed, stages, start, Path(data), system, fault)
        finally:
            over.set()
    if beside:
        pairs = [(other.flows[0], outcome.saved) for other, outcome in zip(others, beside.result().outcomes)]
        crossing = [saved for flow, saved in pairs if network.rack(flow.sender) != network.rack(flow.receiver)]
        result.extras |= spread("others_", [saved for _, saved in pairs]) | spread("others_crossing_", crossing)
    result.extras |= machine.result() | {"drops": {place: n - drops[place] for place, n in network.drops().items()}}
    return result


def main() -> None:
    options = parse(__doc__)
    workload = load(options.workload, options.undeclared)
    gc.freeze()  # A collection that walked every flow would make stages late.
    network, fault = Network(workload, options), faults.plan(workload, options)
    gigabytes = sum(stage.size for stage in workload.stages) / 1e9
    counts = f"{len(workload.stages)} stages, {sum(len(stage.flows) for stage in workload.stages)} flows"
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    report: dict[str, Any] = {}
    with ExitStack() as stack:
        bed = None
        for system in options.systems:
            if system == "ideal":
                result = run_ideal(network, workload.stages, fault)
            else:
                bed = bed or stack.enter_context(prepared(options, workload, network))
                result = measure(bed, system, fault)
            report[system] = summarize(result, workload.stages, fault)
            print(line(system, report[system]), flush=True)
            if options.json:
                options.json.write_text(json.dumps(report))


if __name__ == "__main__":
    main()
