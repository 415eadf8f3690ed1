# A Python consumer that keeps the interpreter's lock loses its lease at a restart (open)

**Found by** tests of the client fixes. 0.3.0 has it too.

**How it shows.** With a lease of 2 s, the daemon restarts and the consumer spends 10 s in one C call. The stream ends with `released`.

**Cause.** Once the read's connection has broken, only a Python thread renews the lease, and it needs the lock.

**Why it is open.** No Python code in the process can run then. A fix takes a helper process, native code, or a daemon that remembers its readers across a restart.
None was tried, for lack of time to test it. The client's README now states the limit.

**Test.** The script `python_busy_consumer_starves_renewal.py`, marked as expected to fail.
