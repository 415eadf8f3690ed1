# A reroute answered 200 and dropped its source

**Found by** tests of the bytes that readers get.

**How it showed.** One reroute moved host 3 to host 5. A second named the entry's files on host 5, and got 200. The coflow completed with the bytes of the old name.

**Cause.** `Routed::moving` took an entry that was on `to` for a move that was done, whatever its `source` and `late`. Likewise, of two moves that named different flows of one entry, the last won in silence.

**Fix.** `Routed::vet` answers `conflict` for both. A move that says what the entry already has is still accepted. The source cannot be changed in place, because an entry never returns to a host that has had it, and receivers fence former senders by host.

**Tests.** The script `reroute_source_ignored.py`, and `a_new_reroute_takes_effect_whole_and_with_its_callers_rights`.
