"""Runs what the Helm chart's pods would, on loopback addresses. HELM names the program. It needs `isolate`."""

import os
import re
import subprocess
import textwrap

import rig
from pool import until
from rigs.operating import Site, sh


class Chart(Site):
    """Pods are known as `stable-0`, `transient-a` and so on, and nodes by the last byte of their address."""

    def install(self, config=""):
        open(self.dir + "/config", "w").write(config)
        line = [
            os.environ.get("HELM", "helm"),
            "template",
            "t",
            "packaging/helm/tagflow",
            "-s",
            "templates/config.yaml",
        ]
        line += [
            "--set",
            "image=tagflow,roots={%s},link.realtime=false,link.gbps=1" % self.root,
        ]
        line += ["--set-file", f"config={self.dir}/config"]
        secret = subprocess.run(line, check=True, capture_output=True, text=True).stdout
        sh(
            "mount -t tmpfs chart /run && cd /run && mkdir tagflow tagflow-config tagflow-token bin stable transient"
        )
        for name, text in re.findall(
            r"(?m)^  (\S+): \|\n((?:    .*\n|\n)*)", secret + "\n"
        ):
            open("/run/tagflow-config/" + name, "w").write(textwrap.dedent(text))
        os.symlink(rig.BINARY, "/run/bin/tagflow")
        sh("touch /run/hosts && mount --bind /run/hosts /etc/hosts")
        self.nodes = {}

    def home(self, pod):
        return f"{self.dir}/{pod}"

    def volume(self, pod):
        return self.home(pod) + "-volume"

    def schedule(self, pod, node):
        """Starts a pod, and has the seeds' service name it."""
        self.nodes[pod], pool = node, pod.split("-")[0]
        seeds = [
            at
            for it, at in self.nodes.items()
            if "stable" in it and (it in self.daemons or it == pod)
        ]
        open("/run/hosts", "w").writelines(
            f"127.0.1.{at} t-seeds.default.svc\n" for at in seeds
        )
        os.makedirs(self.home(pod), exist_ok=True)
        os.makedirs(self.volume(pod) + "/tagflow", exist_ok=True)
        settings = {
            "NODE_IP": f"127.0.1.{node}",
            "POD_NAME": "t-" + pod,
            "FOUNDER": "t-stable-0",
            "SECRET": "t-tokens",
        }
        settings.update(
            SEEDS="t-seeds.default.svc",
            TRANSIENT=str(pool == "transient").lower(),
            RACK_FILE="",
        )
        mounts = f"mount -B {self.volume(pod)} /var/lib; mount -B {self.home(pod)} /run/tagflow"
        line = f"{mounts}; mount -B /run/{pool} /run/tagflow-token; "
        line += "exec setpriv --bounding-set -all,+dac_read_search,+lease sh /run/tagflow-config/start"
        log = open(self.home(pod) + "/log", "a")
        self.daemons[pod] = subprocess.Popen(
            ["unshare", "--mount", "sh", "-ec", line],
            env=dict(
                settings, PATH="/run/bin:" + os.environ["PATH"], TAGFLOW_LOG="warn"
            ),
            stdout=log,
            stderr=log,
        )

    def is_ready(self, pod, seconds=30):
        return until(
            lambda: self.call(pod, "GET", "/healthz", timeout=5)[0] == 200, seconds
        )

    def found(self, pods):
        """Follows docs/kubernetes.md, with each of these pods on its node."""
        self.schedule("stable-0", pods["stable-0"])
        assert self.is_ready("stable-0"), self.log("stable-0")
        for pool, more in ("stable", ["--stable"]), ("transient", []):
            token = self.command("stable-0", "token", "create", "--no-expiry", *more)
            open(f"/run/{pool}/token", "w").write(token)
        for pod, node in pods.items():
            if pod != "stable-0":
                self.schedule(pod, node)
                assert self.is_ready(pod), self.log(pod)
        assert (
            until(lambda: self.membership("stable-0")["groups_to_move"] == 0, 40)
            and self.settles()
        )

    def send(self, sender, receiver):
        data = os.urandom(50_000)
        flow = {"from": self.info(sender)["host"], "to": self.info(receiver)["host"]}
        url = self.submit(
            sender, {"flows": [dict(flow, path=self.file(rig.new_id(), data))]}
        )[0]
        assert self.outcome(sender, url, 20) == "complete"
        return url, data
