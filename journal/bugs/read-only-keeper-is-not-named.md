# A call that waited for a read-only keeper named no host

**Found by** work on the keepers, from an earlier suspicion.

**How it showed.** After a power cut, one host of six came back on a read-only disk. Older coflows answered `unavailable`, as [they must](dead-keeper-blocks-reads-after-full-stop.md) while a keeper cannot vote, and the error named nobody.

**Cause.** It named only hosts that were silent, or had not answered a recall. This one does both, as neither needs a write.

**Fix.** With none of those, the error gives the `tagflow fleet` command for the coflow's keepers, which names the faulty one.

**Test.** `tests/faults/stopping/read_only_keeper_is_not_named.py`.
