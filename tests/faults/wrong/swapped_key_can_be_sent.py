#!/usr/bin/env python3
"""No client can send "the daemon's key, configuration or log".

Host 0's key is a mounted secret under a root, laid out as Kubernetes does: host.key -> ..data/host.key, and ..data -> a directory of that version.
The secret is updated, as for `rekey add`, and the host reloads. A tenant must still be refused the key. With --control it is not updated."""

import os
import shutil
import subprocess
import sys

from rig import BINARY, Cluster, finish

TOKEN = "etl-token-0123456789"
with Cluster(2) as c:
    secret = c.root + "/secret"

    def publish(version):
        os.makedirs(secret + "/" + version)
        shutil.copy(c.home(0) + "/host.key", secret + "/" + version)
        os.symlink(version, secret + "/..data_tmp")
        os.rename(secret + "/..data_tmp", secret + "/..data")

    def edit(host, text):
        if host == 0:
            publish("..v1")
            os.symlink("..data/host.key", secret + "/host.key")
            text = text.replace('"host.key"', '"%s/host.key"' % secret)
        return text + '\n[[tenants]]\nname = "etl"\nroots = ["%s"]\ntoken = "%s"\n' % (
            c.root,
            TOKEN,
        )

    c.boot(edit)
    if "--control" not in sys.argv:
        subprocess.run(
            [BINARY, "rekey", "add", "--dir", c.dir + "/c"],
            check=True,
            capture_output=True,
        )
        publish("..v2")
        shutil.rmtree(secret + "/..v1")
    assert c.call(0, "POST", "/v1/host/reload")[0] == 204
    url, status, body = c.submit(
        1, {"flows": [{"from": 0, "to": 1, "path": secret + "/host.key"}]}, token=TOKEN
    )
    if status == 200:
        status, body = c.call(1, "GET", url + "/flows/0/0", token=TOKEN)
    leaked = body == open(secret + "/host.key", "rb").read()
finish(
    not leaked,
    "a tenant that names the key file gets %s"
    % ("the host's private keys" if leaked else body["code"]),
)
