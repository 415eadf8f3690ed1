# Every drain of a rack passed, though the rack could not go

**Found by** trying to break [the fix for drains](drain-hands-over-no-record.md).

**How it showed.** With one host of nine dead, each host of another rack was told that it could be removed. After the rack's removal, most coflows had no quorum.

**Cause.** The gate took other draining hosts to be staying.

**Fix.** They count as gone too. At first they did so only while a host was silent, [which was too little](drain-forgets-removed-and-leaving-hosts.md).

**Test.** `tests/faults/wrong/drain_ignores_other_drained_hosts.py`.
