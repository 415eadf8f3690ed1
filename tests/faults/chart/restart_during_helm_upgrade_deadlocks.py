#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""docs/kubernetes.md: "`helm upgrade` takes one voter at a time, and keeps every host and its flows".

Three stable pods run 0.5.0's chart and image. After `helm upgrade`, the first pod's container restarts before its turn, on its old image
and with what its secret now has. It must return, and the last pod must be ready once it is replaced.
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
    sh(f"git archive 2b4d0621 packaging/helm | tar x -C {c.dir}")
    old = apply(c.dir)
    mount(SECRETS[old]), use_image(os.environ["TAGFLOW_OLD"])
    c.install("stable-1", "stable-2")
    url, _ = c.send("stable-1", "stable-2")

    new = apply(".")
    mount(SECRETS[old])
    c.kill(FIRST)
    is_back = c.schedule(FIRST) or c.schedule(FIRST)
    mount(SECRETS[new]), use_image(BINARY)
    c.stop("stable-2")
    assert c.schedule("stable-2")
    is_ready = until(lambda: c.exec("stable-2", "sh", "/run/tagflow-config/ready"), 40)
    status, words = c.outcome("stable-1", url, 0), is_back or c.last_words(FIRST)
finish(
    is_back and is_ready,
    f"first pod back: {words}; upgraded pod ready: {is_ready}; a coflow is {status}",
)
