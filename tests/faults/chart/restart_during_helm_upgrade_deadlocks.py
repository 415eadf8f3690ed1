#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: on Kubernetes, `helm upgrade` and a restart of all pods keep every host and its flows.

Three stable pods run 0.6.0's chart and image. After `helm upgrade`, the first pod's container restarts early, on its old image
and with what its secret now has. It must return. All pods are then replaced, and each must get ready.
"""

import os
import re
import shutil
import subprocess
import textwrap

from pool import until
from rig import BINARY, finish
from rigs.chart import FIRST, Chart, write
from rigs.operating import sh

SECRETS = {}


def apply(tree):
    """Returns the name of the secret that the pods of this chart mount."""
    line = [
        os.environ.get("HELM", "helm"),
        "template",
        "t",
        tree + "/packaging/helm/tagflow",
    ]
    text = subprocess.check_output(
        [*line, "--namespace", "default", "-f", "/run/values"], text=True
    )
    [secret] = [it for it in text.split("\n---") if "\nkind: Secret" in it]
    SECRETS[re.search(r"name: (.*)", secret)[1]] = secret
    return re.search(r"secretName: (t-config[-\w]*)", text)[1]


def mount(secret):
    shutil.rmtree("/run/tagflow-config")
    for name, text in re.findall(
        r"(?m)^  (\S+): \|\n((?:    .*\n|\s*\n)*)", secret + "\n"
    ):
        write("/run/tagflow-config/" + name, textwrap.dedent(text))


def use_image(program):
    os.unlink("/run/bin/tagflow")
    os.symlink(program, "/run/bin/tagflow")


with Chart() as c:
    sh(f"git archive 495d06da packaging/helm | tar x -C {c.dir}")
    old = apply(c.dir)
    mount(SECRETS[old]), use_image(os.environ["TAGFLOW_OLD"])
    c.install("stable-1", "stable-2")
    url, _ = c.send("stable-1", "stable-2")

    new = apply(".")
    mount(SECRETS[old])
    c.kill(FIRST)
    is_back = c.schedule(FIRST) or c.schedule(FIRST)
    pods = list(c.daemons)
    for pod in pods:
        c.stop(pod)
    mount(SECRETS[new]), use_image(BINARY)
    assert all(map(c.schedule, pods))
    ready = "sh", "/run/tagflow-config/ready"
    is_ready = until(lambda: all(c.exec(pod, *ready) for pod in pods), 40)
    status, words = c.outcome("stable-1", url, 0), is_back or c.last_words(FIRST)
finish(
    is_back and is_ready and status == "complete",
    f"first pod back: {words}; upgraded pods ready: {is_ready}; a coflow is {status}",
)
