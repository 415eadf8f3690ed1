#!/usr/bin/env python3
"""After a power cut, calls on an older coflow wait for each of its keepers, and the error names the host to start, replace or remove.

All six hosts stop, and host 5 starts again on a disk that has turned read-only. It answers its peers, but cannot vote. The error must lead
to that host. Needs root, for tmpfs."""

import contextlib
import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


with Cluster(6) as c:
    point = c.dir + "/disk"
    run("mount", "--mkdir", "-t", "tmpfs", "disk", point)
    try:
        c.boot(
            lambda host, text: (
                text.replace("host_timeout_ms = 60000", "host_timeout_ms = 4000")
                .replace("call_timeout_ms = 20000", "call_timeout_ms = 5000")
                .replace('"data"', '"%s/data"' % point if host == 5 else '"data"')
            )
        )
        url = c.submit(0, {"open": True})[0]
        assert c.outcome(0, url, 0) == "open"
        for host in range(6):
            c.kill(host)
        run("mount", "-o", "remount,ro", point)
        for host in range(5):
            c.start(host)
        # It is healthy only for its first seconds.
        with contextlib.suppress(RuntimeError):
            c.start(5)
        for _ in range(5):
            message = c.call(0, "GET", url)[1].get("message", "")
            fleet = c.call(0, "GET", "/v1/fleet")[1]
            if (
                is_clear := "`tagflow fleet " in message
                and fleet[5]["condition"] == "faulty"
            ):
                break
        if is_clear:
            words = message.split("`")[1].split()[1:]
            line = [BINARY, *words, "--socket", c.home(0) + "/api.sock"]
            is_clear = (
                "host 5"
                in subprocess.run(
                    line, capture_output=True, text=True, check=False
                ).stdout
            )
    finally:
        run("umount", "--lazy", point)
finish(is_clear, "an older coflow gives: " + message)
