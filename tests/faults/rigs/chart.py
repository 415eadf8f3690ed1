"""The chart's pods as packaging/helm/check runs them, from `helm template`. It needs root, $HELM (or helm), and
tests/faults/isolate, since it mounts over /run and /etc/hosts."""

import json
import os
import re
import subprocess
import sys
import textwrap

from pool import Pool, until
from rig import BINARY

CONTROL = "--control" in sys.argv
ROOT = "/run/sources"


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def write(path, text, mode=0o644):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as out:
        out.write(text if isinstance(text, bytes) else text.encode())
    os.chmod(path, mode)
    return path


class Chart(Pool):
    def __init__(self, config=""):
        super().__init__(0)
        run("mount", "-t", "tmpfs", "chart", "/run")
        for name in "sources", "tagflow", "tagflow-token", "stable", "transient", "bin":
            os.mkdir("/run/" + name)
        os.symlink(BINARY, "/run/bin/tagflow")
        page = run(
            os.environ.get("HELM", "helm"),
            "template",
            "t",
            "packaging/helm/tagflow",
            "--namespace",
            "default",
            "--set",
            "image=tagflow,roots={%s},link.realtime=false,link.gbps=1" % ROOT,
            "--set-file",
            "config=" + write("/run/more.toml", config),
        )
        self.kinds = {
            re.search(r"(?m)^kind: (.*)", it)[1]: it
            for it in page.split("\n---")
            if "kind:" in it
        }
        for name, text in re.findall(
            r"(?m)^  (\S+): \|\n((?:    .*\n|\s*\n)*)", self.kinds["Secret"] + "\n"
        ):
            write("/run/tagflow-config/" + name, textwrap.dedent(text))
        run(
            "mount",
            "--bind",
            write("/run/etc-hosts", "127.0.1.0 t-seeds.default.svc\n"),
            "/etc/hosts",
        )
        self.addresses = {}

    def home(self, pod):
        return f"{self.dir}/{pod}/run"

    def state(self, pod):
        return f"{self.dir}/{pod}/lib/tagflow"

    def log(self, pod):
        return open(f"{self.dir}/{pod}/log").read()

    def start(self, pod, secret=None):
        """Starts `stable-N` or `transient-N`. Gives its host's number, or None if it exits."""
        pool = pod.split("-")[0]
        spec = self.kinds["StatefulSet" if pool == "stable" else "DaemonSet"]
        settings = dict(re.findall(r'\{name: ([A-Z_]+), value: "?(.*?)"?\}', spec))
        address = self.addresses.setdefault(pod, "127.0.1.%d" % len(self.addresses))
        settings.update(
            NODE_IP=address, POD_NAME="t-" + pod, PATH="/run/bin:" + os.environ["PATH"]
        )
        for path in self.home(pod), self.state(pod):
            os.makedirs(path, exist_ok=True)
        secret, user = secret or "/run/" + pool, ""
        if found := re.search(r"runAsUser: ([1-9]\d*)", spec):
            run("chown", "-R", found[1], f"{self.dir}/{pod}", secret)
            kept = "+dac_read_search,+lease"
            user = f"--reuid {found[1]} --regid {found[1]} --clear-groups --inh-caps {kept} --ambient-caps {kept}"
        script = f"""mount -B $0/run /run/tagflow; mount -B $1 /run/tagflow-token; mount -B $0/lib /var/lib
            exec setpriv {user} --bounding-set -all,+dac_read_search,+lease sh /run/tagflow-config/start"""
        log = open(f"{self.dir}/{pod}/log", "a")
        line = ["unshare", "--mount", "sh", "-ec", script, f"{self.dir}/{pod}", secret]
        daemon = self.daemons[pod] = subprocess.Popen(
            line, env=settings, stdout=log, stderr=log
        )
        assert until(
            lambda: (
                daemon.poll() is not None or self.call(pod, "GET", "/healthz")[0] == 200
            ),
            40,
        ), self.log(pod)
        if daemon.poll() is None:
            return self.get(pod, "/v1/host")["host"]

    def get(self, pod, path):
        url = "http://localhost" + path
        return json.loads(
            self.exec(
                pod,
                "-sS",
                "--unix-socket",
                "/run/tagflow/api.sock",
                url,
                program="curl",
            )
        )

    def exec(self, pod, *words, program=BINARY):
        """As `kubectl exec POD -- tagflow ...`."""
        pid = self.daemons[pod].pid
        user = str(os.stat(f"/proc/{pid}").st_uid)
        return run(
            "nsenter", "-t", str(pid), "-m", "-S", user, program, *map(str, words)
        )

    def install(self):
        """The steps of docs/kubernetes.md."""
        assert self.start("stable-0") == 0, self.log("stable-0")
        for pool, more in ("stable", ["--stable"]), ("transient", []):
            write(
                f"/run/{pool}/token",
                self.exec("stable-0", "token", "create", "--no-expiry", *more),
                0o400,
            )
