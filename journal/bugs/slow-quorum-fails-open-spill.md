# One slow write of the keepers failed an open spill file

**Found by** further tests of the fixes to sources.

**How it showed.** Two keepers were paused for 3 s during a batch. The call was answered, the file waited for its writer, and the coflow failed.

**Cause.** The wait for members ran from the call's arrival, but they hear of a batch or a reroute only once it is chosen. So the call was answered in the step that shared it out.

**Fix.** That wait, and the 10 s for digests, start when the write is chosen. The order of digest and answer is what makes a file safe to send, and that is unchanged.

**Cost.** A slow write and a slow digest together can pass the call's timeout. The call then ends `unavailable`, and its bytes must be left alone until a repeat is answered, as the manual already says.

**Test.** `the_wait_for_a_sender_starts_when_the_keepers_have_chosen_its_work`, for batches and reroutes.
My first version cut the steward off, and passed without the fix. It now stops the other keepers.
