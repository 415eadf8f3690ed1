# A source waits without limit beside 0.5.0

**Found by** the tester of the fixes to batches and sources.

**How it showed.** A source named a saved flow of an open ordinary coflow, whose holder or steward had 0.5.0. Its coflow was still running after five host timeouts. 0.5.0 alone fails it after one.

**Cause,** by reading. Our fix for such sources times the question whether the flow is saved, but not the fetch. 0.5.0 never answers that fetch.

**Fix.** None has been tried yet.

**Test.** `older_host_hangs_source_of_open_coflows_flow.py`, which is expected to fail.
