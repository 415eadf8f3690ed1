"""The packaged set-up: the daemon, the driver and the executors are all different users.

Each of Spark's processes also has its own view of the files, as in a container.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

from harness.driver_side import said_once
from harness.faults import REREAD, at_gate, fell_back
from harness.judge import Judge
from harness.testbed import Testbed, await_true, require

DAEMON, EXECUTOR, DRIVER, UNLISTED, NEIGHBOUR = range(61000, 61005)
TOKEN = "the-token-of-the-tenant-pods"
TENANTS = (
    f'tenants = [{{name = "spark", users = [{EXECUTOR}, {DRIVER}, {NEIGHBOUR}]}},'
    f' {{name = "pods", token = "{TOKEN}"}}]'
)
WITH_TOKEN = {"spark.tagflow.token": TOKEN}
WITHOUT_MOUNTS = {"spark.executorEnv.TAGFLOW_MOUNTS": ""}


def as_user(uid: int) -> list[str]:
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]


def obstacle() -> str | None:
    """Why these scenarios cannot run here."""
    if os.geteuid() != 0 or not shutil.which("setpriv") or not shutil.which("unshare"):
        return "they need root, setpriv and unshare"
    trial = ["unshare", "--mount", *as_user(DRIVER), IsolatedTestbed.python, "-c"]
    trial += [f"open({__file__!r})"]
    done = subprocess.run(trial, capture_output=True, check=False)
    return "another user cannot run this checkout" if done.returncode else None


class IsolatedTestbed(Testbed):
    # The harness's own may be in root's home. A driver needs only the standard library.
    python = "/usr/bin/python3"

    def daemon_wrapper(self) -> list[str]:
        """The user and the capabilities that the packaged unit gives."""
        self.folder.chmod(0o1777)
        caps = [f"--{kind}-caps=+dac_read_search,+lease" for kind in ("inh", "ambient")]
        return [*as_user(DAEMON), *caps]

    def wrapper(self, name: str, host: int) -> list[str]:
        """Inside, every host has the same paths, and the daemon has none of them."""
        drivers = {"unlisted": UNLISTED, "token": UNLISTED}
        uid = EXECUTOR if host else drivers.get(name, DRIVER)
        inside, passwd = self.folder / "inside", self.folder / "passwd"
        local = self.scratch(host) if host else self.folder / f"local-{name}"
        for folder in (local, self.logs / f"executors-{host}"):
            folder.mkdir(mode=0o700, exist_ok=True)
            os.chown(folder, uid, uid)
        for folder in self.folder.glob(f"events-{name}"):
            os.chown(folder, uid, uid)
        if not inside.exists():
            inside.mkdir()
            # Hadoop wants a name for the user.
            users = range(DAEMON, NEIGHBOUR + 1)
            passwd.write_text("".join(f"u{n}:x:{n}:{n}::/:/bin/sh\n" for n in users))
        # The folder, because a daemon that restarts makes a new socket.
        run = self.socket(host).parent
        run.chmod(0o711)
        steps = [
            ["mount", "-t", "tmpfs", "none", inside],
            ["mkdir", inside / "local", inside / "run"],
            ["mount", "--bind", local, inside / "local"],
            ["mount", "--bind", run, inside / "run"],
            ["mount", "--bind", passwd, "/etc/passwd"],
        ]
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        return [
            *["unshare", "--mount", "sh", "-c", f'{script} && exec "$@"', "sh"],
            *as_user(uid),
            "env",
            f"SPARK_LOCAL_DIRS={inside / 'local'}",
            f"TAGFLOW_SOCKET={inside / 'run' / self.socket(host).name}",
            f"TAGFLOW_MOUNTS={inside / 'local'}={local}",
        ]


def run_as(judge: Judge, uid: int, host: int, *arguments: str | Path) -> str:
    """What `tagflow` says when it fails for this user."""
    socket = judge.bed.folder / "socket"
    socket.unlink(missing_ok=True)
    # The cluster's own directory is closed to other users.
    socket.hardlink_to(judge.bed.socket(host))
    command = [*as_user(uid), judge.bed.tagflow, *arguments, "--socket", socket]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    require(done.returncode, f"user {uid} could run tagflow {arguments}")
    return done.stderr


def separate_users(judge: Judge) -> None:
    """Tagflow carries the job, and gives Spark's users no power over each other."""
    judge.on_tagflow(judge.run(REREAD))
    judge.on_tagflow(judge.run(("wide", 300, 50, 30_000), like=("wide", 4, 4, 30_000)))

    output = next(judge.bed.scratch(1).glob("*/*/blockmgr-*/*/shuffle_*.data"))
    manifest = judge.bed.folder / "manifest.json"
    flow = {"from": 1, "to": 2, "path": str(output)}
    manifest.write_text(json.dumps({"flows": [flow]}))
    said = run_as(judge, NEIGHBOUR, 2, "submit", manifest)
    require("source_forbidden" in said, f"asking for another's map output: {said}")

    def cancel_as_a_task() -> None:
        said = run_as(judge, EXECUTOR, 1, "cancel", judge.app.coflows()[-1])
        require("another application" in said, f"cancelling with no key: {said}")

    judge.on_tagflow(at_gate(judge, cancel_as_a_task))


def unreadable_outputs(judge: Judge) -> None:
    """`tagflow check` notices a daemon that lacks the right to read Spark's closed folders."""
    bed = judge.bed
    config = ["--config", str(bed.config_file(1))]

    def finding() -> str:
        done = subprocess.run(
            [bed.tagflow, "check", *config], capture_output=True, text=True, check=False
        )
        return "\n".join(re.findall(r"(?m)^\w+ +root .*", done.stdout))

    judge.on_tagflow(judge.run(REREAD))
    said = finding()
    require(said.startswith("ok") and "cannot" not in said, f"as packaged: {said}")
    bed.daemon("kill", 1)
    command = [*as_user(DAEMON), str(bed.tagflow), "daemon", *config]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as daemon:
        try:
            pattern = "FAIL .* cannot be read"
            await_true("the check to fail", lambda: re.search(pattern, finding()), 30)
        finally:
            daemon.kill()
    bed.daemon("restart", 1)


def unlisted_user(judge: Judge) -> None:
    judge.undisturbed(judge.run(REREAD))
    said_once(judge, "unauthorized")


def tenants_token(judge: Judge) -> None:
    judge.on_tagflow(judge.run(REREAD))


def unmapped_paths(judge: Judge) -> None:
    """Executors find out at their start that the daemon cannot see their files."""
    fell_back(judge, judge.run(REREAD), "cannot send its files (source_missing")
    require(not judge.app.coflows(), "a stage opened a coflow")
