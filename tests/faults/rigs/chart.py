"""The chart's pods with no kubelet. Each runs what `helm template` gives, with its own mounts and process IDs.

Pods are known as `stable-0`, `transient-a` and so on. It needs root, $HELM or helm, and tests/faults/isolate.
"""

import json
import os
import re
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

from rig import BINARY
from rigs.field import Field, own_mounts, run

CONTROL = "--control" in sys.argv
ROOT = "/run/sources"
FIRST = "stable-0"
# The script calls from outside the pods, as this operator.
TOKEN = "the-token-of-the-rig"
OPERATOR = f'\n[[tenants]]\nname = "rig"\ntoken = "{TOKEN}"\noperator = true\nroots = ["{ROOT}"]\n'
ENTER = """
mount --bind "$0" /run/tagflow
mount --bind "$0/lib" /var/lib
mount --bind "$1" /run/tagflow-token
exec setpriv --bounding-set -all,+dac_read_search,+lease sh /run/tagflow-config/start
"""


def write(path, text, mode=0o644):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as out:
        out.write(text if isinstance(text, bytes) else text.encode())
    os.chmod(path, mode)
    return path


class Chart(Field):
    def __init__(self, config="", **values):
        super().__init__(0)
        own_mounts()
        run("mount", "-t", "tmpfs", "chart", "/run")
        for name in "sources", "tagflow", "tagflow-token", "stable", "transient", "bin":
            os.mkdir("/run/" + name)
        os.symlink(BINARY, "/run/bin/tagflow")
        self.root, self.nodes, self.settings = ROOT, {}, {}
        values |= {"image": "tagflow", "roots": [ROOT], "config": config + OPERATOR}
        values["link"] = {"gbps": 1, "realtime": False}
        write("/run/values", json.dumps(values))
        self.render()
        write(self.state(FIRST) + "/may-found", "")

    def render(self, *options):
        line = [
            os.environ.get("HELM", "helm"),
            "template",
            "t",
            "packaging/helm/tagflow",
        ]
        line += ["--namespace", "default", "-f", "/run/values", *options]
        pages = subprocess.check_output(line, text=True).split("\n---")
        self.kinds = {
            it[1]: it.string
            for page in pages
            if (it := re.search(r"(?m)^kind: (.*)", page))
        }
        files = re.findall(
            r"(?m)^  (\S+): \|\n((?:    .*\n|\s*\n)*)", self.kinds["Secret"] + "\n"
        )
        for name, text in files:
            write("/run/tagflow-config/" + name, textwrap.dedent(text))

    def home(self, pod):
        return f"{self.dir}/{pod}"

    def state(self, pod):
        return self.home(pod) + "/lib/tagflow"

    def request(self, *args, token=TOKEN, **options):
        return super().request(*args, token=token, **options)

    def schedule(self, pod, node=None, secret=None, seconds=30):
        """Starts a pod, and has the seeds' service name it. Returns whether it serves."""
        pool = pod.split("-")[0]
        if node is not None or pod not in self.nodes:
            self.nodes[pod] = f"127.0.1.{len(self.nodes) if node is None else node}"
        self.names(
            f"{at} t-seeds.default.svc"
            for it, at in self.nodes.items()
            if "stable" in it
        )
        spec = self.kinds["StatefulSet" if pool == "stable" else "DaemonSet"]
        found = re.findall(r"\{name: ([A-Z_]+), value: (.*)\}", spec)
        self.settings[pod] = {
            **{name: json.loads(it) if it[0] == '"' else it for name, it in found},
            "NODE_IP": self.nodes[pod],
            "NODE_NAME": "node-of-" + pod,
            "POD_NAME": "t-" + pod,
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": "6443",
            "PATH": "/run/bin:" + os.environ["PATH"],
            "TAGFLOW_LOG": "warn",
            "RESOLV_MULTI": "on",
        }
        self.secret = secret or "/run/" + pool
        return self.serves(pod, seconds)

    def spawn(self, pod):
        for path in self.state(pod), self.state(pod) + "-node":
            os.makedirs(path, exist_ok=True)
        line = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", ENTER]
        with open(self.home(pod) + "/log", "a") as log:
            self.daemons[pod] = subprocess.Popen(
                [*line, self.home(pod), self.secret],
                env=self.settings[pod],
                stdout=log,
                stderr=log,
            )

    def pids(self, pod):
        """Of its first process, if that runs."""

        def is_child(status):
            try:
                return f"PPid:\t{self.daemons[pod].pid}\n" in status.read_text()
            except OSError:
                return False

        return [
            int(it.parent.name)
            for it in Path("/proc").glob("[0-9]*/status")
            if is_child(it)
        ]

    def end(self, pod, number):
        for pid in self.pids(pod):
            os.kill(pid, number)
        return self.daemons.pop(pod).wait(60)

    def kill(self, pod):
        self.end(pod, signal.SIGKILL)

    def stop(self, pod):
        assert self.end(pod, signal.SIGTERM) == 0

    def exec(self, pod, *words):
        """As `kubectl exec`. Gives the output, or `None` after a failure."""
        line = ["nsenter", "-m", "-p", "-t", *self.pids(pod), *words]
        done = subprocess.run(
            list(map(str, line)),
            env=self.settings[pod],
            stdout=subprocess.PIPE,
            text=True,
            timeout=90,
            check=False,
        )
        return None if done.returncode else done.stdout

    def command(self, pod, *words):
        return self.exec(pod, "tagflow", *words)

    def make_secret(self):
        """As docs/kubernetes.md says."""
        for pool, more in ("stable", ["--stable"]), ("transient", []):
            token = self.command(FIRST, "token", "create", "--no-expiry", *more)
            write(f"/run/{pool}/token", token, 0o400)

    def install(self, *others):
        assert self.schedule(FIRST), self.last_words(FIRST)
        self.make_secret()
        for pod in others:
            assert self.schedule(pod), self.last_words(pod)
        assert self.settled()

    def send(self, sender, receiver):
        data = os.urandom(50_000)
        flow = {"from": self.info(sender)["host"], "to": self.info(receiver)["host"]}
        path = self.file(data[:8].hex(), data)
        url = self.submit(sender, {"flows": [{**flow, "path": path}]})[0]
        assert self.outcome(sender, url, 20) == "complete"
        os.unlink(path)
        return url, data
