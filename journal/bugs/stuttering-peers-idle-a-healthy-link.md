# Peers that stutter idled a healthy link

**Found by** a tester at the limits, who also gave the lead on senders.

**How it showed.** A sender with short stages for 24 receivers, each paused half of the time, used 30% of its link, though it had a long flow to a healthy host. A receiver with six such senders used 45%.

**Cause.** Each unanswered offer counted as credit in sight until it lapsed, and late answers had raised the timeout to 1 s.

The receiver's cause was another. It kept its window for [bytes that were due](../due-bytes.md) from the paused senders. The long flow then had five quanta, granted or unsynced, and the store let those linger for 20 ms.

**Fix.** An offer or a grant for which the link would idle [is set apart](../noisy-hosts.md). Due bytes stop counting once none have come for 20 ms, and while they narrow a coflow's window its writes are hurried.
On a busy machine the sender now uses 97% of its link, and the receiver 92%.

**Cost.** A narrowed coflow makes more syncs. A short stage whose first byte takes over 20 ms has no room kept for it meanwhile.

**Test.** The script `stuttering_receivers_idle_healthy_uplink.py`, `transport/tests/stutter.rs`, and the simulator's `senders_that_never_send_a_short_stage_cost_a_giant_little`.
