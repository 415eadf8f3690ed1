# An upgrade fails a call that its sender had just answered (open)

**Found by** the tester of the core.

**How it shows.** A sender with 0.5.0 answers a call with `await_senders`, and is stopped at once for its upgrade. Other tasks write nearby, and the unchanged file fails with `source_changed`.

**Cause.** It is our own. Only [a source that 0.5.0 has noted](upgrade-of-sender-fails-coflow.md) is excused its busy directories, and that note comes 10 ms after the opening.

**Why it stays.** With no note, the sender cannot tell this from a call that it never heard. To trust both would bring back wrong bytes from a swapped directory. The steward would have to log which senders had checked, and 0.5.0's sender would still have taken no sum.

**Test,** expected to fail: `stopping/upgrade_fails_call_just_answered.py`.
