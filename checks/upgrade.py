"""Has an old release write some disks, kills it in mid-write, and checks them under the new one."""

import argparse
import sys
import time
from functools import partial

from . import probes, sources
from .client import Client
from .crc import crc32c
from .daemons import HOSTS, LINK_GBPS, Daemons, check
from .load import DRAIN_S, await_empty_hosts
from .record import UPGRADE, Call, Fault
from .stories import LONG_LEASE, Story, together


class OldStory(Story):
    """Uses only the calls of the first release, until the upgrade."""

    def __init__(self, client: Client, root: str, seed: str) -> None:
        super().__init__(client, root, seed)
        self.terms = self.rng.choice([LONG_LEASE, {}])

    def complete(self) -> None:
        self.submit(self.rng.choice([self.make.brief, self.make.batch])())
        self.wait()

    def lasting(self) -> None:
        self.submit({"shuffles": [self.make.shuffle(sources.MOST_RECEIVERS)]})
        self.wait()

    def large(self) -> None:
        self.submit(self.make.brief_bulk())
        self.wait()

    def released(self) -> None:
        self.complete()
        self.client.ask("release", self.id)

    def unsealed(self) -> None:
        """Reads the flows of an open coflow, which shows that they are saved."""
        self.submit({"open": True})
        self.add(0)
        for index, flow in enumerate(self.flows[0][:8]):
            request = {"flows": [{"index": index}]}
            read = Call(
                "read_many", flow["to"], self.id, 0, request, asked=[[0, index]]
            )
            self.fetch(read)

    def failed(self) -> None:
        self.unsealed()
        self.client.ask("cancel", self.id)

    def unfinished(self) -> None:
        # Host 1's counters are the resume probe's.
        self.make.hosts = [host for host in HOSTS if host != 1]
        self.submit(self.make.bulk())

    def carry_on(self) -> None:
        if self.manifest.get("open"):
            self.add(1)
            self.client.ask("seal", self.id)
        self.wait()
        self.ask_around(len(HOSTS))
        self.finish()


def repair(daemons: Daemons, client: Client, binary: str, story: OldStory) -> None:
    """Takes the disk of a receiver of an old coflow, once the new release has had time to read it."""
    time.sleep(3)
    start, host = time.time(), story.flows[0][0]["to"]
    daemons.restart(host, binary, keep_disk=False)
    client.recorder.write("fault", Fault("disk", [host], start, time.time(), "empty"))
    story.finish()


def run(args: argparse.Namespace, daemons: Daemons, client: Client, root: str) -> None:
    stories: list[OldStory] = []

    def story() -> OldStory:
        stories.append(OldStory(client, root, f"{args.seed}/{len(stories)}"))
        return stories[-1]

    def upgrade() -> None:
        last = [client.ask("status", story.id).answer for story in stories[-12:]]
        start = time.time()
        daemons.kill()
        cut = sum(s["state"] == "running" and s["bytes_saved"] > 0 for s in last)
        print(f"{cut} of 12 large coflows were partly saved at the kill.")
        time.sleep(sources.BRIEF_S + 2)
        daemons.start(args.new)
        client.recorder.write(
            "fault", Fault("down", HOSTS, start, time.time(), UPGRADE)
        )

    # The earliest releases logged no sums, and the probe's flow must resume all the same.
    probed = probes.long_flow(root, probes.resumed_bytes(LINK_GBPS))
    checksum = {"crc32c": crc32c(sources.expected(probed))}
    client.give_up = time.time() + DRAIN_S
    daemons.start(args.old)
    repaired = story()
    repaired.lasting()
    for _ in range(4):
        story().large()
        plots = [OldStory.complete] * 12 + [OldStory.unsealed, OldStory.failed] * 3
        together(*[partial(plot, story()) for plot in [*plots, OldStory.released]])
    together(*[story().unfinished for _ in range(12)])
    probes.resume(upgrade, client, root, 1, LINK_GBPS, checksum)
    ends = [story.wait() for story in stories[-12:]]
    print(f"{ends.count('complete')} of those 12 have completed.")
    together(*[story.carry_on for story in stories if story is not repaired])
    repair(daemons, client, args.new, repaired)
    await_empty_hosts(client)

    daemons.start(args.old)
    time.sleep(3)
    if not all(daemon.poll() for daemon in daemons.running):
        sys.exit("The old release did not refuse an upgraded disk.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    check(parser, run)


if __name__ == "__main__":
    main()
