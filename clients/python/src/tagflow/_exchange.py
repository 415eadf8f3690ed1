"""A whole shuffle, from the maps' pieces to the reducers' partitions."""

import concurrent.futures
import copy
import itertools
import math
import operator
import pathlib
import secrets
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from typing import TYPE_CHECKING, Any, NamedTuple

from . import _lost, _trial
from ._client import Client
from ._deadline import Deadline
from ._errors import (
    CoflowFailedError,
    MapsLostError,
    NoDaemonError,
    TagflowError,
    UnreachableError,
)
from ._files import MapFiles, Pieces, within
from ._lookout import Lookout
from ._read import B
from ._refetch import refetching
from ._refusals import (
    BadManifestError,
    ConflictError,
    DrainingError,
    NotFoundError,
    SealedError,
    SourceForbiddenError,
)
from ._spool import Spool
from ._types import (
    Estimate,
    FlowRange,
    Path,
    Problem,
    Receiver,
    Sender,
    Shuffle,
    Status,
)

if TYPE_CHECKING:
    from typing import Self

    import pyarrow as pa  # type: ignore[import-untyped]

# How long a shuffle outlasts its owner's process, and then its last reader.
_LEASE_MS = 600_000
# How often the owner looks for lost hosts while maps run.
_LOOK_SECONDS = 1.0
# Between two looks at a trouble that has not passed.
_PAUSE_SECONDS = 0.1
# How long a status can still show a parked map that has been written again.
_STALE_SECONDS = 3.0
# Under `run`, how long a map waits for its own daemon, and how long the owner waits for any map that has one.
_ABSENCE_SECONDS = 3.0
_OUTAGE_SECONDS = 90.0
# The daemon's limit for one read.
_MOST_FLOWS_READ = 1 << 20


class Written(NamedTuple):
    """A map that is in the shuffle. `host` is None if an earlier attempt stands."""

    map: int
    host: int | None


