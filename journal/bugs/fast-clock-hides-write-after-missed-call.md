# A bystander's fast clock hid a write after a missed call

**Found by** the tester of the fixes to sources.

**How it showed.** A host with no flow started 5 s fast while a sender was paused. The sender then completed a coflow with a half-rewritten file.

**Cause.** The share lay in the sender's socket, and the sender measured that wait on the logical clock. But it learned of that clock's jump from those very datagrams, so they seemed fresh.

**Fix.** A datagram's clock reading is moved on by its wait in the socket, which the kernel's stamp gives. The wait in the stream is the difference of two readings of the steward's. A date that lies in the future now proves nothing.
A delay in the network itself still shows only on the logical clock. A jump while a share waits in a stream makes its call seem older, which fails a sound file. So a sender that has restarted takes the date from its next share. One that was only cut off gets none.

**Test.** `bytes/fast_clock_hides_write_after_missed_call.py`.
