# A longer retention let expired IDs be admitted again

**Found by** tests of the operator's tools.

**How it showed.** Hosts were added, and `retention_ms` was raised. Repeats of 9 of 200 failed and expired submissions completed.

**Cause.** New keepers got only the latest 4,096 tombstones. The mark stood for the rest, and bound only IDs that were old by the retention time as it now was.

**Fix.** New keepers get [all tombstones](blank-keepers-call-live-coflow-expired.md), and the mark of those that are gone [needs no clock](future-id-is-admitted-again.md).

**Tests.** `tests/faults/wrong/raised_retention_revives_ids.py`, `revival::a_longer_retention_revives_no_id_on_added_hosts`.
