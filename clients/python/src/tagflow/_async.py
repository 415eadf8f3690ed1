"""The client for asyncio. Each call is the blocking client's, in a thread of its own."""

import asyncio
import contextvars
import functools
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, TypeVar

from ._client import Client
from ._deadline import INTERRUPTER, Interrupter
from ._items import AsyncItems

if TYPE_CHECKING:
    from typing import Self

P = ParamSpec("P")
T = TypeVar("T")


class _Call:
    """The thread of one call. No pool is shared, since calls that wait could keep out the one that they wait for."""

    def __init__(self) -> None:
        self._thread: Executor = ThreadPoolExecutor(1, "tagflow")
        self._interrupter = Interrupter()
        self._context = contextvars.copy_context()
        self._context.run(INTERRUPTER.set, self._interrupter)

    def __enter__(self) -> "Self":
        return self

    def __exit__(self, *_: object) -> None:
        self._thread.shutdown(wait=False)

    def _begin(self, step: Callable[[], T]) -> asyncio.Future[T]:
        future = asyncio.wrap_future(
            self._thread.submit(lambda: self._context.run(step))
        )
        # The error of an interrupted step has no reader, and would be logged.
        future.add_done_callback(asyncio.Future.exception)
        return future

    async def run(self, step: Callable[[], T]) -> T:
        future = self._begin(step)
        try:
            await asyncio.wait([future])
        except asyncio.CancelledError:
            # The caller gets its buffer back only once nothing writes to it.
            if self._interrupter.fire():
                await asyncio.wait([future])
            raise
        return future.result()

    async def end_with(self, step: Callable[[], object]) -> None:
        future = self._begin(step)
        if not self._interrupter.has_fired:
            await asyncio.wait([future])


async def in_thread(work: Callable[[], T]) -> T:
    """Runs code that makes blocking calls. Cancelling this ends those."""
    with _Call() as call:
        return await call.run(work)


def _awaited(
    method: Callable[Concatenate[Client, P], T],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def awaited(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await in_thread(lambda: method(self.blocking, *args, **kwargs))

    functools.update_wrapper(awaited, method)
    return awaited


def _iterated(
    method: Callable[Concatenate[Client, P], Generator[T, None, None]],
) -> Callable[Concatenate["AsyncClient", P], AsyncGenerator[T, None]]:
    async def iterated(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncGenerator[T, None]:
        items = method(self.blocking, *args, **kwargs)
        with _Call() as call:
            try:
                while (item := await call.run(lambda: next(items, None))) is not None:
                    yield item
            finally:
                await call.end_with(items.close)

    def guarded(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncGenerator[T, None]:
        return AsyncItems(iterated(self, *args, **kwargs))

    functools.update_wrapper(guarded, method)
    return guarded


class AsyncClient:
    """The calls of a `Client`, to be awaited. A task that is cancelled ends its call."""

    def __init__(self, blocking: Client | None = None) -> None:
        self.blocking = blocking or Client()

    async def __aenter__(self) -> "Self":
        return self

    async def __aexit__(self, *_: object) -> None:
        self.blocking.close()

    new_id = _awaited(Client.new_id)
    submit = _awaited(Client.submit)
    open = _awaited(Client.open)
    add = _awaited(Client.add)
    keep_files = _awaited(Client.keep_files)
    keep_bytes = _awaited(Client.keep_bytes)
    withdraw = _awaited(Client.withdraw)
    reroute = _awaited(Client.reroute)
    seal = _awaited(Client.seal)
    status = _awaited(Client.status)
    wait = _awaited(Client.wait)
    watch = _awaited(Client.watch)
    inventory = _awaited(Client.inventory)
    cancel = _awaited(Client.cancel)
    release = _awaited(Client.release)
    ready = _awaited(Client.ready)
    host = _awaited(Client.host)
    hosts = _awaited(Client.hosts)
    read = _awaited(Client.read)
    read_into = _awaited(Client.read_into)
    read_many_into = _awaited(Client.read_many_into)
    coflows = _iterated(Client.coflows)
    follow = _iterated(Client.follow)
    stream = _iterated(Client.stream)
    read_many = _iterated(Client.read_many)
    read_partitions = _iterated(Client.read_partitions)
