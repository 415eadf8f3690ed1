# A request for lost flows froze the steward of a coflow with many batches and a large reroute

**Found by** tests of the core.

**How it showed.** A coflow had 10,000 batches, and one reroute with a move for each. A receiver came back empty. Its read did not end, and small coflows at the steward stalled. Waiting for late sources did the same with no fault.

**Cause.** For each batch in a request, the steward unpacked and indexed every reroute again. So did its table of receivers, for each batch that a reader asked about.

**Fix.** Reroutes are unpacked once for a request, and the table keeps them until the next reroute. They are also indexed by the batches that they name, since
with hundreds of small reroutes each batch still paid for every one.

**Cost.** A steward that has told a reader where a flow is holds the coflow's reroutes unpacked.

**Test.** `tests/faults/stopping/fetch_after_reroute_freezes_steward.py`.
