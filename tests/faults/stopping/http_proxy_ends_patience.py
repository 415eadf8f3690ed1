#!/usr/bin/env python3
"""Python's calls "resume by themselves" at each restart, and a command "waits up to 60 s". Behind an HTTP proxy neither does.

operating.md advises a proxy in front of the TCP API. While its daemon restarts, a proxy that speaks HTTP answers 502 with a page of its own.
Python and `tagflow wait` wait through one, the daemon is away for 2 s, and then the coflow completes. Both must see that.
Set REAL_PROXY to a binary of nginx to use that. `--control` leaves the proxy out.
"""

import contextlib
import http.client
import http.server
import os
import socket
import subprocess
import sys
import threading
import time

from rig import BINARY, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, TagflowError

TOKEN, ends = "t" * 16, {}
CONFIG = """user root; daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
server { listen 127.0.0.1:%d; location / { proxy_pass http://127.0.0.1:%d; } } }"""


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            link = http.client.HTTPConnection("127.0.0.1", port)
            link.request("GET", self.path, headers=dict(self.headers))
            answer = link.getresponse()
            status, body = answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            status, body = 502, b"<html>Bad Gateway</html>"
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def configure(host, text):
    text = (
        text.replace("[api]", '[api]\nlisten = "127.0.0.1:%d"' % port)
        if host == 1
        else text
    )
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\n' % TOKEN


def wait():
    try:
        ends["python"] = Client(address, token=TOKEN).wait(coflow, timeout=40).state
    except TagflowError as error:
        ends["python"] = "%s (%.40s)" % (type(error).__name__, error)


port, front = free_port(), free_port()
address = "http://127.0.0.1:%d" % (port if "--control" in sys.argv else front)
with Cluster(4) as c, contextlib.ExitStack() as cleanup:
    c.boot(configure)
    if nginx := os.environ.get("REAL_PROXY"):
        path = c.file("../nginx.conf", (CONFIG % (front, port)).encode())
        cleanup.callback(
            subprocess.Popen([nginx, "-e", "stderr", "-p", c.dir, "-c", path]).kill
        )
        time.sleep(1)
    else:
        threading.Thread(
            target=http.server.ThreadingHTTPServer(
                ("127.0.0.1", front), Proxy
            ).serve_forever,
            daemon=True,
        ).start()
    url, status, body = c.submit(0, {"open": True}, token=TOKEN)
    assert status == 200, body
    coflow = url.split("/")[-1]
    command = subprocess.Popen(
        [BINARY, "wait", coflow, "--socket", address, "--token", TOKEN],
        text=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    )
    cleanup.callback(command.kill)
    (waiter := threading.Thread(target=wait, daemon=True)).start()
    time.sleep(7)  # Each has had an answer by now.
    assert waiter.is_alive() and command.poll() is None
    c.daemons[1].terminate()
    c.daemons.pop(1).wait()
    time.sleep(2)
    c.start(1)
    assert (
        c.call(0, "POST", url + "/seal?wait_ms=20000", token=TOKEN)[1]["state"]
        == "complete"
    )
    waiter.join(40)
    said = command.communicate(timeout=40)[1].strip().splitlines()[-1:]
finish(
    ends == {"python": "complete"} and command.returncode == 0,
    "the coflow is complete; Python ends with %s, and the command with %d %s"
    % (ends.get("python"), command.returncode, said),
)
