# `await_senders` did not wait for a sender that had long been silent

**Found by** the tester who recorded clients' calls.

**How it showed.** A sender had been paused for over the host timeout. A batch that named it was answered after half the call timeout, and completed with bytes that were written after that.

**Cause.** The wait counted from the start of the silence, and the failure of the coflow from the call.

**Fix.** The call waits for the host timeout from its own start.

**Test.** `bytes/await_senders_skips_long_silent_sender.py`.
