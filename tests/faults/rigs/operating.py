"""An operator's commands, on the project's rig."""

import re
import subprocess
import time

import rig
from pool import Pool, until


class Site(Pool):
    def run(self, host, *words, seconds=60):
        """The command's exit status, or `None` if it took too long, and its output."""
        line = [rig.BINARY, *map(str, words), "--socket", self.home(host) + "/api.sock"]
        try:
            done = subprocess.run(
                line, check=False, capture_output=True, text=True, timeout=seconds
            )
        except subprocess.TimeoutExpired as late:
            return None, (late.stdout or b"").decode()
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, host, *words, **options):
        status, output = self.run(host, *words, **options)
        assert status == 0, (host, words, status, output)
        return output

    def info(self, host):
        return self.call(host, "GET", "/v1/host")[1]

    def settles(self, seconds=30):
        time.sleep(0.3)
        left = lambda: {self.info(it).get("handovers_left") for it in self.daemons}
        return until(lambda: left() == {0}, seconds)

    def edit(self, host, change):
        path = self.home(host) + "/tagflow.toml"
        text = change(open(path).read())
        with open(path, "w") as out:
            out.write(text)

    def set_limits(self, host, **values):
        def change(text):
            for key, value in values.items():
                text = re.sub(rf"(?m)^{key} = .*\n", "", text)
                text = text.replace("[limits]\n", f"[limits]\n{key} = {value}\n")
            return text

        self.edit(host, change)

    def rekey(self, step, *more):
        """One step of `tagflow rekey`, reloaded on every running host."""
        line = [rig.BINARY, "rekey", step, "--dir", self.dir + "/c", *more]
        subprocess.run(line, check=True, capture_output=True)
        for host in self.daemons:
            self.must(host, "reload")

    def doctor(self, host, *more):
        line = [
            rig.BINARY,
            "check",
            "--config",
            self.home(host) + "/tagflow.toml",
            *more,
        ]
        done = subprocess.run(line, check=False, capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    def log(self, host):
        return open(self.home(host) + "/log").read()


def sh(line):
    subprocess.run(line, shell=True, check=True)