class Exchange:
    """A shuffle: each of `maps` tasks writes a piece for each of `partitions` readers.

    Threads may share it, and a pickled copy works in any process on a host of the cluster.
    Partition p goes to `hosts[p % len(hosts)]`, by default of all the available hosts. The maps'
    files go in `directory`, by default their host's first root. Processes that give the
    same `coflow` and settings open the same shuffle. The rest is as for `Client.open`.

    Map m is batch m of one coflow, and its piece for partition p is flow p. No piece is read
    before the verdict, so all readers get the same attempt at each map.
    """

    def __init__(
        self,
        maps: int,
        partitions: int,
        *,
        hosts: Sequence[int] | None = None,
        copies: int = 1,
        client: Client | None = None,
        directory: Path | None = None,
        coflow: str | None = None,
        estimate: Estimate | None = None,
        label: str | None = None,
        priority: int | None = None,
        timeout: float = math.inf,
    ) -> None:
        self.maps, self.partitions = operator.index(maps), operator.index(partitions)
        if maps < 0 or partitions < 1 or (hosts is not None and not len(hosts)):
            raise ValueError("a shuffle needs a partition, a host, and 0 or more maps")
        self._client = client = client or Client()
        self._directory = pathlib.Path(directory).absolute() if directory else None
        self._spool: Spool | None = None
        self._schema: pa.Schema | None = None
        self._parked_at: dict[int, _lost.Parking] = {}
        self._is_counted = False
        self._held = ExitStack()
        deadline = Deadline(timeout)
        if hosts is None:
            # With none available, the daemon's refusal says why.
            found = client.hosts(available=True, timeout=deadline.left)
            hosts = sorted(found or client.hosts(timeout=deadline.left))
        #: The host of each partition, where it is quickest to read.
        self.hosts = [operator.index(hosts[p % len(hosts)]) for p in range(partitions)]
        self.coflow = str(uuid.UUID(coflow or client.new_id(timeout=deadline.left)))
        client.open(
            self.coflow,
            estimate=estimate,
            label=label,
            lease_ms=_LEASE_MS,
            priority=priority,
            copies=copies,
            timeout=deadline.left,
        )
        client._hold(self.coflow, self._held, deadline.left)
        self._lookout = Lookout()
        if coflow is None:
            self._lookout.start(client, self.coflow, self._mend_unasked)

    def __enter__(self) -> "Self":
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        # The lease ends a shuffle that cannot be released, so the first error is the one to raise.
        with suppress(TagflowError) if failure else ExitStack():
            self.release()

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_spool": None, "_schema": None, "_held": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _held=ExitStack())
        self._client = self._client._for_this_process()

    def via(self, client: Client) -> "Self":
        """The same shuffle, written and read through another daemon."""
        twin = copy.copy(self)
        twin._client = client
        return twin

    def run(
        self,
        task: Callable[[int], Pieces],
        executor: concurrent.futures.Executor | None = None,
        *,
        attempts: int = 3,
        timeout: float = math.inf,
    ) -> Status:
        """Writes `task(m)` for each map m, on the executor or in threads, and finishes the shuffle.

        A task that raises gets `attempts` tries in all. One whose host is lost is run again.
        """
        if executor is None:
            threads = concurrent.futures.ThreadPoolExecutor()
            try:
                return self.run(task, threads, attempts=attempts, timeout=timeout)
            finally:
                threads.shutdown(wait=False)
        deadline, look = Deadline(timeout), Deadline(_LOOK_SECONDS)
        due, failures = list(range(self.maps)), Counter[int]()
        running: dict[concurrent.futures.Future[Written | TagflowError], int] = {}
        outage: Deadline | None = None
        senders: dict[int, int | None] = {}
        with self._lookout.relieved(), _cancelling(running):
            while deadline.left:
                for number in due:
                    senders.pop(number, None)
                    running[
                        executor.submit(
                            _attempt, self, task, number, secrets.randbits(64)
                        )
                    ] = number
                due = []
                done, _ = concurrent.futures.wait(
                    running, deadline.cap(look.left), concurrent.futures.FIRST_EXCEPTION
                )
                for future in done:
                    number = running.pop(future)
                    if (error := future.exception()) is not None:
                        failures[number] += 1
                        if failures[number] >= attempts:
                            raise error
                    elif isinstance(result := future.result(), Written):
                        senders[number], outage = result.host, None
                        continue
                    elif not (outage := outage or Deadline(_OUTAGE_SECONDS)).left:
                        raise result
                    due.append(number)
                if not (running or due):
                    try:
                        return self.finish(senders.items(), timeout=deadline.left)
                    except MapsLostError as lost:
                        due = lost.maps
                elif not look.left:
                    status = self._unless_failed(deadline)
                    due += self._mend(status, senders, deadline)
                    look.renew()
            raise TimeoutError(f"the maps were not all written after {timeout} s")

    def write(self, map: int, pieces: Pieces, *, timeout: float = math.inf) -> Written:
        """Starts to send one map's pieces, from files on this host.

        It is safe to repeat, anywhere and with other rows. The first attempt stands, unless a host is lost.
        """
        deadline, hosts = Deadline(timeout), list(self.hosts)
        files = self._save(map, pieces, deadline)
        written = self._send(files, deadline)
        # Otherwise the earlier attempt could be this very one, as it was first added.
        if written.host is None and hosts == self.hosts:
            files.delete()
        return written

    def finish(
        self,
        written: Iterable[tuple[int, int | None]] = (),
        *,
        timeout: float = math.inf,
    ) -> Status:
        """Once every map is written, waits until every piece is saved. It replaces receivers that are lost.

        It raises `MapsLostError` for the maps of a lost sender. Without what `write` returned,
        it must name every map that has not arrived.
        """
        with self._lookout.relieved():
            senders = dict.fromkeys(range(self.maps)) | dict(written)
            return self._finish(senders, Deadline(timeout))

    def _finish(self, senders: Mapping[int, int | None], deadline: Deadline) -> Status:
        status = self._unless_failed(deadline)
        if (found := status.flows // self.partitions) != self.maps:
            raise ValueError(f"{found} of the shuffle's {self.maps} maps are written")
        stale = Deadline(_STALE_SECONDS)
        while status.state != "complete":
            if maps := self._mend(status, senders, deadline):
                raise MapsLostError(maps)
            if not _lost.parking_hosts(status):
                stale.renew()
            elif not stale.left:
                stocks = self._client.inventory(self.coflow, timeout=deadline.left)
                missing = {flows.batch for it in stocks for flows in it.missing}
                raise MapsLostError(sorted(missing or self._parked_at or senders))
            if _trial.silent_hosts(status) or (
                status.state == "open" and not self._receivers_answer(deadline)
            ):
                # A seal now could complete on a dead receiver's word, and no map can be run again after that.
                time.sleep(_PAUSE_SECONDS)
                status = self._unless_failed(deadline)
            elif status.state == "open":
                status = self._client.seal(self.coflow, timeout=deadline.left)
            else:
                status = self._unless_failed(deadline, wait=_LOOK_SECONDS / 2)
        return status

    def read(self, partition: int, *, timeout: float = math.inf) -> list[bytearray]:
        """Each map's piece for that partition, once the shuffle is finished. Any host may read it."""
        return self._read(partition, bytearray, timeout)

    def read_table(self, partition: int, *, timeout: float = math.inf) -> "pa.Table":
        """The same for pieces that are Arrow tables, as one table in the order of the maps.

        It raises `ValueError` if the pieces' columns cannot be joined without changing a value.
        A partition with no piece has the columns of the shuffle's first table.
        """
        from . import _columns, _ipc

        deadline = Deadline(timeout)
        pieces = self._read(partition, _ipc.allocate, timeout)
        table = _columns.concat(_ipc.decode(pieces))
        if table.num_columns or len(table):
            return table
        if self._schema is None:
            self._schema = self._find_schema(deadline)
        return _ipc.empty(self._schema)

    def _find_schema(self, deadline: Deadline) -> "pa.Schema":
        """It reads map by map, since most maps have some piece, and most partitions may have none."""
        from . import _ipc

        client, coflow = self._client, self.coflow
        has_bytes = client.wait(coflow, timeout=deadline.left).bytes != 0
        maps = range(self.maps if has_bytes else 0)
        step, count = _MOST_FLOWS_READ, self.partitions
        pieces = (
            piece
            for number, first in itertools.product(maps, range(0, count, step))
            for flows in [FlowRange(first, min(step, count - first), batch=number)]
            for piece in client._each_into(
                coflow, [flows], _ipc.allocate, True, deadline.left
            )
        )
        with refetching(client, coflow, None, self.maps, deadline), closing(pieces):
            return _ipc.first_schema(pieces)

    def release(self, *, timeout: float = math.inf) -> None:
        """Ends the shuffle for every process, and frees its bytes and its files."""
        deadline = Deadline(timeout)
        self._lookout.stop()
        with self._held:
            self._client.release(self.coflow, timeout=deadline.left)
        # A host with no root has no files.
        with suppress(SourceForbiddenError):
            self._find_spool(deadline).delete(self.coflow)

    def _find_spool(self, deadline: Deadline) -> Spool:
        self._spool = self._spool or Spool(self._client, self._directory, deadline.left)
        return self._spool

    def _save(self, map: int, pieces: Pieces, deadline: Deadline) -> MapFiles:
        map = within(map, self.maps, "map")
        directory = self._find_spool(deadline).directory(self.coflow)
        return MapFiles(directory, map, pieces, self.partitions)

    def _send(self, files: MapFiles, deadline: Deadline) -> Written:
        """A call that raises may still take effect, and then the files are needed."""
        spool, sizes = self._find_spool(deadline), files.sizes
        # Each attempt has synced files of its own.
        sender = Sender(
            spool.host, files.data, index=files.index, bytes=sum(sizes), final=True
        )
        try:
            self._add(files.map, sender, sizes, deadline)
        except (ConflictError, SealedError):
            parked_at = self._parked_at.get(files.map)
            host = _lost.take_over(
                self._client, self.coflow, spool, files, parked_at, deadline
            )
            return Written(files.map, host)
        return Written(files.map, spool.host)

    def _receivers_answer(self, deadline: Deadline) -> bool:
        """A status shows a death only a second later. An inventory can be long, so it is the second choice."""
        client = self._client
        answer = _trial.ask(client, self.coflow, set(self.hosts), 0, deadline)
        if isinstance(answer, Status) and not _trial.silent_hosts(answer):
            return True
        stocks = client.inventory(self.coflow, timeout=deadline.left)
        return all(it.answered for it in stocks)

    def _mend_unasked(self, status: Status) -> None:
        """`finish` finds the maps that this has parked."""
        self._mend(status, dict.fromkeys(range(self.maps)), Deadline())

    def _mend(
        self, status: Status, senders: Mapping[int, int | None], deadline: Deadline
    ) -> list[int]:
        def park(places: list[tuple[int, int]]) -> None:
            client, coflow = self._client, self.coflow
            # Another thread may be pickling the old one.
            parked = dict(self._parked_at)
            rest = set(places)
            if fresh := [it for it in places if it[0] not in parked]:
                host = _lost.park(client, coflow, self._find_spool, fresh, deadline)
                if host is not None:
                    parked |= dict.fromkeys(dict(fresh), _lost.Parking(host))
                    rest -= set(fresh)
            for map, lost in sorted(rest):
                place = _lost.park_elsewhere(
                    client, coflow, map, lost, self._held, deadline
                )
                if place:
                    parked[map] = place
            self._parked_at = parked

        return _lost.mend(self._client, status, senders, self.hosts, park, deadline)

    def _add(
        self, map: int, sender: Sender, sizes: list[int], deadline: Deadline
    ) -> None:
        """Gives the partitions of hosts that have left the cluster, or may refuse them for a drain, to the others."""
        client, spool = self._client, self._find_spool(deadline)
        while True:
            hosts = list(self.hosts)
            named = {*hosts, sender.host}
            here, began = sender.host, time.monotonic()
            unfit = _trial.unfit_strangers(client, self.coflow, spool, named, deadline)
            if here in unfit:
                message = f"host {here} is draining, so write the map on another"
                raise DrainingError(Problem(DrainingError.code, message, here))
            if (able := named - unfit) == named:
                receivers = [Receiver(*it) for it in zip(hosts, sizes, strict=True)]
                batch = [Shuffle([sender], receivers)]
                try:
                    client.add(self.coflow, map, shuffles=batch, timeout=deadline.left)
                    return _trial.note_batch(self.coflow, named, began)
                except BadManifestError:
                    able = client.hosts(timeout=deadline.left).keys() | {sender.host}
                    if able >= named:
                        raise
            rest = itertools.cycle(sorted(able & set(hosts)) or [sender.host])
            self.hosts[:] = [it if it in able else next(rest) for it in hosts]

    def _read(
        self, partition: int, allocate: Callable[[int], B], timeout: float
    ) -> list[B]:
        partition = within(partition, self.partitions, "partition")
        flows = [FlowRange(partition, batch=number) for number in range(self.maps)]
        client, deadline = self._client, Deadline(timeout)
        with refetching(client, self.coflow, partition, self.maps, deadline) as status:
            self._check_counts(status, deadline)
            return client.read_many_into(
                self.coflow,
                *flows,
                allocate=allocate,
                anywhere=True,
                timeout=deadline.left,
            )

    def _check_counts(self, verdict: Status, deadline: Deadline) -> None:
        """With the right product, too many maps fail the read itself, and too few leave a next one."""
        if self._is_counted:
            return
        found = f"{verdict.flows} pieces"
        if verdict.flows == self.maps * self.partitions:
            client, left = self._client, deadline.left
            try:
                client.read(
                    self.coflow, 0, batch=self.maps, anywhere=True, timeout=left
                )
            except NotFoundError:
                self._is_counted = True
                return
            found = "more maps"
        raise ValueError(
            f"the shuffle has {found}, and was opened here with "
            f"{self.maps} maps and {self.partitions} partitions"
        )

    def _unless_failed(self, deadline: Deadline, wait: float = 0.0) -> Status:
        status = self._client.status(self.coflow, wait=wait, timeout=deadline.left)
        if status.state == "failed":
            raise CoflowFailedError(status)
        return status


@contextmanager
def _cancelling(futures: Iterable[concurrent.futures.Future[Any]]) -> Iterator[None]:
    try:
        yield
    finally:
        for future in futures:
            future.cancel()


def _attempt(
    shuffle: Exchange, task: Callable[[int], Pieces], number: int, _nonce: int
) -> Written | TagflowError:
    """It returns the error that is its host's fault, and raises the task's.

    The nonce keeps an executor that remembers results, as Dask's does, from giving an earlier attempt's.
    """
    pieces = task(number)
    try:
        return shuffle.via(shuffle._client._giving_up(_ABSENCE_SECONDS)).write(
            number, pieces
        )
    except NoDaemonError:
        raise
    except (UnreachableError, DrainingError) as error:
        # A worker that failed at once would take every map.
        time.sleep(_LOOK_SECONDS)
        return error
