#!/usr/bin/env python3
"""docs/kubernetes.md: "A pod that stops for good leaves first", and any other keeps its host.

Each pod's hook asks a stand-in for the API server, on this script's own loopback. It is run as in an upgrade, and then with
nodes that are tainted, labelled as stable, deleted and no longer selected, and a StatefulSet that has shrunk. Its first calls then fail.
The flows must outlive those pods. It needs jq and openssl.
"""

import http.server
import json
import ssl
import threading

from rig import finish
from rigs.chart import FIRST, Chart, write
from rigs.field import run

ACCOUNT = "/run/secrets/kubernetes.io/serviceaccount"
NODE, SET = {"metadata": {}, "spec": {}}, {"spec": {"replicas": 4}}
LABELS = {name: {"pool": "spot"} for name in "bcd"}
SELECTOR = {}
OBJECTS = {
    **{
        f"/api/v1/nodes/node-of-transient-{name}": {"metadata": {"labels": labels}}
        for name, labels in LABELS.items()
    },
    "/apis/apps/v1/namespaces/default/daemonsets/t-transient": {
        "spec": {"template": {"spec": {"nodeSelector": SELECTOR}}}
    },
    "/api/v1/nodes/node-of-transient-a": NODE,
    "/apis/apps/v1/namespaces/default/statefulsets/t-stable": SET,
}
OUTAGE = []
GOING = *(f"transient-{name}" for name in "abcd"), "stable-3"


class Api(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if OUTAGE:
            return OUTAGE.pop()(self)
        body = json.dumps(OBJECTS.get(self.path, {})).encode()
        status = 200 if self.path in OBJECTS else 404
        self.send_response(
            status if self.headers["Authorization"] == "Bearer pod" else 401
        )
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


with Chart() as c:
    write(ACCOUNT + "/token", "pod"), write(ACCOUNT + "/namespace", "default")
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
    run(*request.split(), "-keyout", "/run/api.key", "-out", ACCOUNT + "/ca.crt")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(ACCOUNT + "/ca.crt", "/run/api.key")
    server = http.server.HTTPServer(("127.0.0.1", 6443), Api)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    c.install("stable-1", "stable-2", *GOING)
    flows = [c.send(FIRST, pod) for pod in GOING]
    hook = lambda pod: c.exec(pod, "sh", "/run/tagflow-config/stop")
    assert {hook(pod) for pod in GOING} == {""}
    LABELS["b"]["tagflow-stable"] = ""
    del OBJECTS["/api/v1/nodes/node-of-transient-c"]
    NODE["spec"]["taints"] = [
        {"key": "other"},
        {"key": "ToBeDeletedByClusterAutoscaler"},
    ]
    SET["spec"]["replicas"] = 3
    assert hook("stable-2") == ""
    assert set(c.standings(FIRST).values()) == {"active"}
    for pod in GOING:
        if pod == "transient-d":
            SELECTOR["pool"] = "spot"
            assert hook(pod) == ""
            SELECTOR["pool"] = "other"
        OUTAGE += [lambda _: None, lambda it: it.send_error(503)]
        hook(pod)
        c.kill(pod)
    read = lambda url: c.call(FIRST, "GET", url + "/flows/0/0?anywhere=true")[1]
    kept = [read(url) == data for url, data in flows]
finish(all(kept), f"the flows of {GOING} can be read: {kept}")
