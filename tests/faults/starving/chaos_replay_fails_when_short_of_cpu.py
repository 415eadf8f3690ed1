#!/usr/bin/env python3
# Expected to fail
# Needs a quiet machine
"""`replay --chaos` passes on a machine that is short of CPU.

The replay, its 24 daemons and its fabric share one core with 8 processes that spin. With `--control` none spins, and all
cores are used. `--spinners N` sets their number. It can take ten minutes.
"""

import os
import subprocess
import sys
import tempfile

from rig import BINARY, finish

spinners, count = (
    [],
    int(sys.argv[sys.argv.index("--spinners") + 1]) if "--spinners" in sys.argv else 8,
)
with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as stages:
    subprocess.run(
        [
            BINARY,
            *[
                "generate",
                "--hosts",
                "24",
                "--link-gbps",
                "0.05",
                "--stages",
                "150",
                "--seconds",
                "15",
            ],
        ],
        stdout=stages,
        check=True,
    )
    try:
        if "--control" not in sys.argv:
            os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
            spin = "import os\nwhile os.getppid() == %d: pass" % os.getpid()
            spinners = [
                subprocess.Popen([sys.executable, "-c", spin], start_new_session=True)
                for _ in range(count)
            ]
        done = subprocess.run(
            [BINARY, "replay", stages.name, "--chaos", "20"],
            capture_output=True,
            text=True,
            check=False,
        )
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()
if done.returncode:
    print(done.stdout)
finish(
    done.returncode == 0,
    "replay ended with %d: %s"
    % (done.returncode, " / ".join(done.stderr.splitlines()[-3:])[:600]),
)
