# A clock that had been fast left a host issuing IDs that all refused

**Found by** tests of verdicts.

**How it showed.** After one ID was issued three days ahead, every later one was too, until a restart.

**Cause.** The UUID library's shared context never goes back in time.

**Fix.** `tagflow_api::new_id` gives each call a context of its own, which also mends long-lived Rust clients.

**Cost.** IDs of one process are in order only to the clock's precision, and not across a step back.

**Tests.** `tests/faults/stopping/clock_put_right_still_issues_future_ids.py`.
