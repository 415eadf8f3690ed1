"""Ordeals in which a host or an executor only seems to be dead."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import halves, lost, network
from harness.kept import ALWAYS, NEVER
from harness.ordeal import Ordeal, counted, no_task_failed
from harness.outliving import ROWS, no_map_ran_again, start_reducing
from harness.testbed import Testbed, await_true, require


def freeze(bed: Testbed, seconds: float, host: int = lost.HOST) -> None:
    with lost.stopped(lost.processes(bed, host)):
        time.sleep(seconds)


def host_freezes_beside_one_without_daemon(ordeal: Ordeal) -> None:
    """Every map is kept, but an executor that has joined since could not read the copies itself."""
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    bed.crash(4)
    app.await_log("Lost executor")
    with start_reducing(bed, app):
        bed.start_worker(4)
        app.await_log("Registered executor", 5)
        time.sleep(4)
        freeze(bed, 12)
    no_task_failed(no_map_ran_again(app.finish()))


def host_freezes_under_barrier(ordeal: Ordeal) -> None:
    bed, app = ordeal.bed, halves.application(ordeal, ALWAYS)
    gate = halves.new_gate(bed)
    app.start(("barrier", ROWS, str(gate)))
    halves.await_tasks(gate, 3)
    app.await_kept(12)
    freeze(bed, 12)
    (gate / "open").touch()
    counted(app.finish(), ROWS)


def receivers_host_freezes(ordeal: Ordeal) -> None:
    """What a stream's receiver has yet to read from its connection would die with it."""
    settings = ALWAYS | {"spark.streaming.blockInterval": "1s"}
    bed, app = ordeal.bed, halves.application(ordeal, settings, cores=2)
    server = ordeal.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    halves.passed(app.run(("stream", server.getsockname()[1])))
    link, done = ordeal.cleanup.enter_context(server.accept()[0]), threading.Event()

    def feed() -> int:
        sent = 0
        while not done.wait(0.02):
            link.sendall(b"%d\n" % sent)
            sent += 1
        return sent

    def seen() -> int:
        time.sleep(0.2)
        return app.run(("streamed",)).rows

    with ThreadPoolExecutor() as pool:
        sent = pool.submit(feed)
        try:
            await_true("some batches", lambda: seen() > 300)
            address = halves.passed(app.run(("receiver",))).first
            freeze(bed, 18, [host.address for host in bed.hosts].index(address))
        finally:
            done.set()
    require("Lost executor" not in app.log(), "the receiver's executor was given up")
    await_true("every row", lambda: seen() == sent.result())


def executor_pauses_with_daemon_cut_off(ordeal: Ordeal) -> None:
    """An earlier job has found that only the daemon is at fault."""
    bed, app = ordeal.bed, halves.application(ordeal, lost.GIVING_UP)
    network.drop_datagrams(bed.hosts[lost.HOST])
    halves.first_half(app)
    # Until no trial of it is recent.
    time.sleep(12)
    with lost.stopped(list(map(int, bed.executors(lost.HOST)))):
        app.start(("second_half",))
        time.sleep(20)
    counted(app.finish(), ROWS)
    require("Giving up executors" not in app.log(), "the executor was given up")


def frozen_host_is_given_up(ordeal: Ordeal) -> None:
    """The user has asked for that, although the maps are not deterministic."""
    bed, app = ordeal.bed, halves.application(ordeal, {**lost.GIVING_UP, **NEVER})
    halves.first_half(app)
    with lost.stopped(lost.processes(bed, bed.busiest_worker())):
        halves.stopped_for_its_rows(app.run(("second_half",)))
