# A client's ID was admitted twice

**Found by** the tester of verdicts; it was a known limit.

**How it showed.** Three keepers of six were restored, the one that remembered was down, and the clocks went back with the disks. One ID was reported complete, and then failed.

**Cause.** After a power cut with a keeper down, a client's own ID was taken for new by its date. [new-ids.md](../new-ids.md) shows that nothing else can tell.

**Fix.** No date proves an ID new. Only a recall or the daemon that issued it does. The rule that held up IDs which are dated ahead went too, as it only narrowed this one. Keepers tell a steward of 0.3.0 that no date fits.
`tagflow check` now asks for its probes' IDs. The soak aims clients' own IDs at clocks that go back, and IDs that are dated ahead at empty disks. It avoided both.

**Cost.** After a power cut, a client's own ID waits while any of its keepers is down. In a new cluster, or one whose hosts all started with a changed list, it waits until every listed host has been up or is removed, and in a cold start until one of its keepers
has heard from all: 3 s where it was under 2, in the test of 60 starved hosts. Issued IDs wait for none of this.

**Tests.** `tests/faults/wrong/client_id_admitted_twice.py`, `restored::no_clocks_make_restored_keepers_admit_an_id_twice`.
