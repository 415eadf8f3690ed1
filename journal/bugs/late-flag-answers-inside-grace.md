# A late source that was already there could be sent half-written

**Found by** tests of the fixes to sources.

**How it showed.** 1,500 closed files were submitted as `late`, and a rewrite of the last began as soon as the call was answered. With no fault, its flow was half of each version.

**Cause.** [My fix](restarted-sender-sends-half-written-source.md) took the first 100 ms of a call to be unanswered until the sender has opened its sources. No call waits for late ones.

**Fix.** A late source has no such grace.

**Tests.** The script `late_flag_answers_inside_grace.py`, and `a_call_is_dated_by_the_senders_own_clock`.

**Since replaced** by [a rule that needs no times](append-hides-overwrite-of-open-file.md). The scripts remain, and the Rust tests of dates and times have gone.
