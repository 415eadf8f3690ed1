# A client's ID was admitted twice

**Found by** tests of verdicts; it was a known limit.

**How it showed.** Three keepers of six were restored, the one that remembered was down, and the clocks went back with the disks. One ID was reported complete, and then failed.

**Cause.** After a power cut with a keeper down, a client's own ID was taken for new by its date. [new-ids.md](../new-ids.md) shows that nothing else can tell.

**Fix.** No date proves an ID new. Only a recall or the daemon that issued it does. The rule that held up IDs which are dated ahead went too, as it only narrowed this one. Keepers tell a steward of 0.3.0 that no date fits.
`tagflow check` now asks for its probes' IDs. The soak aims clients' own IDs at clocks that go back, and IDs that are dated ahead at empty disks. It avoided both.

At first that held up every client's ID in a new cluster until all its hosts had been up, as each host has a gap till then. An attempt to break the fix found that too wide, and the tests that we had changed for it too weak.
An ID's keepers can have been others only if one of the present ones was added, and so has `joins`, or if racks have moved it. So all its keepers together now stand in for a closed gap, where neither is so. The date must still fit, which only narrows that.

**Cost.** After a power cut or in a new cluster, a client's own ID waits while any of its keepers is down. It waits for every listed host if all started with a changed list. Issued IDs wait for none of this.

That left a hole where racks had moved or `joins` was not set, so the list itself now [says that it is the first](reracked-empty-hosts-admit-id-twice.md).

**Tests.** `tests/faults/wrong/client_id_admitted_twice.py`, `restored::no_clocks_make_restored_keepers_admit_an_id_twice`.
