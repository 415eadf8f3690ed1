"""Iterators that never end as if whole once they have raised.

A plain generator does: after an error, a timeout or a cancellation, its next step is an orderly end.
"""

import functools
from collections.abc import AsyncGenerator, Callable, Generator
from typing import Any, ParamSpec, TypeVar

from ._errors import TagflowError

P = ParamSpec("P")
T = TypeVar("T")


class _Steps:
    """A `with` block around each step."""

    def __init__(self) -> None:
        # Not the error itself, whose traceback would keep the read alive.
        self._failure: str | None = None

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind in (StopIteration, StopAsyncIteration):
            if self._failure:
                raise TagflowError(
                    f"{self._failure} has cut this iteration short: start it again"
                ) from None
        elif kind and kind is not GeneratorExit:
            self._failure = self._failure or kind.__name__


class Items(Generator[T, None, None]):
    def __init__(self, items: Generator[T, None, None]) -> None:
        self._items, self._step = items, _Steps()

    def send(self, value: None) -> T:
        with self._step:
            return self._items.send(value)

    def throw(self, *error: Any) -> T:
        with self._step:
            return self._items.throw(*error)

    def close(self) -> None:
        self._items.close()


class AsyncItems(AsyncGenerator[T, None]):
    def __init__(self, items: AsyncGenerator[T, None]) -> None:
        self._items, self._step = items, _Steps()

    async def asend(self, value: None) -> T:
        with self._step:
            return await self._items.asend(value)

    async def athrow(self, *error: Any) -> T:
        with self._step:
            return await self._items.athrow(*error)

    async def aclose(self) -> None:
        await self._items.aclose()


def staying_failed(
    make: Callable[P, Generator[T, None, None]],
) -> Callable[P, Generator[T, None, None]]:
    @functools.wraps(make)
    def made(*args: P.args, **kwargs: P.kwargs) -> Generator[T, None, None]:
        return Items(make(*args, **kwargs))

    return made
