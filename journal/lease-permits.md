# Both ends bound a lease that deletes

## The problem

A receiver answered reads with no keeper and no deadline, and a steward gave up a silent one at its eviction. So a lease could delete flows at any time after an answered read. The manual said that a receiver stops when a chosen lease runs out, and it had no such timer.

`control/long_cuts.rs` came first. It cuts off a receiver, a receiver with its steward, a second holder or a replaced one, and reads there every 4 s. All three of its searches failed: leases of 40, 160 and 900 s each deleted flows within 4 s of an answered read. With real daemons, 0.6.0 deleted them 0.3 s after one, under a lease of 8 s.

## The rule

A holder serves unasked only under a *permit*, which lasts a fixed span from the **start** of a call that renewed the lease. That call's answer follows a chosen write, so the lease of this and every later term began no sooner. A steward therefore needs no list of permits: all end a span after its own last renewal, and it waits for a silent holder until one more lease has passed.

| Option | Why not, or what it costs |
|---|---|
| The permit lasts while the holder hears its steward | It is free, since the link probes anyway. But a deposed steward on the holder's side of a cut is heard too |
| It dates from the share's arrival | A share can wait in a paused host's socket for any time. Only a complete verdict shows that the steward has renewed since, so only that dates a permit without a call |
| The span is an eighth of the lease, with no roll call | The simplest. A holder would need its keepers 250 ms into a lease of 2 s |
| The span is the eviction time | Under an hour's lease, five minutes without keepers would stop reads that the manual promised for the hour |
| The span is the longer of that and the lease | Chosen |

**An answer to a roll call gives the permit up.** We had not planned that, and it replaced the *closing* state. That state barred reads only while answers were recent, so it needed an order to each member, another to undo it, and repeated rounds. It also missed holders that the steward no longer listed. The answer says how long its host has run, which replaced starting the lease afresh at each member's restart. So members that restart or die in turn no longer put off a lapse for ever.

A holder whose copy was replaced behind a cut still serves. The record therefore keeps the names of such hosts.

A read under way asks each second whether it may go on. It may while the permit lasts or its own hold is recorded, so only a read that began within 5 s of the cut, or during it, can break off.

## What it costs

| Who | Cost |
|---|---|
| The default lease, which deletes nothing | None |
| A complete coflow's receiver | None for a span from its share. After a span with no read there, the first takes one more round trip and sync, and needs the keepers. It is under 5 ms among the simulated hosts, whose sync takes 1 ms |
| A second holder, or a failed coflow's receiver | One call at the verdict |
| A holder that has restarted, or an open coflow's receiver | One call at its first read |
| A holder that has answered a roll call | The same, though the owner has come back meanwhile |
| An abandoned coflow with a dead holder | It lapses after a span and a lease, where it took about the longer of the two |

The soak shows no cost in sound work. Seeds 4,000,000,000 to 199 gave 1,333 complete and 538 failed coflows and 24,376 reads under 0.6.0, and 1,343, 533 and 24,565 with this rule. Its cuts are shorter than a span. In `long_cuts.rs`, the reads that are now refused are those over a span into a cut.

The product gained 372 lines and lost 267.

## What is left

A call that gets no answer keeps no lease across a long cut, [and none can](bugs/lease-lapses-under-cut-off-hold.md#what-is-left). Nor does a read at a host that an operator has removed while it still runs.
Each end first took the span from its own `limits.evict_after_ms`, so a steward with a lower one deleted early. The record now has that of the host which took the submission, and older records count 300 s.
