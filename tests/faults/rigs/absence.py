"""Calls that name a sender which is away, made as the manual says: repeated until they are answered."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from addressed import heal
from machines import cut
from rig import new_id
from rigs.field import run

SENDER, RECEIVER, FRONT = 0, 1, 2
SYSTEMS = "ext4", "xfs", "btrfs", "tmpfs"
# Past the first second of a call, and past the 1.5 s for which its admission waits.
AWAY_S = 3
CALLERS = ThreadPoolExecutor(256)


def persist(c, host, url, body, restarts=False, **options):
    """The first answer to a PUT that is not `unbound`.

    If the keepers or the called host are to restart, any 503 or broken connection is repeated too.
    """
    end = time.time() + 120
    while True:
        status, answer = c.call(host, "PUT", url, body, **options)
        is_unbound = status == 503 and answer.get("unbound")
        if not (is_unbound or restarts and status in (0, 503)) or time.time() > end:
            return status, answer
        time.sleep(0.05)


class Call:
    """A submission, or a batch 0 of `url`, made in the background. `then` runs straight after a 200."""

    def __init__(self, c, body, then=lambda: None, url=None, host=FRONT, **options):
        self.url, self.c, self.host = url or "/v1/coflows/" + new_id(), c, host
        target = self.url + "/batches/0" * bool(url)

        def make():
            answer = persist(c, host, target, body, **options)
            if answer[0] == 200:
                then()
            return answer

        self.future = CALLERS.submit(make)

    def end(self, data, receiver=RECEIVER):
        """`ok`, `wrong bytes`, or the code that the call, the coflow or a read ends with."""
        status, answer = self.future.result()
        if status != 200:
            return answer["code"]
        self.c.call(self.host, "POST", self.url + "/seal")
        end = self.c.outcome(self.host, self.url, 30)
        return self.c.check(receiver, self.url, data) if end == "complete" else end


def one_flow(path, **fields):
    return {"flows": [{"from": SENDER, "to": RECEIVER, "path": path, **fields}]}


@contextlib.contextmanager
def away(c, fault, host=SENDER):
    """The host is `paused`, `stopped` or else killed meanwhile."""
    if fault == "paused":
        c.daemons[host].send_signal(signal.SIGSTOP)
        yield
        c.daemons[host].send_signal(signal.SIGCONT)
    else:
        c.stop(host) if fault == "stopped" else c.kill(host)
        yield
        c.start(host)


def signal_sentinel(c, number):
    """The sender's."""
    words = f"sentinel\0--socket\0{c.home(SENDER)}/".encode()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if words in (process / "cmdline").read_bytes():
                os.kill(int(process.name), number)
                return
    raise AssertionError("the sender has no sentinel")


@contextlib.contextmanager
def sender_cut_from(hosts):
    """For a `Site`."""
    cut([SENDER], hosts)
    yield
    heal()


def end_after_pause(c, path, data):
    """Boots the cluster, and submits the file while its sender is paused."""
    c.boot()
    time.sleep(1.5)
    with away(c, "paused"):
        call = Call(c, one_flow(path))
        time.sleep(AWAY_S)
    return call.end(data)


def await_answer(c, call):
    """For a sender that is paused or down. If the call waits for it, it returns until just after the 200.

    So it is away again when this ends, and has sent nothing. Gives the coflow's URL.
    """
    if not wait([call.future], AWAY_S).done:
        sender = c.daemons.get(SENDER)
        with away(c, "paused", RECEIVER):
            sender.send_signal(signal.SIGCONT) if sender else c.start(SENDER)
            wait([call.future])
            sender.send_signal(signal.SIGSTOP) if sender else c.kill(SENDER)
    assert call.future.result()[0] == 200, call.future.result()
    return call.url


def miss(c, fault, make_calls, meanwhile=lambda: None, hindrance=None):
    """The sender is away while the calls are made, and until they are answered or `AWAY_S` have passed.

    A paused receiver, or else the `hindrance`, lets nothing be sent until each call's `then` has run,
    and a sender that was down has then restarted once more. So it is what the call recorded that must show any change.
    """
    with contextlib.ExitStack() as held:
        with away(c, fault):
            calls = make_calls()
            wait([it.future for it in calls], AWAY_S)
            meanwhile()
            held.enter_context(hindrance or away(c, "paused", RECEIVER))
        wait([it.future for it in calls])
        if fault != "paused":
            c.kill(SENDER)
            c.start(SENDER)
    return calls


@contextlib.contextmanager
def mounted(c, systems=SYSTEMS):
    """Each file system is mounted under its name, below the root."""
    for kind in systems:
        point, image = f"{c.root}/{kind}", f"{c.dir}/{kind}.image"
        if kind == "tmpfs":
            run("mount", "--mkdir", "-t", "tmpfs", "none", point)
        else:
            run("truncate", "--size", "1G", image)
            run("mkfs." + kind, "-q", image)
            run("mount", "--mkdir", "-o", "loop", image, point)
    try:
        yield
    finally:
        run("umount", "--lazy", *(f"{c.root}/{kind}" for kind in systems))


def sync(path):
    os.fsync(descriptor := os.open(path, os.O_RDONLY))
    os.close(descriptor)
    return path


def keep_reading(path):
    """Makes this file's disk a busy one, until the script ends."""
    descriptor = os.open(sync(path), os.O_RDONLY)

    def read():
        while True:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.pread(descriptor, 4096, 0)
            time.sleep(0.05)

    threading.Thread(target=read, daemon=True).start()
