# After a takeover, a blocked source holds up a later batch

**Found by** the tester of the fixes to late disks and leases.

**How it showed.** With `await_senders`, the steward died during a batch whose file was open for writing. The same sender's next batch was saved, but its call answered `unavailable` for 58 s. It had taken 5 ms.

**Cause,** by reading. It is our own, from 315399db. `pass_over_blocked` skips a source until `awaited_until`, but runs only when a new part arrives.

**Open.** It needs a timer at `awaited_until`. That commit stays, since without it a takeover fails sound files.

**Test,** expected to fail: `blocked_source_holds_later_batch_after_takeover`.
