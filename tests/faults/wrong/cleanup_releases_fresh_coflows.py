#!/usr/bin/env python3
"""Saved data goes only when somebody asked for that, and a host that is wrong about the time is normal.
operating.md's clean-up, `list --fleet --tenant etl --older-than 86400 --ids | xargs -r tagflow release`, must not release
coflows that are seconds old.

Trigger: one host's clock jumps two days ahead. The clean-up runs on another host, whose clock is right.
With --slow, that host's clock is two days behind while it admits the coflows, and is put right before the clean-up.
With --control no clock is wrong. It needs `cc`, for a library that shifts one process's wall clock."""

import os
import struct
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *shift;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) begin();
    int result = real(id, t);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) t->tv_sec += *shift;
    return result;
}
"""
TOKEN, DAYS_2, WRONG = "0123456789abcdef0123", 2 * 86400, 2
control, slow = "--control" in sys.argv, "--slow" in sys.argv
with Cluster(6) as c:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", c.dir + "/shift.so", "-ldl"],
        input=SHIM.encode(),
        check=True,
    )
    shift = os.open(c.dir + "/shift", os.O_RDWR | os.O_CREAT)
    os.pwrite(shift, bytes(8), 0)

    def set_clock(seconds):
        os.pwrite(shift, struct.pack("q", 0 if control else seconds), 0)
        time.sleep(1.5)

    c.boot(
        lambda host, text: (
            text
            + '\n[[tenants]]\nname = "etl"\ntoken = "%s"\nroots = ["%s"]\n'
            % (TOKEN, c.root)
        )
    )
    c.kill(WRONG)
    os.environ.update(LD_PRELOAD=c.dir + "/shift.so", CLOCK_SHIFT=c.dir + "/shift")
    c.start(WRONG)
    del os.environ["LD_PRELOAD"]

    began = time.time()
    set_clock(-DAYS_2 if slow else 0)
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = [
        c.submit(front, manifest, token=TOKEN)[0]
        for front in range(c.count)
        for _ in range(3)
    ]
    assert all(c.outcome(0, url, 10, token=TOKEN) == "complete" for url in held)
    set_clock(0 if slow else DAYS_2)
    subprocess.run(
        '"$T" list --fleet --tenant etl --older-than 86400 --ids | xargs -r "$T" release',
        shell=True,
        check=True,
        env=dict(os.environ, T=BINARY, TAGFLOW_SOCKET=c.home(0) + "/api.sock"),
        stdout=subprocess.DEVNULL,
    )
    age = time.time() - began
    set_clock(0)
    answers = [c.call(1, "GET", url + "/flows/0/0", token=TOKEN) for url in held]
    lost = [body["code"] for status, body in answers if status != 200]
finish(
    not lost,
    "the clean-up of coflows over a day old deleted %d of %d that were under %.0f s old %s"
    % (len(lost), len(held), age + 1, sorted(set(lost))),
)
