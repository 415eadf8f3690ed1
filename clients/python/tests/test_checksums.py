"""A read over TCP passes on no flow that was changed on its way."""

import asyncio
import http.server
import itertools
import random
import struct
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import pytest
from tagflow import (
    AsyncClient,
    Client,
    DamagedError,
    Flow,
    FlowRange,
    TagflowError,
    new_id,
)
from tagflow._crc32c import crc32c
from tagflow._items import staying_failed

DATA = random.Random(1).randbytes(3 << 19)
CUT = 1 << 20


def by_definition(data: bytes) -> int:
    state = 0xFFFFFFFF
    for byte in data:
        state ^= byte
        for _ in range(8):
            state = state >> 1 ^ 0x82F63B78 * (state & 1)
    return state ^ 0xFFFFFFFF


def test_the_checksum_is_crc32c() -> None:
    assert crc32c(b"123456789") == 0xE3069283
    for size in [*range(200), 4_099, 300_001]:
        data, third = DATA[:size], size // 3
        assert crc32c(data) == by_definition(data)
        assert crc32c(data) == crc32c(data[third:], crc32c(data[:third]))


@contextmanager
def answering(*answers: tuple) -> Iterator[Client]:
    """Each answer is the length that a read is promised, the body that it gets, and any more headers."""
    left = list(answers)

    class Daemon(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_read = "/flows/" in self.path or self.command == "POST"
            length, body, *headers = left.pop(0) if is_read else (2, b"{}")
            self.send_response(200)
            self.send_header("Content-Length", str(length))
            self.send_header("Tagflow-Crc32c", str(crc32c(DATA)))
            self.send_header("Tagflow-Lease", "none")
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    with http.server.HTTPServer(("127.0.0.1", 0), Daemon) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield Client(f"http://127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()


def flipped(data: bytes, place: int) -> bytes:
    return data[:place] + bytes([data[place] ^ 1]) + data[place + 1 :]


def resumed(data: bytes) -> bytes:
    with answering((len(data), data[:CUT]), (len(data) - CUT, data[CUT:])) as client:
        return client.read(new_id(), 0)


def test_both_parts_of_a_resumed_read_are_checked() -> None:
    assert resumed(DATA) == DATA
    for place in 0, CUT:
        with pytest.raises(DamagedError):
            resumed(flipped(DATA, place))


def test_a_flow_does_not_pass_for_an_empty_one() -> None:
    with answering((0, b"")) as client, pytest.raises(DamagedError):
        client.read(new_id(), 0)


def test_many_flows_are_checked_with_their_names() -> None:
    def read(frame: bytes) -> list[bytes]:
        with answering((len(frame), frame)) as client:
            return list(client.read_many(new_id(), FlowRange(0)))

    frame = struct.pack(">IIQI", 0, 0, 5, crc32c(b"bytes")) + b"bytes"
    assert read(frame) == [b"bytes"]
    for place in 3, 7, 15, 16, 24:
        with pytest.raises(DamagedError):
            read(flipped(frame, place))


def frames(*indexes: int) -> bytes:
    head = struct.Struct(">IIQI")
    return b"".join(head.pack(0, it, 1, crc32c(b"x")) + b"x" for it in indexes)


def test_a_byte_after_the_last_frame_is_damage() -> None:
    body = frames(0) + b"!"
    with answering((len(body), body)) as client, pytest.raises(DamagedError):
        next(client.read_many(new_id(), FlowRange(0)))
    for count in "0", "1", "?":
        answer = len(body), body, ("Tagflow-Frames", count)
        with answering(answer) as client, pytest.raises(DamagedError):
            next(client.read_partitions(new_id(), 0))


@pytest.mark.parametrize(
    "due, left, whole", [(3, 2, True), (3, 1, False), (2, 2, False)]
)
def test_partitions_resume_only_with_the_frames_that_were_left(
    due, left, whole
) -> None:
    rest = frames(*range(3 - left, 3))
    broken = len(frames(0, 1, 2)), frames(0), ("Tagflow-Frames", due)
    with answering(broken, (len(rest), rest, ("Tagflow-Frames", left))) as client:
        pieces = client.read_partitions(new_id(), 0)
        if whole:
            assert list(pieces) == [b"x"] * 3
        else:
            with pytest.raises(DamagedError, match="other senders"):
                list(pieces)


def test_a_read_that_has_raised_never_ends_as_if_whole() -> None:
    body = frames(0, 7)
    with answering((len(body), body)) as client:
        flows = client.read_many(new_id(), FlowRange(0, 2))
        assert next(flows) == b"x"
        with pytest.raises(DamagedError):
            next(flows)
        for _ in range(2):
            with pytest.raises(TagflowError, match="DamagedError has cut"):
                list(flows)


def test_nor_does_one_that_a_signal_has_interrupted_at_any_call() -> None:
    """Python runs a signal's handler as a function begins, and after a built-in one."""

    def interrupt(frame, event, _):
        nonlocal left
        if event in ("call", "c_return") and frame is not here:
            left -= 1
            if left == 0:
                raise KeyboardInterrupt

    here = sys._getframe()
    for moment in itertools.count(1):
        items, got, left = staying_failed(lambda: (yield from "ab"))(), [], moment
        with suppress(KeyboardInterrupt):
            sys.setprofile(interrupt)
            got.append(next(items))
            sys.setprofile(None)
        with suppress(TagflowError):
            assert got + list(items) == ["a", "b"]
        if left > 0:
            break
    assert moment > 2


def test_nor_does_one_that_was_cancelled(cluster) -> None:
    async def read(client: AsyncClient, coflow: str) -> None:
        flows = client.read_many(coflow, FlowRange(0))
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(flows), 0.2)
        with pytest.raises(TagflowError, match="CancelledError has cut"):
            await anext(flows, None)

    client = cluster.client(0)
    late = Flow(0, 0, cluster.root / "never", late=True)
    coflow = client.submit(client.new_id(), [late]).id
    asyncio.run(read(AsyncClient(client), coflow))
    client.release(coflow)
