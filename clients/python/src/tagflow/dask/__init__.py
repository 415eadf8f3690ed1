"""Has Dask shuffle dataframes through Tagflow.

Name this module in `distributed.scheduler.preload` and `distributed.worker.preload`.
"""

import distributed

# The plug-in extends classes that are private to Dask, so it runs only where it has been tested.
VERSIONS = ("2026.8.0", "2026.11.0", "2027.1.0")

# Dask only logs an error from `dask_setup`, but does not start after one from an import.
if (_found := distributed.__version__) not in VERSIONS:  # type: ignore[attr-defined]
    raise ImportError(
        f"tagflow.dask works with distributed {', '.join(VERSIONS)}, and this is "
        f"{_found}: install one of those, or take tagflow.dask out of "
        "distributed.scheduler.preload and distributed.worker.preload"
    )


async def dask_setup(server: object) -> None:
    from . import _scheduler, _worker

    if isinstance(server, distributed.Scheduler):
        _scheduler.install(server)
    elif isinstance(server, distributed.Worker):
        await _worker.install(server)
