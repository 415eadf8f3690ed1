#!/usr/bin/env python3
"""docs/kubernetes.md: "Give each a tenant with a token, in the `config` value." values.yaml: "More tables for every host's
configuration, such as [limits] or [tenants.NAME]."

The chart is rendered with a tenant in the form that values.yaml gives, and its first pod is run. HELM names the program.

Expected: the pod gets ready, and takes the token. Came: the daemon refuses its configuration, as every pod would.
`--control` writes `[[tenants]]`.
"""

import sys

from rig import finish
from rigs.chart import FIRST, Chart

TOKEN = "0f3c9a1e7b5d42c8a6e0"
is_table = (
    "[tenants.NAME]" in open("packaging/helm/tagflow/values.yaml").read()
    and "--control" not in sys.argv
)
table = "[tenants.etl]" if is_table else '[[tenants]]\nname = "etl"'
with Chart(f'{table}\ntoken = "{TOKEN}"\n') as c:
    serves = (
        c.schedule(FIRST) and c.call(FIRST, "GET", "/v1/host", token=TOKEN)[0] == 200
    )
    finish(
        serves,
        "the pod serves the tenant"
        if serves
        else "the pod says " + c.last_words(FIRST),
    )
