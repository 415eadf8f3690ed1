"""The commands. docs/workloads.md gives their order."""

import argparse
import asyncio
import gzip
import json
import random
import sys
from pathlib import Path

from . import workload
from .machine import Machine, read_places, start
from .report import Report
from .run import Run


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m scripts.tier")
    parser.add_argument(
        "machines",
        type=Path,
        help="a line for each machine: its IP address, and how many receivers and senders it runs",
    )
    parser.add_argument(
        "--machine", type=int, default=0, help="this one's line, from 0"
    )
    parser.add_argument("--home", type=Path, help="for its data, the same on each")
    parser.add_argument("--tagflow", default="tagflow")
    add = parser.add_subparsers(dest="command", required=True).add_parser

    add("addresses", help="print the receivers' addresses, for `tagflow init`")
    stream = add("stream", help="print a workload of many stages")
    stream.add_argument("--per-hour", type=float, default=400_000)
    stream.add_argument("--seconds", type=float, default=20)
    wide = add("wide", help="print a workload of one stage on all hosts")
    wide.add_argument("--flow-bytes", type=int, default=10_000)
    for command in (stream, wide):
        command.add_argument("--seed", type=int, required=True)
    add("found", help="start the receivers").add_argument("cluster", type=Path)
    join = add("join", help="start the senders")
    join.add_argument("token")
    join.add_argument("--gbps", type=float, default=25)
    join.add_argument("--datagram-bytes", type=int, default=8972)
    run = add("run", help="submit the stages, and print this machine's record")
    check = add("check", help="read back every byte")
    release = add("release", help="release the stages")
    report = add("report", help="print the tables for all machines' records")
    for command in (run, check, release, report):
        command.add_argument("workload", type=Path)
    for command in (run, check, release):
        command.add_argument("start_at", type=int, help="in Unix seconds")
    run.add_argument("--seconds", type=float, required=True, help="how long to wait")
    report.add_argument("records", type=Path, nargs="+")
    report.add_argument("--machine-gbps", type=float, required=True)
    return parser.parse_args()


async def act(args: argparse.Namespace, machine: Machine) -> None:
    if args.command == "found":
        return await start(machine.found(args.cluster), args.tagflow)
    if args.command == "join":
        return await start(
            machine.join(args.token, args.gbps, args.datagram_bytes), args.tagflow
        )
    run = Run(machine, workload.read(args.workload), args.start_at)
    if args.command == "run":
        record = json.dumps(await run.drive(args.seconds))
        sys.stdout.buffer.write(gzip.compress(record.encode()))
    else:
        await (run.check() if args.command == "check" else run.release())


def main() -> None:
    args = parse()
    places = read_places(args.machines)
    stable = [place.address for place in places if place.is_stable]
    if args.command == "addresses":
        print(*stable, sep="\n")
    elif args.command in ("stream", "wide"):
        receivers, senders = len(stable), len(places) - len(stable)
        generator = workload.Generator(receivers, senders, random.Random(args.seed))
        stages = (
            generator.stream(args.per_hour, args.seconds)
            if args.command == "stream"
            else [generator.stage(0, senders, receivers, args.flow_bytes)]
        )
        for line in [{"hosts": len(places), "link_gbps": 25}, *stages]:
            print(json.dumps(line))
    elif args.command == "report":
        whole = workload.read(args.workload)
        Report(places, whole, args.records, args.machine_gbps).print()
    else:
        asyncio.run(act(args, Machine(args.machine, places, args.home)))


main()
