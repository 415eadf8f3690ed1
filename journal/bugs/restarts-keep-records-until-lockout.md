# Restarts kept records until new coflows were refused

**Found by** tests of verdicts.

**How it showed.** With one host of six restarting in each retention time, released records never expired. At a third of the documented rate, a third of all submissions got `overloaded`.

**Cause.** A record's retention began afresh at each boot. And a keeper took a record from a peer although it had the tombstone, so the record went round the cluster.

**Fix.** A record is stored with the host's [running time](cleanup-releases-fresh-coflows.md), and its retention goes on after a restart. A tombstone outranks a record.
Expiry by the date in the ID would have been simpler, but a wrong clock would then expire verdicts early.

**Cost.** A few bytes a record.

**Tests.** `tests/faults/stopping/restarts_keep_records_until_lockout.py`, and `ages::released_records_expire_however_often_hosts_restart`.
