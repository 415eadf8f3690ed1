#!/usr/bin/env python3
"""A CPU quota, as from `CPUQuota=` or a container's limit, does not bind real-time threads, which are the default.

A receiver has a quota of a tenth of a core, in a cgroup that allows real-time priority, as all do on kernels without CONFIG_RT_GROUP_SCHED. It is sent 600 MiB. It must
stay under twice its quota, or say among its warnings that the quota does not hold. `--control` sets `realtime = false`. Needs root, and the CPU controller of cgroup version 1.
"""

import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

top = subprocess.run(
    ["findmnt", "-n", "-t", "cgroup", "-O", "cpu", "-o", "TARGET"],
    check=True,
    capture_output=True,
    text=True,
)
group = "%s/fault-%d" % (top.stdout.split()[0], os.getpid())


def put(name, value):
    if os.path.exists(group + "/" + name):
        with open(group + "/" + name, "w") as out:
            out.write(str(value))


def configure(host, text):
    text = text.replace("gbps = 1.0", "gbps = 5.0")
    return (
        text.replace("realtime = false", "realtime = true")
        if host == 1 and "--control" not in sys.argv
        else text
    )


def used():
    fields = open("/proc/%d/stat" % c.daemons[1].pid).read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


os.mkdir(group)
try:
    put("cpu.cfs_quota_us", 10_000)
    put("cpu.rt_runtime_us", 400_000)
    with Cluster(4) as c:
        c.boot(configure)
        c.kill(1)
        c.start(1, preexec_fn=lambda: put("cgroup.procs", os.getpid()))
        flow = {"from": 0, "to": 1, "path": c.file("a", os.urandom(50 * MIB))}
        before, began = used(), time.time()
        assert c.outcome(2, c.submit(2, {"flows": [flow] * 12})[0], 90) == "complete"
        cores = (used() - before) / (time.time() - began)
        warned = any(
            "quota" in warning
            for warning in c.call(1, "GET", "/v1/host")[1]["warnings"]
        )
finally:
    put("cpu.rt_runtime_us", 0)
    os.rmdir(group)
finish(
    cores < 0.2 or warned,
    "with a quota of 0.1 cores it used %.2f, and %s"
    % (cores, "warns of that" if warned else "gives no warning"),
)
