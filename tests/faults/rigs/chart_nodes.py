"""The chart's pods with no kubelet: each runs the chart's own start script, in a mount namespace of its own. HELM names helm."""

import json
import os
import subprocess
import textwrap

from rig import BINARY
from rigs.field import Field, write

ENTER = """
mount -t tmpfs pod /run
mount -t tmpfs pod /var/lib
mount --mkdir --bind "$1" /run/tagflow
mount --mkdir --bind "$1/state" /var/lib/tagflow
mount --mkdir --bind "$2/config" /run/tagflow-config
mount --mkdir --bind "$2/token" /run/tagflow-token
exec sh /run/tagflow-config/start
"""


class Chart(Field):
    """Pod 0 is the first stable one. `nodes` gives each pod's address, and `transient` has the DaemonSet's pods."""

    def install(self, config=""):
        values = {
            "image": "tagflow",
            "roots": [self.root],
            "link": {"gbps": 1, "realtime": False},
            "config": config,
        }
        write(self.dir + "/values.json", json.dumps(values))
        command = [
            os.environ.get("HELM", "helm"),
            "template",
            "t",
            "packaging/helm/tagflow",
            "-s",
            "templates/config.yaml",
        ]
        text = subprocess.check_output(
            [*command, "-f", self.dir + "/values.json"], text=True
        )
        start, common = text.split("  start: |\n")[1].split("  common.toml: |\n")
        for name in ("config", "token", "bin"):
            os.makedirs(f"{self.dir}/{name}", exist_ok=True)
        write(self.dir + "/config/start", textwrap.dedent(start))
        write(self.dir + "/config/common.toml", textwrap.dedent(common))
        if not os.path.exists(self.dir + "/bin/tagflow"):
            os.symlink(BINARY, self.dir + "/bin/tagflow")
            self.nodes, self.transient, self.rack_file = {}, set(), ""

    def make_secret(self):
        write(
            self.dir + "/token/token",
            self.command(0, "token", "create", "--no-expiry", "--stable"),
        )

    def schedule(self, pod, node):
        self.nodes[pod] = f"127.0.1.{node + 1}"
        self.names(
            f"{it} seeds.test"
            for name, it in self.nodes.items()
            if name not in self.transient
        )
        return self.serves(pod)

    def spawn(self, pod):
        os.makedirs(self.home(pod) + "/state", exist_ok=True)
        env = dict(
            os.environ,
            PATH=f"{self.dir}/bin:{os.environ['PATH']}",
            TAGFLOW_LOG="warn",
            NODE_IP=self.nodes[pod],
            POD_NAME=f"t-stable-{pod}",
            FOUNDER="t-stable-0",
            SEEDS="seeds.test",
            SECRET="t-tokens",
            TRANSIENT=str(pod in self.transient).lower(),
            RACK_FILE=self.rack_file,
        )
        command = [
            "unshare",
            "--mount",
            "sh",
            "-ec",
            ENTER,
            "pod",
            self.home(pod),
            self.dir,
        ]
        log = open(self.home(pod) + "/log", "a")
        self.daemons[pod] = subprocess.Popen(command, stdout=log, stderr=log, env=env)
