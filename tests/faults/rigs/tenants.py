"""Tenants, keys and reloads for the scripts of `guards`."""

import http.client
import json
import socket
import sys

from pool import Pool

CONTROL = "--control" in sys.argv
A, B = "a" * 20, "b" * 20


def tenant(name, token, **more):
    rest = "".join(f"{key} = {json.dumps(value)}\n" for key, value in more.items())
    return f'\n[[tenants]]\nname = "{name}"\ntoken = "{token}"\n{rest}'


def with_tenants(host, text):
    return text + tenant("a", A) + tenant("b", B)


def code(answer):
    status, body = answer
    return body.get("code", status) if isinstance(body, dict) else status


class Guarded(Pool):
    def reload(self, host, old, new):
        path = self.home(host) + "/tagflow.toml"
        text = open(path).read()
        assert old in text
        with open(path, "w") as out:
            out.write(text.replace(old, new))
        answer = self.call(host, "POST", "/v1/host/reload")
        assert answer[0] == 204, answer

    def request(self, host, method, path, body=None, token=None, timeout=60, key=None):
        link = http.client.HTTPConnection("localhost")
        link.sock = socket.socket(socket.AF_UNIX)
        link.sock.settimeout(timeout)
        link.sock.connect(self.home(host) + "/api.sock")
        headers = {"Authorization": "Bearer " + token} if token else {}
        if key is not None:
            headers["Tagflow-Key"] = key
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        link.request(method, path, body, headers)
        return link.getresponse()

    def fetch(self, host, number, path, token):
        """Has host `number` send a file to itself. Gives its bytes, or an error's code."""
        flows = [
            {
                "from": number,
                "to": number,
                **(path if isinstance(path, dict) else {"path": path}),
            }
        ]
        url, status, body = self.submit(host, {"flows": flows}, token=token)
        if status == 200:
            status, body = self.call(
                host, "GET", url + "/flows/0/0", token=token, timeout=15
            )
        return body if status == 200 else body["code"]
