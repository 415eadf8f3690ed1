#!/usr/bin/env python3
"""Under gevent, a daemon's restart ends a call at once, with a bare OSError.

Promise (clients/python/README.md): calls and reads resume for 30 s at each restart, and then raise UnreachableError.
Steps: a process with gevent's sockets (as in Gunicorn or Celery) reads a finished Exchange while its daemon is away for 2 s.
Expected: the pieces. Came: ConnectionRefusedError, which is no TagflowError.

A small library stands in for gevent, unless --gevent is given. --control uses plain sockets.
"""

import subprocess
import sys
import time

from rig import Cluster, finish

GREEN = b"""
import socket
class Socket(socket.socket):
    def connect(self, address):
        super().connect(address)
socket.socket = Socket
"""
PATCH = "import green"
if "--gevent" in sys.argv:
    PATCH = "from gevent import monkey; monkey.patch_all()"
APP = f"""
import sys
sys.path.append(sys.argv[2])
{"" if "--control" in sys.argv else PATCH}
import tagflow
shuffle = tagflow.Exchange(1, 1, client=tagflow.Client(sys.argv[1]))
shuffle.finish([shuffle.write(0, [b"rows"])])
print(flush=True)
input()
try:
    print(bytes(shuffle.read(0)[0]))
except Exception as error:
    print(repr(error))
"""

with Cluster(3) as c:
    c.boot()
    c.file("green.py", GREEN)
    words = [sys.executable, "-W", "ignore", "-c", APP, c.home(0) + "/api.sock", c.root]
    app = subprocess.Popen(
        words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert app.stdout.readline()
    c.kill(0)
    print(file=app.stdin, flush=True)
    time.sleep(2)
    c.start(0)
    got = app.communicate(timeout=60)[0].strip()
finish(got == "b'rows'", f"a read across a restart of 2 s gives {got}")
