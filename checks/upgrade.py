"""Has an old release write some disks, kills it in mid-write, and checks them under the new one."""

import argparse
import multiprocessing
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from . import judge, probes, sources
from .client import Client
from .load import DRAIN_S, await_empty_hosts
from .record import Call, Recorder, read_record
from .stories import LONG_LEASE, Story, together

HOSTS = list(range(6))
LINK_GBPS = 1


class Daemons:
    """Hosts on loopback, set up as docs/operating.md says."""

    def __init__(self, binary: str, data: Path, root: Path) -> None:
        with ExitStack() as stack, (data / "addresses").open("w") as addresses:
            for _ in HOSTS:
                probe = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                probe.bind(("127.0.0.1", 0))
                print(f"127.0.0.1:{probe.getsockname()[1]}", file=addresses)
        flags = [f"--dir={data}", f"--root={root}", f"--gbps={LINK_GBPS}", "--in-place"]
        command = [binary, "init", addresses.name, *flags]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.homes = [data / f"host-{host}" for host in HOSTS]
        self.running: list[subprocess.Popen[bytes]] = []

    def start(self, binary: str) -> None:
        self.kill()
        self.running = [self.launch(home, binary) for home in self.homes]

    def launch(self, home: Path, binary: str) -> subprocess.Popen[bytes]:
        with (home / "log").open("a") as log:
            command = [binary, "daemon", f"--config={home}/tagflow.toml"]
            return subprocess.Popen(command, stderr=log)

    def restart(self, host: int, binary: str) -> None:
        """Returns once the host listens again."""
        self.running[host].terminate()
        self.running[host].wait()
        self.running[host] = self.launch(self.homes[host], binary)
        while self.running[host].poll() is None:
            with socket.socket(socket.AF_UNIX) as probe:
                if probe.connect_ex(f"{self.homes[host]}/api.sock") == 0:
                    return
            time.sleep(0.02)
        raise RuntimeError(f"host {host} did not start under {binary}")

    def keep_logs(self, recorder: Recorder, path: Path) -> None:
        logs = [(home / "log").read_text() for home in self.homes]
        path.write_text("\n".join(logs))
        for host, log in enumerate(logs):
            recorder.note_damage(host, log)

    def kill(self) -> None:
        for daemon in self.running:
            daemon.kill()
        while self.running:
            self.running.pop().wait()


class OldStory(Story):
    """Uses only the calls of the first release, until the upgrade."""

    def __init__(self, client: Client, root: str, seed: str) -> None:
        super().__init__(client, root, seed)
        self.terms = self.rng.choice([LONG_LEASE, {}])

    def complete(self) -> None:
        self.submit(self.rng.choice([self.make.brief, self.make.batch])())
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


def run(args: argparse.Namespace, daemons: Daemons, client: Client, root: str) -> None:
    stories: list[OldStory] = []

    def story() -> OldStory:
        stories.append(OldStory(client, root, f"{args.seed}/{len(stories)}"))
        return stories[-1]

    def upgrade() -> None:
        last = [client.ask("status", story.id).answer for story in stories[-12:]]
        daemons.kill()
        cut = sum(s["state"] == "running" and s["bytes_saved"] > 0 for s in last)
        print(f"{cut} of 12 large coflows were partly saved at the kill.")
        time.sleep(sources.BRIEF_S + 2)
        daemons.start(args.new)

    daemons.start(args.old)
    for _ in range(4):
        story().large()
        plots = [OldStory.complete] * 12 + [OldStory.unsealed, OldStory.failed] * 3
        together(*[partial(plot, story()) for plot in [*plots, OldStory.released]])
    together(*[story().unfinished for _ in range(12)])
    probes.resume(upgrade, client, root, 1, LINK_GBPS)
    together(*[story.carry_on for story in stories])
    await_empty_hosts(client)

    daemons.start(args.old)
    time.sleep(3)
    if not all(daemon.poll() for daemon in daemons.running):
        sys.exit("The old release did not refuse an upgraded disk.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=shutil.which)
    parser.add_argument("new", type=shutil.which)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    if args.old is None or args.new is None:
        parser.error("the check needs both tagflow binaries")
    with tempfile.TemporaryDirectory(prefix="check-") as data:
        root = Path(data) / "sources"
        sources.prepare(root, HOSTS)
        multiprocessing.Process(
            target=sources.follow, args=(root, HOSTS), daemon=True
        ).start()
        daemons = Daemons(args.old, Path(data), root)
        client = Client(
            [f"{home}/api.sock" for home in daemons.homes], Recorder(args.record)
        )
        client.give_up = time.time() + DRAIN_S
        try:
            run(args, daemons, client, str(root))
        finally:
            daemons.kill()
            for child in multiprocessing.active_children():
                child.kill()
                child.join()
            daemons.keep_logs(client.recorder, args.record.with_suffix(".log"))
    sys.exit(judge.report(read_record([args.record])))


if __name__ == "__main__":
    main()
