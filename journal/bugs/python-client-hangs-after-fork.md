# A forked child hung in its first call

**Found by** the tester of the Python client.

**How it showed.** On Python 3.11, a third of 100 children hung while a thread of their parent made clients.

**Cause.** Before 3.12, `functools.cached_property` has one lock for a whole class, and the fork copied it while it was held.

**Fix.** Plain properties, with no lock.

**Test.** `python/python_client_hangs_after_fork.py`.
