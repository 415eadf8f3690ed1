"""The HTTP calls of docs/api.md. Every try is recorded, answered or not."""

import http.client
import json
import random
import socket
import struct
import time
import uuid
from dataclasses import replace
from pathlib import Path

from .record import Call, Json, Recorder
from .sources import digest

ROUTES = {
    "issue": "POST /v1/ids",
    "submit": "PUT /v1/coflows/{id}",
    "add": "PUT /v1/coflows/{id}/batches/{batch}",
    "withdraw": "DELETE /v1/coflows/{id}/batches/{batch}",
    "keep_files": "PUT /v1/coflows/{id}/batches/{batch}/files",
    "keep_bytes": "PUT /v1/coflows/{id}/batches/{batch}/bytes",
    "follow": "GET /v1/coflows/{id}/batches?wait_ms=1000",
    "reroute": "PUT /v1/coflows/{id}/reroutes/{batch}",
    "watch": "GET /v1/coflows/{id}?wait_ms=300&until=trouble",
    "flows": "GET /v1/coflows/{id}/flows",
    "seal": "POST /v1/coflows/{id}/seal",
    "status": "GET /v1/coflows/{id}",
    "wait": "GET /v1/coflows/{id}?wait_ms=2000",
    "long_wait": "GET /v1/coflows/{id}?wait_ms=20000",
    "cancel": "POST /v1/coflows/{id}/cancel",
    "release": "DELETE /v1/coflows/{id}",
    "hold": "PUT /v1/coflows/{id}/holds/{batch}",
    "unhold": "DELETE /v1/coflows/{id}/holds/{batch}",
    "ready": "POST /v1/coflows/{id}/ready",
    "read": "GET /v1/coflows/{id}/flows/{batch}/{index}?offset={offset}",
    "read_many": "POST /v1/coflows/{id}/read",
    "partitions": "POST /v1/coflows/{id}/partitions",
    "membership": "GET /v1/membership",
    "host": "GET /v1/host?queue=100",
    "move": "PUT /v1/host/drain?move=true",
    "stay": "DELETE /v1/host/drain",
    "health": "GET /healthz",
}
FRAMED = "read_many", "partitions"
UNREADABLE = 2**64 - 1


def new_id() -> str:
    bits = int(time.time() * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64
    return str(uuid.UUID(int=bits | 2 << 62 | random.getrandbits(62)))


class Client:
    def __init__(self, apis: list[str], recorder: Recorder, token: str = "") -> None:
        """`apis` holds each host's socket path or HOST:PORT, or NEW,OLD if it will be replaced."""
        self.apis, self.recorder, self.token = apis, recorder, token
        self.hosts = list(range(len(apis)))
        # The hosts that have left. A call that must stay at one is given up.
        self.gone: set[int] = set()
        self.give_up = float("inf")
        # The token of the tenant with a quota, if there is one, and the coflows that are called with it.
        self.rationed_token = ""
        self.rationed: set[str] = set()

    def once(self, call: Call, timeout: float = 25.0) -> Call:
        call = replace(call, start=time.time(), got=[], crcs=[])
        connection = http.client.HTTPConnection("localhost")
        try:
            connection.sock = self._connect(self.apis[call.host], timeout)
            self._exchange(connection, call)
        except (OSError, http.client.HTTPException):
            call.broken = True
        finally:
            connection.close()
        call.end = time.time()
        self.recorder.write("call", call)
        return call

    def settle(self, call: Call, roam: bool = True) -> Call:
        """Repeats a call until it is answered. An impatient first try leaves its effect in doubt."""
        timeout = random.choice([0.002, 0.02]) if random.random() < 0.08 else 4.0
        while True:
            result = self.once(call, timeout)
            is_stranded = call.host in self.gone and not roam
            if result.settled or is_stranded or time.time() > self.give_up:
                return result
            time.sleep(random.uniform(0, 0.3))
            timeout = random.choice([4.0, 4.0, 25.0])
            if roam:
                call = replace(call, host=random.choice(self.hosts))

    def ask(
        self, op: str, coflow: str, request: Json | None = None, batch: int = 0
    ) -> Call:
        return self.settle(
            Call(op, random.choice(self.hosts), coflow, batch, request or {})
        )

    def issue(self) -> str:
        """An ID from a daemon. Releases before 0.3.0 issue none."""
        return str(self.ask("issue", "").answer.get("id") or new_id())

    @staticmethod
    def _connect(api: str, timeout: float) -> socket.socket:
        if "," in api:
            successor, _, predecessor = api.partition(",")
            try:
                return Client._connect(successor, timeout)
            except ConnectionRefusedError:
                return Client._connect(predecessor, timeout)
        if not api.startswith("/"):
            name, _, port = api.rpartition(":")
            return socket.create_connection((name, int(port)), timeout)
        unix = socket.socket(socket.AF_UNIX)
        unix.settimeout(timeout)
        unix.connect(api)
        return unix

    def _exchange(self, connection: http.client.HTTPConnection, call: Call) -> None:
        method, path = ROUTES[call.op].split()
        headers = {"Content-Type": "application/json"}
        if call.id:
            whose = "another" if call.stranger else "owner"
            headers["Tagflow-Key"] = f"{whose}-{call.id}"
        if token := self.rationed_token if call.id in self.rationed else self.token:
            headers["Authorization"] = f"Bearer {token}"
        body = None
        if call.op == "keep_bytes":
            body = Path(call.request["paths"][0]).read_bytes()
        elif call.op in ("submit", "add", "reroute", "keep_files", *FRAMED):
            body = json.dumps(call.request).encode()
        place = call.request if call.op == "read" else {}
        for name in ("crc32c", "digest"):
            if name in place:
                path += f"&{name}={place[name]}"
        if call.wait_ms:
            path += f"?wait_ms={call.wait_ms}"
        for name, value in call.query.items():
            path += f"{'&' if '?' in path else '?'}{name}={json.dumps(value)}"
        connection.request(
            method, path.format(id=call.id, batch=call.batch, **place), body, headers
        )
        response = connection.getresponse()
        time.sleep(call.stall)
        if response.status == 200 and call.op in FRAMED:
            call.http = 200
            self._frames(response, call)
            return
        data = response.read()
        call.http = response.status
        if response.status == 200 and call.op == "read":
            call.got.append([call.batch, place["index"], len(data), digest(data)])
            call.crcs.append(int(response.getheader("Tagflow-Crc32c", "-1")))
            call.version = response.getheader("Tagflow-Digest", "")
        elif data and call.op != "health":
            call.answer = json.loads(data)

    @staticmethod
    def _frames(response: http.client.HTTPResponse, call: Call) -> None:
        size = 20 if call.request.get("checksums") else 16
        while header := response.read(size):
            if len(header) < size:
                raise http.client.IncompleteRead(header)
            batch, index, length = struct.unpack_from(">IIQ", header)
            if length == UNREADABLE:
                call.answer = json.loads(response.read()) | {"flow": [batch, index]}
                return
            data = response.read(length)
            if len(data) < length:
                raise http.client.IncompleteRead(data)
            if crc := header[16:]:
                call.crcs.append(int.from_bytes(crc))
            call.got.append([batch, index, length, digest(data)])
        due = int(response.getheader("Tagflow-Frames", len(call.asked)))
        call.broken = len(call.got) < due
