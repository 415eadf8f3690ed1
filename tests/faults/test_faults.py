"""Runs each script in the folders beside this file. See docs/testing.md."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SECONDS = 900
SCRIPTS = sorted(p for p in HERE.glob("*/*.py") if p.parent.name != "rigs")
SCRIPTS.sort(key=lambda p: "# Takes minutes" not in p.read_text().splitlines())


class Broken(Exception):
    """The script ran to its end, and found its promise broken."""


def case(script):
    lines = script.read_text().splitlines()
    marks = []
    if "# Expected to fail" in lines:
        marks.append(pytest.mark.xfail(reason="a known issue", raises=Broken))
    if "# Needs a quiet machine" in lines:
        marks.append(pytest.mark.quiet)
    if any(line.startswith("# Mechanism: ") for line in lines):
        marks.append(pytest.mark.mechanism)
    return pytest.param(script, id=f"{script.parent.name}/{script.stem}", marks=marks)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("script", [case(p) for p in SCRIPTS])
def test_fault(script):
    env = {**os.environ, "PYTHONPATH": f"{HERE}:{ROOT}/clients/python/src"}
    for mark, name in (("Upgrades from", "OLD"), ("By way of", "MIDDLE")):
        if old := re.search(rf"^# {mark} (\w+)$", script.read_text(), re.MULTILINE):
            built = subprocess.check_output([HERE / "release", old[1]], text=True)
            env[f"TAGFLOW_{name}"] = built.strip()
    with tempfile.TemporaryDirectory() as env["TMPDIR"]:
        command = [HERE / "isolate", script]
        ended = subprocess.run(
            command,
            check=False,
            cwd=ROOT,
            env=env,
            timeout=SECONDS,
            stdout=subprocess.PIPE,
            # Linux shares cores out by session, so a script with many threads starves no other.
            start_new_session=True,
        )
    said = ended.stdout.decode(errors="replace")
    print(said)
    if ended.returncode == 1 and (bug := re.search("^BUG: .*", said, re.MULTILINE)):
        raise Broken(bug[0])
    assert ended.returncode == 0
