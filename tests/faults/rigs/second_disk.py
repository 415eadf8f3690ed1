"""Hosts that run on their disk a, and get an empty disk b at a restart."""

import os
import sys

from addressed import Site
from device import Image
from pool import limits, until
from rig import finish


class SecondDisk(Site):
    def found_on_a(self):
        """Returns each host's disk a. Its disk b is mounted, empty and not listed."""
        self.found(limits(call_timeout_ms=5000), only=[])
        old, self.second = [], []
        for host in range(self.count):
            home = self.home(host)
            a, b = (Image(f"{home}/{it}.img", f"{home}/{it}") for it in "ab")
            old.append(a)
            self.second.append(b)
            self.start_with(host, "a")
        assert self.settled()
        return old

    def give_b_a_journal(self, host):
        # The second stop leaves all records on both disks.
        for _ in range(2):
            self.stop(host)
            self.start_with(host, "ab")
            self.await_disks(host)
            assert self.settled()

    def outdate_b(self, host):
        """Gives disk b a journal, and has it fail, so that it misses what follows."""
        self.give_b_a_journal(host)
        self.second[host].shut_down()

    def unlist_b(self, host):
        """Takes it off the list instead. That counts as lost records, so a move waits for a host timeout."""
        self.give_b_a_journal(host)
        self.stop(host)
        self.start_with(host, "a")
        assert self.settled()

    def mend_b(self, host):
        self.second[host].detach()
        self.second[host].mount()

    def start(self, host, **options):
        """As under the packaged unit, whose state directory remembers the mount points."""
        os.environ["STATE_DIRECTORY"] = self.home(host) + "/state"
        os.makedirs(os.environ["STATE_DIRECTORY"], exist_ok=True)
        super().start(host, **options)

    def start_with(self, host, disks):
        self.start_on(*[f"{self.home(host)}/{it}/d" for it in disks], host=host)

    def await_disks(self, host):
        def are_in_use():
            status, disks = self.call(host, "GET", "/v1/host/disks")
            return status == 200 and {it["state"] for it in disks} == {"in_use"}

        assert until(are_in_use, 60)


def mount_all_late(count):
    """Checks that a cluster works once its disks are back, and after another restart."""
    control, hosts = "--control" in sys.argv, range(count)
    with SecondDisk(count) as c:
        old = c.found_on_a()
        c.token()
        assert c.settled()
        assert until(
            lambda: not any(os.path.getsize(c.home(it) + "/founder") for it in hosts),
            60,
        )
        saved = c.save(0, 0, 50_000)
        works = lambda: (
            c.check(0, *saved) == "ok" and "state" in c.submit(0, {"open": True})[2]
        )
        for late in [] if control else old, []:
            for host in hosts:
                c.stop(host)
            for disk in late:
                disk.detach()
            for host in hosts:
                c.start_with(host, "ab")
            for host, disk in enumerate(late):
                disk.mount()
                c.await_disks(host)
            if not (good := until(works, 30)):
                break
        answer = c.call(0, "GET", saved[0])[1]
    finish(good, f"with all disks in use, the complete coflow answers {answer}")
