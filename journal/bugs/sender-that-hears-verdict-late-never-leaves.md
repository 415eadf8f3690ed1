# A leaving sender that heard the verdict late waited for ever

**Found by** the tester of the record. 0.5.0 has it too.

**How it showed.** Two senders of a complete independent coflow drained together. One held no byte, and waited until a second `leave`.

**Cause.** It had not reported its departure, since it did not know the verdict and needed no excuse. The other's drain had it told the verdict. It then needed an excuse, and sent no report.

**Fix.** A host that is moving its flows reports when it first hears a verdict.

**Test.** `sender_that_hears_verdict_late_never_leaves.py`.
