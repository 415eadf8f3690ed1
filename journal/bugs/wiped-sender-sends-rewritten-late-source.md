# A sender that lost its disk sent a late source's later bytes

**Found by** work on the fixes to sources.

**How it showed.** A late source was cut short after `ready`, and its sender was wiped. The coflow completed with the short file.

**Cause.** A late source is newer than its call, so no date vouches for it. Its sum was only on the sender.

**Fix.** The sender tells the steward as soon as it has the sum, which costs a message. The log has it about a second later. `ready` does not wait for that, so a sender that is also the steward can still lose it.

**Test.** `bytes/wiped_sender_sends_rewritten_late_source.py`. `bytes/wiped_steward_sends_rewritten_late_source.py` is expected to fail.
