# Mutations: which rules the tests would miss

## The problem

At 0.1.0 all 208 tests passed with pilots off, the width exponent at 0, undeclared flows ordered by their length,
`--stale-ms` doing nothing, and two wire frames swapped. Tests were added for those five. That says little about
the other rules, so we broke 59 more, one at a time, chosen by reading the code for guards that looked easy to lose.

A build for each would take over a minute. In a scratch copy, each change stood behind a test of one environment
variable, so one build served all. Each ran against the tests of its crate, and the protocol's also against the
simulator's. The tests on real processes were not run, and may have caught some of the survivors.

## Results

26 of the 64 survived. 24 now have a test, which was seen to fail with the change and pass without it.

| Area | Change | Caught by |
|---|---|---|
| Order | No pilots. Width exponent 0. Undeclared flows by length. `--stale-ms` does nothing. The rank never falls | The simulator's scenes in `stages/order.rs` |
| | An understated size is believed for ever. No coflow is heavy. No turns | The transport's tests |
| | No head start for an idle flow | Only by the narrow margin of one comparison with `fair` |
| | No cap on seats | **New:** `under_limited_multiplexing_only_so_many…` |
| Transport | Ping and pong swap their numbers | `frames_keep_their_bytes` |
| | A flow is saved at its last piece, gaps or not | The soak |
| | A slow disk holds back no credit | Only by the pinned means |
| | Data, or "saved", is taken from any host. An offer of the same length and another stamp gets credit | **New:** `strangers::` (3) |
| | Loss does not cut the window | **New:** `loss_on_a_long_path…` |
| | An offer is never made again | **New:** `an_offer_that_its_receiver_forgot…` |
| Register | A quorum of 3 of 6. A vote before its sync | The soak |
| | Two of three count before catching up | `one_of_three_does_not_vote…` |
| | One host list's quorum suffices. Catching up drops promises | The model check |
| | A restarted keeper's votes still count | **New:** `a_keeper_that_restarts_must_vote_again` |
| Keeper | The mark is not stored | `a_vanished_client_leaves_nothing…` |
| | A released record is not stored | The soak |
| | The mark has no floor | The simulator's tests did not end in 5 minutes |
| | An empty disk promises during its repair | **New:** `a_keeper_with_an_empty_disk_promises_nothing…` |
| | An ID from the future expires early | **New:** `an_id_from_the_future_locks_out_no_other…` |
| Steward | An answer before its write is chosen. A batch number takes other flows. No detours | The control tests |
| | An answer with no fresh write. A found value is not written again. Another ticket's report counts | The soak |
| | A refusal writes no fence | **New:** `a_refusal_shuts_out_an_admission…` |
| | Senders' and receivers' checksums are not compared | **New:** `a_source_that_changed_while_its_host_lost_its_disk…` |
| | A restarted receiver's report stands | **New:** `what_a_receiver_reported_before_it_restarted…` |
| | A host with no work left is blamed. A new term blames at once | **New:** `a_sender_that_has_delivered_and_died…`, `a_new_coflow_waits_a_little…` |
| | An onlooker renews the lease. A new term adds no slack to it | **New:** `an_operator_who_looks_on…`, `a_new_steward_allows_for_renewals…` |
| Member | Anyone may read. A receiver may get less than declared | The control tests |
| | Claimed bytes go with the orphans. A touched source is served unproved, on saving or on asking. A share sent again may be refused. No fingerprint is stored. An old term's share is obeyed | **New:** `restarts::` (6) |
| | Orders are taken from any host | **Survives** |
| | A stalled receiver never asks for its flows | **Survives** |
| Recovery | No sync of a tail, the journal or the directory. Lost pieces keep their numbers. A removed segment or an older journal's frames count | The store's crash tests |
| | A short segment counts. A torn frame or table counts. The journal is appended to beyond damage | The store's damage tests |
| | Unindexed frames are taken in the directory's order. Another segment's frames count | **New:** `of_two_unindexed_versions…`, `another_segments_blocks…` |

## The keepers again

A second look found three more survivors: no sync when a new term writes the same value, a verdict that does not wait for the senders, and an error believed from a host that no longer has the call. Each has a test in `votes::`.

Of 35 fresh mutations of catching up, proof, clocks and joining, 15 survived at first, and all but one now have a test. That one lets a tombstone stop the steward of another ticket, which takes an ID that was admitted twice.
The scene for one survivor passed for the wrong reason, and so showed a bug: in a cluster of over twelve, the first change of the host list had every host restock from every other.

## What we learnt

Most survivors are a second line of defence, or need two faults within milliseconds. The soak's 200 seeds miss
those, and a scene of 15 lines does not. The worst would have deleted saved bytes: with the check for a claim gone,
a host that restarted with an orphan on its disk and no quorum threw away its live coflows too.

The test disk listed its files in order of age, as no real directory does. It now lists them in reverse.

We found no scene for the last two survivors. A deposed steward's orders repeat what was chosen, and differ only
in their serial numbers. The request after a stall backs up the transport's own repeats, which always came first.

## The API's threads, portions and the fleet view

Thirty-three mutations were built into one binary, each behind a switch, and run against the tests of those parts. At first 24 passed, nearly all in
code that only moves work between threads or bounds an answer: a test of results does not see on which thread they were made. Each
now has a test, but one: `check` may choose a draining peer to send data to. Such peers are chosen last, and their refusal counts for nothing, so no finding changes.

The first run reported nine of them as caught. A test that had timed out had left a daemon behind, on an address that later tests were given.
A run with no mutation would have shown that at once.

## Reroutes, the port, the workers and the handshake

This time nobody chose the mutations. A script made each one-line `if` of 32 files false behind a switch, which gave 72. A first run noted which tests reach each,
so that only those ran, quickest first, for up to 40 s. The whole took eight minutes. Only the protocol's and the daemon's own tests ran.

53 were caught. The other 19:

| Change | Outcome |
|---|---|
| A reroute's new source need not name its entry. A scout that is set aside again is replaced. A worker's standby does not nap. An idle disk counts as stalled. A hung read pauses no source. Failing handshakes are never logged. No ECN mark counts. A greeting may have any length | Each has a test now, seen to fail with the change |
| Four in the search for a path's shape: strikes are never forgotten, trials have no pause, a late answer is believed, trials do not restart | The same |
| A call whose client has left is not abandoned | The tests of real processes missed it too. It has a test now |
| Two early returns, and three that free memory. A lease is looked at more often | They change only the work done. The tests that reach them were not all run |
