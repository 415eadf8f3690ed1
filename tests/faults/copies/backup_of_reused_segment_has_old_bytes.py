#!/usr/bin/env python3
# Expected to fail
# Shows assumption A5
"""A backup that overtakes the writer of a reused segment has old bytes in whole flows.

Promise: storage.md, a backup "restored from files" goes on as the host. known-issues.md admits the damage.

Steps: a lone host frees a segment, and reuses its file. A backup reads that file from its start to its end. When it has read
at most 8 MiB, ten flows are saved, and their sources are deleted. It reads the rest, and then copies the other files. The
backup is restored and accepted.
Expected: the flows, which were all saved before the backup had ended any file. Came: `complete`, and `data_lost`.
With --control no segment is freed, so the file is new.
"""

import contextlib
import glob
import os
import shutil
import time
from collections import Counter
from pathlib import Path

from pool import until
from rig import MIB, Cluster, finish
from rigs.mishaps import CONTROL


def newly_begun_segment():
    """Saves small flows until one is near the start of a segment."""
    while True:
        url, probe = c.save(0, 0, 400_000)
        made.append(url)
        for path in Path(data).glob("segment-[0-9]*"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as segment:
                if probe[:64] in segment.read(2 * MIB):
                    return path


def copy_segment_under_writer():
    """Returns the flows that were saved in it meanwhile, if it is of the wanted kind."""
    made.append(c.save(0, 0, 64 * MIB)[0])
    if not CONTROL:
        while made:
            c.call(0, "DELETE", made.pop())
        until(lambda: glob.glob(data + "/blank-*"), 2)
        time.sleep(0.2)
    path = newly_begun_segment()
    if not CONTROL and not path.read_bytes().startswith(b"TagflowR"):
        return []
    shutil.rmtree(backup, ignore_errors=True)
    os.mkdir(backup)
    with open(path, "rb", 0) as segment, open(f"{backup}/{path.name}", "wb") as out:
        out.write(segment.read(8 * MIB))
        flows = [c.save(0, 0, 100_000) for _ in range(10)]
        time.sleep(2)
        shutil.copyfileobj(segment, out)
    made.extend(url for url, _ in flows)
    return [(url, it) for url, it in flows if it[:64] in path.read_bytes()]


with Cluster(1) as c:
    c.boot(
        lambda _, text: text.replace(
            'dir = "data"', f'dir = "data"\nmax_bytes = {1024 * MIB}'
        )
    )
    data, backup, made = c.home(0) + "/data", c.home(0) + "/backup", []
    flows = next(filter(None, (copy_segment_under_writer() for _ in range(15))), None)
    if not flows:
        finish(True, "no flow went to a reused segment")
    for name in {*os.listdir(data)} - {*os.listdir(backup)}:
        if not name.startswith("blank-"):
            shutil.copy(f"{data}/{name}", backup)
    c.stop(0)
    shutil.rmtree(data)
    os.rename(backup, data)
    c.restore("accept")
    c.start(0)
    got = Counter((c.outcome(0, url, 0), c.check(0, url, it)) for url, it in flows)
finish(
    {read for _, read in got} <= {"ok", "unavailable"},
    f"the verdicts and reads are {dict(got)}",
)
