#!/usr/bin/env python3
# Expected to fail
"""docs/kubernetes.md: "Give each a tenant with a token, in the `config` value." values.yaml: "More tables for every host's
configuration, such as [limits] or [tenants.NAME]."

The chart is rendered with a tenant in the form that values.yaml gives, and its first pod is run. HELM names the program.

Expected: the pod gets ready, and takes the token. Came: the daemon refuses its configuration, as every pod would.
`--control` writes `[[tenants]]`.
"""

import sys

from rig import finish
from rigs.chart_volumes import Chart

TOKEN = "0f3c9a1e7b5d42c8a6e0"
is_table = (
    "[tenants.NAME]" in open("packaging/helm/tagflow/values.yaml").read()
    and "--control" not in sys.argv
)
with Chart(0) as c:
    c.install(
        ("[tenants.etl]" if is_table else '[[tenants]]\nname = "etl"')
        + f'\ntoken = "{TOKEN}"\n'
    )
    c.schedule("stable-0", 10)
    serves = (
        c.is_ready("stable-0", 10)
        and c.call("stable-0", "GET", "/v1/host", token=TOKEN)[0] == 200
    )
    finish(
        serves,
        "the pod serves the tenant"
        if serves
        else "the pod says " + c.log("stable-0").strip()[-200:],
    )
