"""Disks that an early release wrote, checked in so that CI need not build it.

An archive in `disks/` is written once, by running its script with that release as TAGFLOW_OLD.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import rig


class Upgraded(rig.Cluster):
    """Manifests name their sources by path, so those are always under /mnt. It needs `isolate`."""

    is_started = True

    def left_by_old_release(self, prepare, edit=lambda host, text: text):
        """Leaves every host stopped, as after `prepare()` under the old release. Returns what that did."""
        archive = Path(__file__).parent / "disks" / f"{Path(sys.argv[0]).stem}.tar.xz"
        subprocess.run(["mount", "--bind", self.root, "/mnt"], check=True)
        self.root, facts = "/mnt", Path(self.dir, "facts.json")
        if "TAGFLOW_OLD" in os.environ:
            rig.BINARY = os.environ["TAGFLOW_OLD"]
            self.boot(edit)
            facts.write_text(json.dumps(prepare()))
            data = [f"c/host-{host}/data" for host in range(self.count)]
            pack = ["tar", "-cSJf", archive, "-C", self.dir, "in", facts.name, *data]
            subprocess.run(pack, check=True)
            sys.exit(f"wrote {archive}")
        self.is_started = False
        self.boot(edit)
        self.is_started = True
        subprocess.run(["tar", "-xf", archive, "-C", self.dir], check=True)
        return json.loads(facts.read_text())

    def __exit__(self, *_):
        super().__exit__()
        subprocess.run(["umount", "--lazy", "/mnt"], check=False)

    def start(self, host):
        if self.is_started:
            super().start(host)

    def stop_all(self):
        for daemon in self.daemons.values():
            daemon.terminate()
        while self.daemons:
            self.daemons.popitem()[1].wait()
