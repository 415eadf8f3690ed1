#!/usr/bin/env python3
"""A token and a flow's bytes do not cross the network in the clear, unless the operator has chosen that.

The command and Python read a flow through a relay that records the wire. Then the certificate is renewed."""

import os
import socket
import subprocess
import threading

from tagflow import Client

from rig import BINARY, finish
from rigs.tenants import A, Guarded, tenant

SECRET = b"the flow's own bytes" * 200_000
wire = bytearray()


def openssl(name, files, more=""):
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    words = (
        f"openssl {new} -subj /CN={name} -out {files}.crt -keyout {files}.key {more}"
    )
    subprocess.run(words.split(), check=True, capture_output=True, cwd=c.dir)


def certify(authority):
    """Makes an authority, and has it sign a new key for the listener. Returns its certificate's path."""
    openssl(authority, authority)
    leaf = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    openssl("api", "new", f"-CA {authority}.crt -CAkey {authority}.key {leaf}")
    for kind in "crt", "key":
        os.rename(f"{c.dir}/new.{kind}", f"{c.root}/api.{kind}")
    return f"{c.dir}/{authority}.crt"


def copy(source, sink):
    with source:
        while more := source.recv(1 << 16):
            wire.extend(more)
            sink.sendall(more)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 7401))
        for ends in (near, far.dup()), (far, near.dup()):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def command_reads(authority, address="https://127.0.0.1:7402"):
    words = [BINARY, "read", coflow, "0", "--socket", address, "--token", A]
    env = dict(os.environ, SSL_CERT_FILE=authority, SSL_CERT_DIR="")
    return (
        subprocess.run(words, env=env, check=False, capture_output=True).stdout
        == SECRET
    )


def reload():
    return c.call(0, "POST", "/v1/host/reload")


with Guarded(1) as c:
    os.makedirs(c.root, exist_ok=True)
    first = certify("first")
    api = f"""[api]
listen = "0.0.0.0:7401"
tls_cert_file = "{c.root}/api.crt"
tls_key_file = "{c.root}/api.key"
"""
    owner = tenant("etl", A, roots=[c.root])
    c.boot(lambda _, text: text.replace("[api]\n", api) + owner)
    url = c.submit(0, {"open": True, "independent": True}, token=A)[0]
    coflow = url.rpartition("/")[2]
    assert c.call(0, "PUT", url + "/batches/0/bytes", SECRET, token=A)[0] == 200
    listener = socket.create_server(("127.0.0.1", 7402))
    threading.Thread(target=relay, args=[listener], daemon=True).start()
    os.environ["SSL_CERT_FILE"] = first
    python = Client("https://127.0.0.1:7402", token=A)
    holds = {
        "the command reads": command_reads(first),
        "Python reads": python.read(coflow, 0) == SECRET,
        "the wire hides both": len(wire) > 2 * len(SECRET)
        and SECRET[:20] not in wire
        and A.encode() not in wire,
        "plain HTTP gets nothing": not command_reads(first, "http://127.0.0.1:7401"),
    }
    second = certify("second")
    holds["another authority is not trusted"] = not command_reads(second)
    holds["a reload renews"] = reload()[0] == 204 and command_reads(second)
    key = c.root + "/api.key"
    holds["the key is no source"] = c.fetch(0, 0, key, A) == "source_forbidden"
    os.replace(c.dir + "/first.key", key)
    holds["a wrong key is refused"] = "api.key" in reload()[1]["message"]
    holds["that changes nothing"] = command_reads(second)

    c.stop(0)
    path = c.home(0) + "/tagflow.toml"
    lines = [line for line in open(path) if not line.startswith("tls_")]
    with open(path, "w") as out:
        out.writelines(lines)
    start = [BINARY, "daemon", "--config", path]
    refusal = subprocess.run(start, check=False, capture_output=True, timeout=30).stderr
    holds["no start in the clear"] = b"api.plain" in refusal
finish(all(holds.values()), str(holds))
