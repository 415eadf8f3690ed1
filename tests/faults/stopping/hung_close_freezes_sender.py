#!/usr/bin/env python3
"""Sources that hang as the daemon closes them stop no other flow.

A close can wait for a server, or for the disk of a deleted file. Here a preloaded library holds every close of one name,
and each source gets that name just after its verdict. The next source must still be sent, more often than the daemon has
workers. Needs a C compiler.
"""

import os
import subprocess
import time

from rig import Cluster, finish

ROUNDS = 5
LIBRARY = b"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int fd) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/in/hung")) {
        dprintf(2, "a close hangs\\n");
        for (;;) pause();
    }
    return syscall(SYS_close, fd);
}
"""


def send_and_hang():
    path = c.file("source", os.urandom(1000))
    url = c.submit(1, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]
    outcome = c.outcome(1, url, 30)
    os.rename(path, c.root + "/hung")
    time.sleep(1.2)  # The daemon keeps a source open for up to a second.
    return outcome


with Cluster(3) as c:
    library = c.dir + "/hang.so"
    compiler = ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
    subprocess.run(compiler, input=LIBRARY, check=True)
    os.environ["LD_PRELOAD"] = library
    c.boot()
    sent = 0
    while sent < ROUNDS and send_and_hang() == "complete":
        sent += 1
    status = c.call(0, "GET", "/v1/host", timeout=30)[0]
    hung = open(c.home(0) + "/log").read().count("a close hangs")
assert hung > 0, "no close hung"
finish(
    (sent, status) == (ROUNDS, 200),
    "with %d closes hung, %d of %d coflows complete, and GET /v1/host gives %d"
    % (hung, sent, ROUNDS, status),
)
