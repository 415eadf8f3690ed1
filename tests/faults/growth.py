"""A small cluster that grows to six and then drains host 0, for the `drain_passes_*` scripts."""

import collections
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from rig import BINARY, Cluster, bind_below_ephemeral, finish

ALL = 6


class Growing(Cluster):
    """Hosts start with `rig.BINARY`, and commands are always this release's."""

    patience = 60

    def boot_with(self, **limits):
        def edit(_, text):
            for key, value in dict(limits, call_timeout_ms=5000).items():
                text = re.sub(r"(?m)^%s = .*$" % key, "%s = %d" % (key, value), text)
            return text

        self.boot(edit)

    def command(self, host, *words, seconds=None):
        """Whether it succeeded in time."""
        line = [BINARY, *words, "--socket", self.home(host) + "/api.sock"]
        try:
            done = subprocess.run(
                line,
                capture_output=True,
                text=True,
                timeout=seconds or self.patience,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return False
        if done.returncode:
            print(words, done.stderr.strip())
        return done.returncode == 0

    def grow(self, lead_s=0):
        """Host 0 takes up the list `lead_s` before the others. Hosts 4 and 5 then hold complete coflows."""
        with open(self.dir + "/addresses", "a") as out:
            for _ in range(self.count, ALL):
                with socket.socket(type=socket.SOCK_DGRAM) as probe:
                    bind_below_ephemeral(probe)
                    out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
        init = ["init", self.dir + "/addresses", "--dir", self.dir + "/c", "--in-place"]
        subprocess.run(
            [rig.BINARY, *init, "--root", self.root, "--gbps", "1"],
            check=True,
            capture_output=True,
        )
        assert self.command(0, "reload")
        time.sleep(lead_s)
        assert all(self.command(host, "reload") for host in range(1, self.count))
        for host in range(self.count, ALL):
            self.start(host)
        assert all(at_once(lambda it: self.command(it, "reload", "--wait"), range(ALL)))
        flow = {"from": 4, "to": 5, "path": self.file("a", b"data")}
        self.manifest = {"flows": [flow]}
        self.held = [self.submit(4, self.manifest)[0] for _ in range(20)]
        assert all(self.outcome(4, url, 10) == "complete" for url in self.held)

    def answers(self):
        """Counts the states of the complete coflows, and the HTTP statuses of as many new ones."""
        old = at_once(lambda url: self.outcome(4, url, 0), self.held)
        new = at_once(lambda _: self.submit(4, self.manifest)[1], self.held)
        return dict(collections.Counter(old)), dict(collections.Counter(new))


def at_once(function, items):
    with ThreadPoolExecutor(20) as pool:
        return list(pool.map(function, items))


def drain_the_first_to_reload(others):
    """Two hosts grow to six, of which all but host 0 run the program `others`."""
    rig.BINARY = others
    with Growing(2) as c:
        c.patience = 120
        c.boot_with(host_timeout_ms=2000, retention_ms=20000)
        if others != BINARY:
            c.kill(0)
            rig.BINARY = BINARY
            c.start(0)
            rig.BINARY = others
            time.sleep(2)
        c.grow(lead_s=8)
        assert c.command(0, "drain", "--wait")
        c.kill(0)
        old, new = c.answers()
    finish(
        set(old) == {"complete"} and max(new) < 300,
        "with the drained host stopped, complete coflows answer %s, and new ones get %s"
        % (old, new),
    )
