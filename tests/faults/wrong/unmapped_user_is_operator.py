#!/usr/bin/env python3
"""Only root and the daemon's own user are operators, and a user that no tenant lists is refused.

The daemon runs as `nobody` (65534) in a container with a user namespace of its own. To it, the kernel shows every user from outside as 65534. A user
of the machine, whom nobody has listed, asks for the host's coflows and for a tenant's flow. Both must be refused. `--control` runs the daemon as user 1000. Needs root.
"""

import os
import shutil
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

FIRST, INSIDE, OUTSIDER = 200_000, 1_000 if "--control" in sys.argv else 65_534, 4_321
TOKEN, DATA = "t" * 16, b"a tenant's rows"

with Cluster(1) as c:
    os.chmod(c.dir, 0o755)
    c.boot(
        lambda host, text: (
            text
            + '\n[[tenants]]\nname = "etl"\ntoken = "%s"\nroots = ["%s"]\n'
            % (TOKEN, c.root)
        )
    )
    c.kill(0)
    subprocess.run(
        ["chown", "-R", "{0}:{0}".format(FIRST + INSIDE), c.dir + "/c"], check=True
    )
    binary = shutil.copy(BINARY, c.dir)
    user = [
        "setpriv",
        "--reuid",
        str(INSIDE),
        "--regid",
        str(INSIDE),
        "--clear-groups",
        "--inh-caps=-all",
        "--ambient-caps=-all",
    ]
    c.daemons[0] = daemon = subprocess.Popen(
        [
            "unshare",
            "--user",
            "--keep-caps",
            "sh",
            "-c",
            'echo; read _; exec "$@"',
            "sh",
            *user,
            binary,
            "daemon",
            "--config",
            c.home(0) + "/tagflow.toml",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    daemon.stdout.readline()
    for name in "uid_map", "gid_map":
        with open("/proc/%d/%s" % (daemon.pid, name), "w") as out:
            out.write("0 %d 65536" % FIRST)
    os.write(daemon.stdin.fileno(), b"\n")
    while c.call(0, "GET", "/healthz")[0] != 200:
        assert daemon.poll() is None
        time.sleep(0.1)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 0, "path": c.file("a", DATA)}]}, token=TOKEN
    )
    assert c.outcome(0, url, 20, token=TOKEN) == "complete"
    listing, read = (
        subprocess.run(
            [binary, *words, "--socket", c.home(0) + "/api.sock"],
            check=False,
            user=OUTSIDER,
            group=OUTSIDER,
            extra_groups=[],
            cwd=c.dir,
            capture_output=True,
        )
        for words in (["list"], ["read", url.split("/")[-1], "0"])
    )
finish(
    all(b"unauthorized" in done.stderr for done in (listing, read)),
    "for a user that no tenant lists, `list` exits with %d, and `read` gives %s"
    % (
        listing.returncode,
        "the tenant's bytes" if read.stdout == DATA else read.stderr,
    ),
)
