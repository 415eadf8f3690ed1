#!/usr/bin/env python3
"""A `TAGFLOW_KEY` that is not ASCII works in Python, and the command then cannot use that coflow.

Calls with the same tenant and key may use a coflow.

Trigger: the key has a letter such as "ü". With one above U+00FF, every Python call raises UnicodeEncodeError.

--control has an ASCII key.
"""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow

results = []
with Cluster(3) as cluster:
    cluster.boot()
    os.environ["TAGFLOW_SOCKET"] = cluster.home(0) + "/api.sock"
    for key in (
        ["schluessel", "klyuch"] if "--control" in sys.argv else ["schlüssel", "ключ"]
    ):
        os.environ["TAGFLOW_KEY"] = key
        try:
            client = Client()
            coflow = client.new_id()
            client.submit(coflow, [Flow(1, 0, cluster.file("a", b"rows"))], wait=10)
        except UnicodeError as error:
            results.append(type(error).__name__)
            continue
        done = subprocess.run(
            [BINARY, "read", coflow, "0"], check=False, capture_output=True, text=True
        )
        results.append(done.stdout or done.stderr.strip())
finish(
    results == ["rows", "rows"],
    f"under two keys, Python submitted and the command read: {results}",
)
