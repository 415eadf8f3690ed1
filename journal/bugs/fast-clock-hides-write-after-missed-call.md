# A fast clock on another host misdates a missed call

**Found by** the tester of the fixes to sources.

**How it showed.** A host whose clock was 5 s fast started while a sender was paused. The sender then completed a coflow with a file that had been rewritten after its call. If that host starts after the call, a sound file fails instead.

**Cause.** A call's age is a difference between readings of the logical clock, which jumps ahead when a faster host is heard.

**Fix.** None yet. The age must come from clocks that do not jump. `await_senders` or a declared `crc32c` rules it out.

**Test.** `bytes/fast_clock_hides_write_after_missed_call.py`, expected to fail.
