#!/usr/bin/env python3
# Expected to fail
"""A machine's only writer exits before its `Exchange` is released. The map's files should still go."""

import glob
import subprocess
import sys

from pool import until
from rig import Cluster, finish

APP = """
import sys, tagflow
shuffle = tagflow.Exchange(1, 1, client=tagflow.Client(sys.argv[1]))
shuffle.finish([shuffle.write(0, [b"rows"])])
print(shuffle.coflow)
"""

with Cluster(3) as c:
    c.boot()
    coflow = subprocess.check_output(
        [sys.executable, "-c", APP, c.home(0) + "/api.sock"], text=True
    )
    assert c.call(1, "DELETE", "/v1/coflows/" + coflow.strip())[0] < 300
    is_gone = until(lambda: not glob.glob(c.root + "/tagflow.*"), 5)
finish(is_gone, "the files are gone" if is_gone else "the files stay")
