# Many kept flows are called missing

**Found by** the tester of load.

**How it showed.** One host was to send 40,000 flows of 100 bytes that another had kept. After 60 s the stage failed: a source "was not saved".

**Cause.** Each source asked the steward where its flow was, one at a time, and then took a loan of its own. Each question walks all of a coflow's loans. The time in those queues counted as waiting for the flow to be saved.

**Fix.** One answer about a batch now serves all its flows. The more flows are borrowed, the more share a loan, so 40,000 need a few hundred.
The first version aborted the daemon: a loan's parked readers were served under the loan's own, idle, caller, and got an answer that a fetch does not expect.

**Cost.** Beyond 32 borrowed flows of a coflow, a fetch waits up to 20 ms for others, and its room is freed with theirs.

**Tests.** `many_kept_flows_are_source_missing.py`.
