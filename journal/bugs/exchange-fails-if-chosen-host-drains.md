# An `Exchange` failed if a host began to drain before its first map was written

**Found by** work on the Python client.

**How it showed.** The coflow failed with `draining`.

**Cause.** Hosts are chosen at the opening, but hear of the coflow only with its first batch, which can be minutes later. A draining host refuses a coflow that is new to it.

**Fix.** Before a process first names a host, it asks with a trial submission, and deals a draining host's partitions to the others. That costs each process a submission and a release for each shuffle.
A drain that begins in the milliseconds between the trial and the batch still fails the shuffle. Having the host accept coflows that are older than its drain would close that, but `drain --wait` may already have said that it can stop.
`run` could begin again in a new coflow, but every pickled copy of the shuffle would still name the old one. Neither was built. `python/exchange_fails_if_host_drains_after_trial.py` is expected to fail.

**Test.** `python/exchange_fails_if_host_drains_before_first_map.py`.
