# The Python client swallowed a signal handler's `OSError`

**Found by** the tester of the Python client.

**How it showed.** A handler raised `InterruptedError`, and the call went on.

**Cause.** Only a `TimeoutError` with no number was traced to its origin. Any other `OSError` passed for a broken connection.

**Fix.** An `OSError` is passed on unless this package or the standard library raised it.

**Test.** `python/python_swallows_handlers_os_error.py`.
