#!/usr/bin/env python3
"""`run` waits 30 s for a map whose daemon has died, and then counts that as a failure of the task.

Promise (clients/python/README.md): "A task that raises gets three `attempts`, and one whose host is lost is run
again". For a host that is lost before the finish: "Within about 3 s, `run` or `finish` gives its partitions to other
hosts, and has up to about 1,000 maps written again."

Steps: `run(task, executor, attempts=1)` on stock Dask's executor, with a worker on each of hosts 1, 2 and 3. The task
never raises. Host 2's daemon is killed while the maps run.
Expected: the shuffle completes.
Came: after 30 s, `run` raises `UnreachableError`. With three attempts it ends 30 s late for each time that the executor
picks that worker, and fails the third time.

--control leaves the daemon alone.
"""

import os
import sys
import threading
import time

from tagflow import Client, Exchange, TagflowError

from rig import Cluster, finish
from rigs.dask_cluster import Dask, until

with Cluster(5) as c:
    c.boot()
    marks = c.dir + "/marks"
    os.mkdir(marks)

    def task(number):
        open(f"{marks}/{number}", "w").close()
        while not os.path.exists(marks + "/go"):
            time.sleep(0.05)
        return [bytes([number, p]) for p in range(3)]

    def fault():
        until(lambda: len(os.listdir(marks)) == 6)
        if "--control" not in sys.argv:
            c.kill(2)
        open(marks + "/go", "w").close()

    owner = Client(c.home(0) + "/api.sock")
    with (
        Dask(c, [1, 2, 3], plugin=False) as d,
        Exchange(6, 3, hosts=[1, 2, 3], client=owner) as shuffle,
    ):
        threading.Thread(target=fault).start()
        began = time.time()
        try:
            executor = d.client.get_executor()
            got = shuffle.run(task, executor, attempts=1, timeout=100).state
        except (TagflowError, TimeoutError) as error:
            got = type(error).__name__
        took = time.time() - began
finish(got == "complete", f"after {took:.0f} s, the run gives {got}")
