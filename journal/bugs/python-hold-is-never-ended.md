# A hold that could not be ended kept its coflow for the life of the process

**Found by** the tester of the Python client.

**How it showed.** A stream was closed, or a Dask shuffle ended, while the daemon was away for longer than the patience. The lease then never ran out.

**Cause.** The client gave up on ending the hold, and the daemon keeps holds across restarts.

**Fix.** A thread goes on until the daemon answers. A Dask worker also deletes its own files when a run ends, whatever becomes of the release.

**Test.** `python/python_closed_stream_holds_lease_for_ever.py` and `python/dask_holds_abandoned_shuffle_for_ever.py`.
