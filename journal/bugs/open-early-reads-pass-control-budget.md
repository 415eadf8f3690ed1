# Early reads of open coflows passed the control budget, and held up others' for 4 s a flow

**Found by** tests of the stewards' fixes. A steward of 16 coflows sent 1.8 to 2.4% of a link of 0.1 Gbps.

**Cause.** The [budget for readings](early-reads-pass-control-budget.md) forgot all debt past 4 s, so that no call would time out. And a write of one reading waited behind all of it.

**Fix.** A host's stewards take turns (`control/context/turns.rs`). A turn is booked with its cost, is for about 0.1 s of the budget, and is refunded if the verdict comes first. Writes of up to 16 readings
pass the queue, on a smaller budget that counts towards the whole. The steward tells waiting calls every 10 s that they are queued, so none times out or is sent again.

One sum for many flows would take far fewer bytes. But a reroute can send any of them to another receiver, which could then check none.

**Cost.** A steward's host records about 7,000 early reads a second for each Gbps of its link, however long that makes them wait. The script, whose 48,000 flows are all read before any seal,
took 86 s at 0.64% on a busy machine. The test had measured 26 s before, and half of that under 0.3.0. Its bystander waited up to 1 s. A verdict ends the wait, so seal early.

Each write was also [an entry in the log](early-reads-grow-the-log.md).

**Tests.** `open_early_reads_pass_control_budget.py`, and `readings_keep_to_the_budget_however_many_wait_and_a_lone_one_passes_them`.
