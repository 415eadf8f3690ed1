#!/usr/bin/env python3
"""docs/kubernetes.md: a stopping pod "keeps asking the API server whether it will return, and stays a host if that refuses it".

The transient pool has a nodeSelector, which the pod's node fits. The pod is restarted, as in `helm upgrade`. A stand-in for the API
server, on this script's own loopback, refuses the question about the node with 403, as when the ClusterRoleBinding is gone. With --once
it gives one 401 instead. The host must stay. With --control nothing is refused. It needs jq and openssl.
"""

import http.server
import json
import ssl
import sys
import threading

from rig import finish
from rigs.chart import CONTROL, FIRST, Chart, write
from rigs.field import run

ACCOUNT = "/run/secrets/kubernetes.io/serviceaccount"
POD, LABELS = "transient-a", {"pool": "spot"}
REFUSALS = [] if CONTROL else [401] if "--once" in sys.argv else [403] * 100


class Api(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if "/daemonsets/" in self.path:
            answer = {"spec": {"template": {"spec": {"nodeSelector": LABELS}}}}
        elif REFUSALS:
            answer = {"kind": "Status", "metadata": {}, "code": REFUSALS.pop()}
        else:
            answer = {"metadata": {"labels": LABELS}, "spec": {}}
        body = json.dumps(answer).encode()
        self.send_response(answer.get("code", 200))
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


with Chart(transient={"nodeSelector": LABELS}) as c:
    write(ACCOUNT + "/token", "pod"), write(ACCOUNT + "/namespace", "default")
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
    run(*request.split(), "-keyout", "/run/api.key", "-out", ACCOUNT + "/ca.crt")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(ACCOUNT + "/ca.crt", "/run/api.key")
    server = http.server.HTTPServer(("127.0.0.1", 6443), Api)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    c.install(POD)
    host = c.info(POD)["host"]
    c.exec(POD, "sh", "/run/tagflow-config/stop")
    standing = c.standings(FIRST)[host]
finish(standing == "active", f"after the hook the host is {standing}")
