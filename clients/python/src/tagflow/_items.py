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
    """A step counts as cut short until it has ended, so no handler has to run for that.

    A signal's handler can raise at any call. So a step makes none once it has cleared the mark.
    """

    # Not the error itself, whose traceback would keep the read alive.
    _cut_by: str | None = None

    def _begin(self) -> None:
        if self._cut_by:
            raise TagflowError(
                f"{self._cut_by} has cut this iteration short: start it again"
            )
        self._cut_by = "an exception"

    def _note(self, error: BaseException) -> None:
        has_ended = isinstance(error, StopIteration | StopAsyncIteration)
        self._cut_by = None if has_ended else type(error).__name__


class Items(_Steps, Generator[T, None, None]):
    def __init__(self, items: Generator[T, None, None]) -> None:
        self._items = items

    def send(self, value: None = None) -> T:
        self._begin()
        try:
            item = self._items.send(value)
        except BaseException as error:
            self._note(error)
            raise
        self._cut_by = None
        return item

    __next__ = send

    def throw(self, *error: Any) -> T:
        self._cut_by = self._cut_by or "an exception"
        return self._items.throw(*error)

    def close(self) -> None:
        self._items.close()


class AsyncItems(_Steps, AsyncGenerator[T, None]):
    def __init__(self, items: AsyncGenerator[T, None]) -> None:
        self._items = items

    async def asend(self, value: None = None) -> T:
        self._begin()
        try:
            item = await self._items.asend(value)
        except BaseException as error:
            self._note(error)
            raise
        self._cut_by = None
        return item

    __anext__ = asend

    async def athrow(self, *error: Any) -> T:
        self._cut_by = self._cut_by or "an exception"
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
