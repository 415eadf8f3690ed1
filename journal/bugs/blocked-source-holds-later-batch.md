# After a takeover, a blocked source holds up a later batch

**Found by** the tester of the fixes to late disks and leases.

**How it showed.** With `await_senders`, the steward died during a batch whose file was open for writing. The same sender's next batch was saved, but its call answered `unavailable` for 58 s. It had taken 5 ms.

**Cause,** by reading. It is our own, from 315399db. `pass_over_blocked` skipped a source until `awaited_until`, but ran only when a new part arrived.

**Fix.** A timer passes over a source that lies before the latest call, once its own wait has ended. Without a later call it does nothing, so a long check still holds its own.

**Cost.** The later call still waits until the earlier one is 15 s old. It took 11 s in the script. `blocked_source_delays_later_batch_after_takeover` has the limit of 5 s, and is expected to fail. To answer sooner, the sender would have to withdraw the trust that keeps a takeover from failing sound files, and it cannot tell a slow opening from a blocked one.

**Tests.** `blocked_source_holds_later_batch_after_takeover`, and `nor_does_it_outlast_the_wait_of_a_later_steward` in Rust, which has the limit.
