# A batch for a dead host failed before the host timeout

**Found by** the tester of batches.

**How it showed.** A dead host had a saved batch and a withdrawn one. The next batch for it failed after 3 s.

**Cause.** The steward kept one clock for each host, and restarted it only if the host seemed to have no work. A drop that the host had not answered looked like work. So did an earlier batch, so one that was added just before that batch's time ran out failed with it.

**Fix.** Each batch has its own start, and fails only once it is as old as the host timeout. Senders had such a clock too, which the new test found, and now have one for each batch. A reroute restarts the clock of a silent host that nothing waited for. A steward that takes over still counts from the start of the silence.

**Test.** `hangs/batch_on_dead_host_fails_early_after_drop.py`, and `each_batch_gives_a_dead_host_the_whole_timeout` and the next in the protocol's tests.
