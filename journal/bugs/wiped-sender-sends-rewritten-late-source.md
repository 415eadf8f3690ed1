# A sender that lost its disk sent a late source's later bytes

**Found by** work on the fixes to sources.

**How it showed.** A late source was cut short after `ready`, and its sender was wiped. The coflow completed with the short file.

**Cause.** A late source is newer than its call, so no date vouches for it. Its sum was only on the sender.

**Fix.** The sender tells the steward as soon as it has the sum, which costs a message. The log has it about a second later. A sender that was also the steward could still lose it, until [`ready` waited for that](ready-answers-before-sum-is-stored.md).

**Test.** `bytes/wiped_sender_sends_rewritten_late_source.py` and `bytes/wiped_steward_sends_rewritten_late_source.py`.
