#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes of its call.

A sender is down while a call names `job/in/out/part`, where `job/in` is a root. Straight after the answer the path is
made to lead to another file of the same length and age, in each of the ways in CASES. Each coflow must fail with
`source_changed`. Those in SOUND change nothing on the path, and must complete. It needs root and a loop device.
"""

import json
import re
from functools import partial

from rig import Cluster, finish
from rigs.absence import Call, miss, one_flow
from rigs.field import own_mounts
from rigs.operating import sh

# Each place has `job` with the bytes of the call, and `next` with others.
FILL = "mkdir -p job/in/out next/in/out; printf one >job/in/out/part; printf two >next/in/out/part"
SWAP_OUT = "mv job/in/out was; mv next/in/out job/in"
SWAP_ROOT = "mv job/in was; mv next/in job; mv was next/in"
SWAP_JOB = "mv job was; mv next job; mv was next"
MARK_JOB, MARK_ROOT, MARK_OUT = (
    f"; touch {it}/_SUCCESS" for it in ("job", "job/in", "job/in/out")
)
MARK_ALL = ":" + MARK_JOB + MARK_ROOT + MARK_OUT
BIND = "mkdir volumes; mv job/in/out volumes/current; mkdir job/in/out; mount --bind volumes/current job/in/out"
REBIND = "umount --lazy job/in/out; mv volumes/current was; mv next/in/out volumes/current; mount --bind volumes/current job/in/out"
COVER = "cp next/in/out/part job/in/out; mount -t tmpfs none job/in/out; printf one >job/in/out/part"
LINK = "cd job/in; mv out first; mv ../../next/in/out second; ln -s first out"
SUBVOLUMES = "btrfs subvolume create job; btrfs subvolume create next"
# What is done before the daemons start, after that, once the sender is down, and after the answer.
CASES = {
    "directory": (FILL, "", "", SWAP_OUT),
    "touched directory": (FILL, "", "", SWAP_OUT + "; touch job/in/out"),
    "marked directory": (FILL, "", "", SWAP_OUT + MARK_OUT),
    "link": (FILL, LINK, "", "ln -sfn second job/in/out"),
    "new mount": (FILL, COVER, "", "umount --lazy job/in/out; mount --bind next/in/out job/in/out"),
    "unmount": (FILL, COVER, "", "umount --lazy job/in/out"),
    "bound again": (FILL, BIND, "", REBIND),
    "bound again and marked": (FILL, BIND, "", REBIND + MARK_OUT),
    "root": (FILL, "", "", SWAP_ROOT + MARK_ROOT),
    "root swapped back": (f"{FILL}; {SWAP_ROOT}", "", SWAP_ROOT, SWAP_ROOT + MARK_ROOT),
    "root from after the start": ("", FILL, "", SWAP_ROOT + MARK_ROOT),
    "above a root from after the start": ("", FILL, "", SWAP_JOB + MARK_JOB),
    "above the root swapped back": (f"{FILL}; {SWAP_JOB}", "", SWAP_JOB, SWAP_JOB + MARK_JOB),
    "btrfs/subvolume": (f"{SUBVOLUMES}; {FILL}", "", "", SWAP_JOB + MARK_JOB),
}  # fmt: skip
SOUND = {
    "marked": (FILL, "", "", MARK_ALL),
    "marked root from after the start": ("", FILL, "", MARK_ALL),
    "marked bind": (FILL, BIND, "", MARK_ALL),
}
ALL = CASES | SOUND


def step(number, case):
    place = f"'{c.dir}/{case}'"
    sh(f"set -e; mkdir -p {place}; cd {place}; {ALL[case][number] or ':'}")


def name(case):
    step(2, case)
    path = f"{c.dir}/{case}/job/in/out/part"
    return Call(c, one_flow(path), partial(step, 3, case))


own_mounts()
with Cluster(6) as c:
    sh(
        f"set -e; cd {c.dir}; truncate --size 120M image; mkfs.btrfs -q image; mount --mkdir -o loop image btrfs"
    )
    roots = json.dumps([c.root] + [f"{c.dir}/{case}/job/in" for case in ALL])
    for case in ALL:
        step(0, case)
    c.boot(lambda _, it: re.sub("(?m)^roots = .*", f"roots = {roots}", it))
    for case in ALL:
        step(1, case)
    # The file on Btrfs is left in memory, so that only its path is in question.
    sh(f"sync -f {c.root}")
    calls = miss(c, "down", lambda: [name(case) for case in ALL])
    ends = {case: call.end(b"one") for case, call in zip(ALL, calls)}
    sh(f"umount --lazy {c.dir}/btrfs")
wanted = dict.fromkeys(CASES, "source_changed") | dict.fromkeys(SOUND, "ok")
wrong = {case: end for case, end in ends.items() if end != wanted[case]}
finish(not wrong, f"of {len(ends)} cases, these end wrongly: {wrong}")
