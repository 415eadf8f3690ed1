"""What a worker knows of its daemon."""

from collections.abc import Iterator
from contextlib import contextmanager

from .._async import AsyncClient
from .._client import Client
from .._deadline import INTERRUPTER, Interrupter
from .._errors import RefusedError, TagflowError
from .._refusals import UnavailableError

# After this long without its daemon, a shuffle is better off on Dask's own transport.
PATIENCE_SECONDS = 5.0

# Of this process's blocks of calls.
_under_way: set[Interrupter] = set()


@contextmanager
def unless_cut_off() -> Iterator[None]:
    """The block's calls raise `TimeoutError` once a probe finds that the daemon cannot reach its cluster."""
    token = INTERRUPTER.set(own := INTERRUPTER.get() or Interrupter())
    _under_way.add(own)
    try:
        yield
    except TimeoutError as error:
        if own in _under_way:
            raise
        raise TimeoutError("its daemon cannot reach the cluster") from error
    finally:
        _under_way.discard(own)
        INTERRUPTER.reset(token)


class Probe:
    def __init__(self) -> None:
        #: None while the worker has no daemon that takes new coflows.
        self.host: int | None = None
        self._is_cut_off = False

    async def look(self) -> None:
        try:
            async with AsyncClient(Client(patience=0)) as client:
                about = await client.host()
                # An idle worker costs the other hosts nothing.
                if _under_way or self._is_cut_off:
                    self._is_cut_off = not await _reaches_keepers(client)
        except TagflowError:
            self.host = None
            return
        self.host = None if about["draining"] or self._is_cut_off else about["host"]
        for calls in _under_way.copy() if self._is_cut_off else ():
            _under_way.discard(calls)
            calls.fire()


async def _reaches_keepers(client: AsyncClient) -> bool:
    """Only they can say that no coflow has an ID."""
    try:
        await client.status(await client.new_id(), timeout=PATIENCE_SECONDS)
    except (TimeoutError, UnavailableError):
        return False
    except RefusedError:
        pass
    return True
