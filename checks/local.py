"""The whole check on one machine: probes, load under faults, and the judge."""

import argparse
import os
import shutil
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from . import disks, judge, keepers, limits, probes, sources
from .client import Client
from .faults import Cluster, Faults, Step
from .load import DRAIN_S, Load, add_arguments, await_empty_hosts, note_limits
from .record import DAMAGE_WORDS, QUOTA_BYTES, Fault, Recorder, read_record

TOKEN = "of-the-rationed-tenant"


def probe(args: argparse.Namespace, faults: Faults, root: str) -> None:
    cluster, client = faults.cluster, faults.client
    for victim in (0, 1):
        restart = partial(cluster, "restart", victim)
        probes.resume(restart, client, root, victim, args.link_gbps)
    probes.crowd(client, root)
    probes.flood(client, root, args.link_gbps, args.seconds / 6)
    rationed = Client(client.apis, client.recorder, TOKEN)
    rationed.give_up = client.give_up
    probes.fill_quota(cluster, rationed, root)
    probes.slow_reader(client, root)
    probes.lone_receiver(cluster, client, root)
    probes.touched_source(faults, client, root)


def run(args: argparse.Namespace, cluster: Cluster, data: Path, root: Path) -> None:
    hosts, recorder = list(range(args.hosts)), Recorder(args.record)
    flags = [
        f"--hosts={args.hosts}",
        f"--link-gbps={args.link_gbps}",
        f"--datagram-bytes={args.datagram_bytes}",
        f"--policy={args.policy}",
        # A cap, even one that is never reached, makes the hosts obey their fault switches.
        f"--disk-gbps={args.disk_gbps}",
        *([f"--rack-hosts={args.rack_hosts}"] if args.rack_hosts else []),
        f"--set=limits.host_timeout_ms={int(args.host_timeout * 1000)}",
        *[f"--set=limits.{k}={ms}" for k, ms in note_limits(recorder, args).items()],
        f'--set=tenants=[{{name="rationed", token="{TOKEN}", roots=["{root}"], max_bytes={QUOTA_BYTES}}}]',
        *[f"--set={line}" for line in args.set],
    ]
    cluster("start", *flags, "--root", root, "--data-root", data)
    apis = [cluster("socket", host) for host in hosts]
    client = Client(apis, recorder)
    try:
        client.recorder.write("host_timeout", args.host_timeout)
        client.give_up = time.time() + DRAIN_S
        client.recorder.write("link_gbps", args.link_gbps)
        faults = Faults(cluster, client, data, args)
        faults.add_disks()
        if not args.only:
            probe(args, faults, str(root))
        start = time.time()
        client.rationed_token = TOKEN
        more: list[Step] = [disks.fill, partial(keepers.power_cut, str(root))]
        if not args.keep_disks:
            more += [disks.forget]
        if args.disks > 1:
            more += [disks.unplug_one_disk, disks.take_turns, disks.remove_one_disk]
        Load(client, str(root), args).run(partial(faults.run, more))
        if args.network:
            lasting = Fault("nuisance", hosts, start, time.time(), "network")
            client.recorder.write("fault", lasting)
        # With fewer hosts, a verdict may need the paused one's vote.
        if args.hosts >= 4 and args.host_timeout < args.seconds and not args.only:
            probes.dead_receiver(cluster, client, str(root))
            await_empty_hosts(client)
        # It costs a quorum, after which clients' own IDs are refused.
        if not args.only:
            keepers.last_witness(faults, str(root))
        faults.note_exits()
    finally:
        with args.record.with_suffix(".log").open("w") as log:
            for host, api in enumerate(apis):
                text = Path(api).with_name("log").read_text()
                client.recorder.note_damage(host, text)
                log.write(f"== host {host}\n{text}")
        cluster("stop")
    if not args.only:
        small = Cluster(cluster.binary, cluster.name + "-small")
        limits.exhaust(small, client.recorder, data, root)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=shutil.which)
    parser.add_argument(
        "--record", type=Path, required=True, help="the hosts' logs go beside it"
    )
    add_arguments(parser)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--link-gbps", type=float, default=0.1)
    parser.add_argument("--disk-gbps", type=float, default=1000)
    parser.add_argument("--disks", type=int, default=1, help="on each host")
    parser.add_argument("--datagram-bytes", type=int, default=8972)
    parser.add_argument("--policy", default="fifo-tiers")
    parser.add_argument(
        "--rack-hosts", type=int, help="two or more, in three racks or more"
    )
    parser.add_argument(
        "--network", default="", help="flags of `cluster fault`, for the whole load"
    )
    parser.add_argument(
        "--set", action="append", default=[], help="a line of the hosts' configuration"
    )
    parser.add_argument(
        "--only", help="the faults to draw from, such as kill,forget; no probe runs"
    )
    parser.add_argument("--host-timeout", type=float, default=60)
    parser.add_argument(
        "--keep-disks",
        action="store_true",
        help="no fault under load takes synced bytes",
    )
    args = parser.parse_args()
    if args.binary is None or args.hosts < 2:
        parser.error("the check needs the tagflow binary, and two hosts or more")
    program = Path(args.binary).read_bytes()
    if not all(words.encode() in program for words in DAMAGE_WORDS):
        parser.error("it logs damage in other words than checks/record.py looks for")
    with (
        tempfile.TemporaryDirectory(prefix="check-") as data,
        sources.published(Path(data, "in/sources"), list(range(args.hosts))) as root,
    ):
        run(args, Cluster(args.binary, f"check{os.getpid()}"), Path(data), root)
    sys.exit(judge.report(read_record([args.record])))


if __name__ == "__main__":
    main()
