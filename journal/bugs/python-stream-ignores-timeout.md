# Over TCP, a stream ignored its timeout

**Found by** the tester of the Python client.

**How it showed.** The first item of a leased flow took 11 s, with a timeout of 2 s.

**Cause.** The copy to a file renewed the deadline for each piece.

**Fix.** The deadline is renewed only when the caller has had an item. Stopping the copy half-way would have let the lease delete the rest.

**Cost.** Such a stream raises `TimeoutError` unless its timeout covers the whole flow.

**Test.** `python/python_stream_over_tcp_ignores_timeout.py`.
