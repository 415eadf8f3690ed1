# A finished receiver that had died failed the coflow, if its steward changed

**Found by** work on members. The coflow failed with `host_lost`, and named the dead host.

**Cause.** A verdict records the sum of each source and of each receiver. Only the receiver had the digests, and the steward that it told stored nothing.

**Fix.** The log keeps a [receipt](../../docs/verdicts.md#what-else-the-log-holds) of each finished receiver: what it has told the steward, and no more. A later term replays it, so the checks of tallies and sums apply unchanged. It does so only
at the moment when it would blame the host, so no coflow that completed before goes another way, and a client can still reroute until then.
A steward that has asked for all summands again, as after a reroute of saved flows, does the same.

A receipt can be stale, if the host fetched other bytes just before everyone who knew of that went. So it must show every reading, and the verdict has the host prove its copies. A member that is only cut off never restarts, so it now
doubts its copies too, if the verdict lists it and has another sum.

| Considered | Why not |
|---|---|
| Record the digests as readings | That pins the bytes, so a stand-in with others would fail the coflow. It would also take early reads' budget |
| Record only the receiver's sum, and complete without the sources' sums | The dead host is the likeliest to come back empty. One changed source would then make all its flows `data_lost` |
| Take the digests from the senders' acknowledgements | A sender keeps only a sum over all its receivers, and an acknowledgement does not show that the copy was accepted |
| Write a receipt when the host falls silent | The steward may die with it |

**Cost.** A coflow that stays undecided for a second after a receiver has finished takes more writes, within 0.1% of the steward's link. Its log grows by about 20 bytes for each flow of a narrow source and 80 for each receipt, which no limit counts.
The steward holds up to 65,536 summands for it, at 28 bytes each. With 49,000 open coflows of one saved flow each, their steward and sender peaked at 307 MiB, against 290 (one run each).

**Left.** These still fail cleanly, after the host timeout. Before the fix tests of the core met this bug in 2 of 114 rerouted coflows, and we do not know of which kind those were.

- One of the dead host's senders opens a source again, after a restart or for another receiver that was rerouted. It offers the flow to be compared, and nobody answers.
  The next design is to compare the tallies by digests, which the receipt has, where they now go by the stamps of an opening.
- The steward changes before the receipt's turn, or a receiver's summands were past the 65,536.
- The host has sources or flows of a shuffle with over 32 receivers, and either one of those flows was read early, or the steward must ask for all summands again.
  For early reads, the steward could take the receipt back in the write of any reading that comes while the host's report differs from it. That was not built: a host's report of a changed copy
  can come up to 50 ms after its reading, and a slip there would complete a coflow with other bytes than were read. `a_wide_shuffle_may_have_been_read_there` is expected to fail.

**A dead sender beside it.** A new steward had to ask for all summands again if a host that only sent a wide shuffle was dead too. Such a host now gets a receipt, of four rows and one for each wide source. It is
not used if its receivers have spoken for another opening, and the tallies and sums must agree as ever. The tests are `a_wide_shuffles_sender_may_die_beside_it` and `a_senders_receipt_does_not_stand_for_another_version`.

**A receiver that restarts beside it.** A test saw that fail the coflow, and the script is lost. In memory it does so only if that receiver lacks a flow, which has the source opened again: the first case above.
`another_receiver_may_restart_beside_it` passes, and `another_receiver_may_lose_a_flow_beside_it` is expected to fail.

**Tests.** `finished_receiver_fails_coflow_after_takeover.py`, and `receipts.rs` in the protocol's tests, where `a_sender_may_restart_beside_it` is expected to fail.

**Later.** [Comparing digests](../digests-not-openings.md) ended the first and the last case that were left, and their tests pass.
